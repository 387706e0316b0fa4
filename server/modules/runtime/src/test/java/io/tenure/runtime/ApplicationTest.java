package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationTest {
  private static final String ADDER =
      """
      public static class Adder extends DurableObject {
        public long add(long a, int b) { long sum = a + b; return sum; }
      }
      """;

  @TempDir Path folder;

  private Path jar(String members) throws IOException {
    return Jars.compile(folder, "App", members, "-parameters");
  }

  private static TestObject object(String type, Path jar) {
    return new TestObject(Application.load(List.of(jar)).type(type).orElseThrow());
  }

  private static void assertRefused(String message, Path... jars) {
    assertThatThrownBy(() -> Application.load(List.of(jars)))
        .isInstanceOf(ApplicationException.class)
        .hasMessageContaining(message);
  }

  @Test
  void olderVersionSavedAnEffectWithASubclass_thatIsFoundInTheJar() throws IOException {
    Path jar =
        jar(
            """
            static class Letter {}
            static class Insured extends Letter { long amount; }
            record Post(Letter letter) implements Effect {
              public Object run(Context context) { return ((Insured) letter).amount; }
            }
            public static class Office extends DurableObject {}
            """);
    var saved = new Outgoing.Effect("key", "App$Post", body("{'letter':{'amount':7}}").json());
    ObjectType office = Application.load(List.of(jar)).type("office").orElseThrow();

    assertThat(office.runEffect(new EffectRun("office/x", saved, 1, _ -> {})))
        .isEqualTo(returned("7"));
  }

  @Test
  void digest_followsTheCodeAndNotItsPacking() throws IOException {
    var digests = new ArrayList<String>();
    for (int result : List.of(1, 1, 2)) {
      Path jar =
          Jars.compile(
              folder,
              "App",
              "public static class A extends DurableObject { int n = " + result + "; }");
      digests.add(Application.load(List.of(jar)).digest());
    }
    assertThat(digests.get(0)).isEqualTo(digests.get(1)).isNotEqualTo(digests.get(2));
  }

  @Test
  void jar_givesItsPublicConcreteTypesAndTheirPublicMethods() throws IOException {
    Path jar =
        jar(
            """
            static abstract class Base<T> extends DurableObject {
              public T inherited(T value) { return value; }
              public abstract T narrowed(T value);
            }
            public static class ChatRoom extends Base<Long> {
              public Long narrowed(Long number) { return number + 1; }
              public static void shared() {}
              void hidden() {}
              public String toString() { return ""; }
            }
            public static class HTTPCache2 extends DurableObject {}
            static class Private extends DurableObject {}
            """);
    Application application = Application.load(List.of(jar));
    assertThat(application.typeNames()).containsExactly("chat-room", "http-cache2");
    assertThat(application.type("ChatRoom")).isEmpty();

    ObjectType type = application.type("chat-room").orElseThrow();
    assertThat(type.methods()).containsExactlyInAnyOrder("inherited", "narrowed");
    var room = new TestObject(type);
    assertThat(room.call("narrowed", "{'number':1}")).isEqualTo("2");
    assertThat(room.call("inherited", "{'value':1}")).isEqualTo("1");
    assertThat(room.run("inherited", "{'value':'x'}")).isInstanceOf(Outcome.BadArguments.class);
  }

  @Test
  void jarWithOnlyDebugNames_bindsByThem() throws IOException {
    TestObject adder = object("adder", Jars.compile(folder, "App", ADDER, "-g"));
    assertThat(adder.call("add", "{'b':1,'a':4000000000}")).isEqualTo("4000000001");
  }

  @Test
  void objectCode_seesTheJdkTheApiAndJacksonOnly() throws IOException {
    String prober =
        """
        public static class Prober extends DurableObject {
          public void see(String name) throws Exception { Class.forName(name); }
        }
        """;
    TestObject object = object("prober", jar(prober));
    for (String name :
        List.of("java.sql.Date", "io.tenure.api.Json", "tools.jackson.core.JsonParser")) {
      object.call("see", "{'name':'" + name + "'}");
    }
    for (String name :
        List.of("io.tenure.runtime.scheduling.HostLoop", "io.netty.buffer.ByteBuf")) {
      assertThat(object.run("see", "{'name':'" + name + "'}")).asString().contains("ClassNotFound");
    }
  }

  @Test
  void jarWithAnUnusedMissingDependency_loads() throws IOException {
    String library =
        """
        static class Missing {}
        static class Plugin extends Missing {}
        """;
    Path classes = Jars.classes(folder, "App", ADDER + library, "-parameters");
    Files.delete(classes.resolve("App$Missing.class"));
    assertThat(object("adder", Jars.pack(classes, folder)).call("add", "{'a':1,'b':2}"))
        .isEqualTo("3");
  }

  @Test
  void loading_runsNoneOfTheUsersCode() throws IOException {
    String eager =
        """
        public enum Mode { ON; static { System.setProperty("tenure.test.ran", "enum"); } }
        public static class Eager extends DurableObject {
          static { System.setProperty("tenure.test.ran", "type"); }
          public Mode go(Mode mode) { return mode; }
        }
        """;
    var _ = object("eager", jar(eager));
    assertThat(System.getProperty("tenure.test.ran")).isNull();
  }

  @Test
  void unreadableJar_isRefused() throws IOException {
    assertRefused("there is no jar at", folder.resolve("absent.jar"));
    assertRefused("as a jar", Files.writeString(folder.resolve("text.jar"), "text"));

    Path classes = Jars.classes(folder, "App", ADDER, "-parameters");
    Files.writeString(classes.resolve("App.class"), "garbage");
    assertRefused("cannot read App.class", Jars.pack(classes, folder));
  }

  @Test
  void jarThatCannotBeServed_isRefusedWithTheReason() throws IOException {
    assertRefused("extends DurableObject", jar(""));
    assertRefused("javac -parameters", Jars.compile(folder, "App", ADDER));
    assertRefused("is in both", jar(ADDER), jar(ADDER));
    assertRefused(
        "both be the type 'adder'", jar(ADDER), Jars.compile(folder, "Other", ADDER, "-g"));
    assertRefused(
        "more than one public method named 'go'",
        jar(
            "public static class A extends DurableObject { public void go() {} public void go(int n) {} }"));
    assertRefused(
        "needs a constructor without parameters",
        jar("public static class A extends DurableObject { public A(int n) {} }"));
  }
}

package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a host lacks for a moment is no failure of an object, and leaves no lasting harm. */
class HostFaultsTest {
  private static final String SOURCE =
      """
      static class Settings {
        static int size = read();
        static int read() {
          try (var in = new java.io.FileInputStream("/dev/null")) { return in.available(); }
          catch (java.io.IOException e) { throw new IllegalStateException("no settings", e); }
        }
      }
      static class Provider { static final Object HTTP = java.net.http.HttpClient.newHttpClient(); }
      record Pay(boolean isReal) implements Effect {
        public Object run(Context context) { return isReal && Provider.HTTP != null; }
      }
      public static class Job extends DurableObject {
        public Object touch() { return 1; }
        public Object id() { return randomId(); }
        public Object zone() { return java.time.ZoneId.of("Asia/Tokyo").getId(); }
        public Object oldZone() { return java.util.TimeZone.getTimeZone("Asia/Tokyo").getID(); }
        public Object currency() { return java.util.Currency.getInstance("JPY").getSymbol(); }
        public Object cipher() throws Exception { return javax.crypto.Cipher.getInstance("AES").getBlockSize(); }
        public void pay() { startEffect(new Pay(false)); startEffect(new Pay(true)); }
        public Object tls() throws Exception { return javax.net.ssl.SSLContext.getDefault().getProtocol(); }
        public Object settings() { return Settings.size; }
      }
      """;

  private static final List<String> USES_OF_THE_JDK =
      List.of("id", "zone", "oldZone", "currency", "cipher", "tls");

  @TempDir Path folder;

  static final class WithoutDescriptors {
    private WithoutDescriptors() {}

    public static void main(String[] arguments) throws IOException {
      System.setProperty(
          "javax.net.ssl.keyStore", System.getProperty("java.home") + "/lib/security/cacerts");
      Application application = Application.load(List.of(Path.of(arguments[0])));
      var job = new TestObject(application.type("job").orElseThrow());
      // A class of the tests is a file of its own, and so has to be loaded before.
      List<String> uses = USES_OF_THE_JDK;
      System.out.println(job.run("touch"));
      OwnJvm.withoutDescriptors(
          () -> {
            uses.forEach(method -> System.out.println(method + ": " + job.run(method)));
            System.out.println("settings is an attempt: " + job.run("settings").isAttempt());
          });
      System.out.println("to be loaded afresh: " + application.isDamaged());
      System.out.println("broken for good: " + application.brokenSharedClass());
    }
  }

  static final class EffectWithoutDescriptors {
    private EffectWithoutDescriptors() {}

    public static void main(String[] arguments) throws IOException {
      Application application = Application.load(List.of(Path.of(arguments[0])));
      ObjectType type = application.type("job").orElseThrow();
      var job = new TestObject(type);
      System.out.println(job.run("pay"));
      List<EffectRun> runs =
          job.state.outbox.stream()
              .map(it -> new EffectRun("job/a", (Outgoing.Effect) it, 1, _ -> {}))
              .toList();
      System.out.println(type.runEffect(runs.getFirst()));
      OwnJvm.withoutDescriptors(
          () -> System.out.println("an attempt: " + type.runEffect(runs.getLast()).isAttempt()));
      System.out.println("to be loaded afresh: " + application.isDamaged());
      application.reloadSparingEffects();
      System.out.println("afterwards: " + type.runEffect(runs.getLast()));
    }
  }

  static final class WithoutTemporaryFolder {
    private static final String SORT =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000)"
            + " SELECT randomblob(1000) AS b FROM n ORDER BY b";

    public static final class Migrating extends DurableObject {
      public Migrating() {
        sql().migrate(1, SORT);
      }

      public void read() {
        sql().execute("SELECT 1");
      }
    }

    private WithoutTemporaryFolder() {}

    public static void main(String[] arguments) throws IOException {
      var desk = new SqlDesk();
      TestObject migrating = TestObject.of(Migrating.class);
      Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
      Files.delete(temporary);
      System.out.println(
          "a sort is an attempt: " + desk.attempt(it -> it.execute(SORT)).isAttempt());
      System.out.println("a migration is an attempt: " + migrating.run("read").isAttempt());
      Files.createDirectory(temporary);
      System.out.println("the next sort: " + desk.attempt(it -> it.execute(SORT)));
      System.out.println("the next migration: " + migrating.run("read"));
    }
  }

  @Test
  void noDescriptorIsFreeAtAFirstUse_theJdkWorks_andAClassOfTheJarIsLoadedAfresh()
      throws IOException {
    Path jar = Jars.compile(folder, "App", SOURCE, "-g");

    assertThat(OwnJvm.outputOf(WithoutDescriptors.class, folder, jar.toString()))
        .contains(USES_OF_THE_JDK.stream().map(method -> method + ": Returned").toList())
        .contains(
            "settings is an attempt: false",
            "to be loaded afresh: true",
            "broken for good: Optional.empty");
  }

  @Test
  void noDescriptorIsFreeAsAnEffectInitialisesAClass_itWorksAfterAReload() throws IOException {
    Path jar = Jars.compile(folder, "App", SOURCE, "-g");

    assertThat(OwnJvm.outputOf(EffectWithoutDescriptors.class, folder, jar.toString()))
        .contains("an attempt: false", "to be loaded afresh: true", "afterwards: Returned");
  }

  @Test
  void theTemporaryFolderCannotBeWritten_theTurnHasNotRun() throws IOException {
    assertThat(OwnJvm.outputOf(WithoutTemporaryFolder.class, folder))
        .contains(
            "a sort is an attempt: false",
            "a migration is an attempt: false",
            "the next sort: Returned",
            "the next migration: Returned");
  }
}

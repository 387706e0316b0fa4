package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * The usual shapes of Kotlin and Lombok, made by the real compilers. Each is compiled as a build
 * does by default, without parameters' names and Kotlin for Java 8, and also with the best
 * settings.
 */
class KotlinAndLombokTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir static Path folder;
  private static final List<URLClassLoader> builds = new ArrayList<>();

  @BeforeAll
  static void compile() throws Exception {
    String kotlin = source("Shop.kt", "Shop.kt");
    String java = source("Lomboks.java.txt", "Lomboks.java");
    for (boolean isBest : List.of(false, true)) {
      Path classes = Files.createDirectory(folder.resolve("classes-" + isBest));
      run(
          "java",
          "-Xmx512m",
          "-XX:TieredStopAtLevel=1",
          "-cp",
          CLASS_PATH,
          "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler",
          "-no-stdlib",
          "-no-reflect",
          isBest ? "-java-parameters" : "-nowarn",
          "-jvm-target",
          isBest ? "25" : "1.8",
          "-cp",
          CLASS_PATH,
          "-d",
          classes.toString(),
          kotlin);
      run(
          "javac",
          "-proc:full",
          isBest ? "-parameters" : "-g",
          "-cp",
          CLASS_PATH,
          "-d",
          classes.toString(),
          java);
      builds.add(new URLClassLoader(new URL[] {classes.toUri().toURL()}));
    }
  }

  @AfterAll
  static void close() throws IOException {
    for (URLClassLoader build : builds) {
      build.close();
    }
  }

  @TestFactory
  Stream<DynamicTest> everyShape_arrivesWholeByEveryRoute() throws Exception {
    List<Object> samples = new ArrayList<>();
    for (ClassLoader build : builds) {
      for (String owner : List.of("shop.ShopKt", "shop.Lomboks")) {
        samples.addAll((List<?>) build.loadClass(owner).getMethod("samples").invoke(null));
      }
    }
    return ValueShapesTest.byEveryRoute(
        (value, copy) -> assertThat(copy).isEqualTo(value), samples.toArray());
  }

  @Test
  void kotlinProperty_hasOneMemberUnderItsOwnName() throws Exception {
    Json names =
        json(
            "{'xPos':1,'URL':'u','isOpen':true,'isShut':true,'island':'i','secret':2,'twice':2,'isFar':false}");
    Json line =
        json(
            "{'sku':'a','price':7,'old':1,'others':['b'],'count':4000000000,'lead':'PT2M','spare':'s'}");
    for (ClassLoader build : builds) {
      assertThat(Json.of(names.as(build.loadClass("shop.Names")))).isEqualTo(names);
      assertThat(Json.of(line.as(build.loadClass("shop.Line")))).isEqualTo(line);
    }
  }

  @Test
  void kotlinObject_goesByDefaultsAndNullability() throws Exception {
    Path library =
        Path.of(
            Class.forName("kotlin.Unit")
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
    Path jar = Jars.pack(folder.resolve("classes-false"), folder);
    var shop = new TestObject(Application.load(List.of(jar, library)).type("shop").orElseThrow());

    assertThat(shop.call("save", "{'task':{'title':'a','isUrgent':true}}"))
        .isEqualTo("{'title':'a','isUrgent':true,'owner':null,'note':null,'priority':3,'tags':[]}");
    assertThat(shop.run("save", "{'task':{'title':null,'isUrgent':true}}"))
        .asString()
        .contains("argument 'task.title' may not be null");
    assertThat(shop.run("save", "{'task':{'title':'a'}}"))
        .asString()
        .contains("argument 'task.isUrgent'");
    assertThat(shop.call("greet")).isEqualTo("'hi nullhi null'");
    assertThat(shop.call("greet", "{'name':'ann','times':1}")).isEqualTo("'hi ann'");
    assertThat(shop.run("greet", "{'name':null,'text':null}"))
        .asString()
        .contains("argument 'text' may not be null");
    assertThat(shop.call("turn", "{'to':{'@type':'Locked'}}")).isEqualTo("true");
    assertThat(shop.call("order", "{'line':{'sku':'a','others':[],'count':1}}"))
        .contains("'price':5", "'old':null", "'lead':'PT1M30S'");
    assertThat(shop.run("order", "{'line':{'sku':'','others':[],'count':1}}"))
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(shop.run("order", "{'line':{'sku':'a','others':[],'count':-1}}"))
        .asString()
        .contains("'line.count' must be");
    assertThat(shop.call("order", "{'line':{'sku':'a','old':null,'others':[],'count':1}}"))
        .contains("'old':null");
    assertThat(shop.run("order", "{'line':{'sku':'a','others':[],'count':null}}"))
        .asString()
        .contains("'line.count' may not be null");
    shop.call("pass", "{'task':{'title':'a','isUrgent':true}}");
    assertThat(shop.state.outbox).hasSize(4);
    assertThat(shop.call("area")).isEqualTo("16");
    assertThat(shop.run("refuse")).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void kotlinPropertyIsAdded_aStoredValueGetsItsDefault_andARollbackWorks() throws Exception {
    Json earlier = json("{'title':'a','isUrgent':true}");
    ByteString stored = codecOf("EarlierTask").encode(earlier.as(classOf("EarlierTask")), 1);

    Object task = codecOf("Task").decode(stored);

    assertThat(task).asString().contains("priority=3, tags=[]");
    assertThat(codecOf("TaskWithoutNote").decode(codecOf("Task").encode(task, 1)))
        .asString()
        .contains("priority=3");
    assertThatThrownBy(() -> codecOf("TaskThatNeedsMore").decode(stored))
        .hasMessageContainingAll("project", "give it a default");
  }

  @Test
  void lazyPropertyWouldNotBeWorkedOutTheSameAgain_theValueIsRefused() throws Exception {
    for (Route route : List.of(Route.STATE, Route.TO_AN_OBJECT, Route.RESULT_OR_EFFECT)) {
      assertThat(carry("emptyBasket", route)).hasToString("Basket(owner=ann)");
      assertThatThrownBy(() -> carry("fullBasket", route)).hasMessageContaining("Basket.items");
      assertThatThrownBy(() -> carry("ticket", route)).hasMessageContaining("Ticket.code");
    }
  }

  @Test
  void kotlinConstructorWouldChangeAStoredMemberAtEachRead_theValueIsRefused() {
    assertThatThrownBy(() -> carry("diary", Route.STATE)).hasMessageContaining("Diary.lines");
    assertThatThrownBy(() -> carry("diary", Route.TO_AN_OBJECT))
        .hasMessageContaining("read as another value");
  }

  @Test
  void privatePropertyIsDelegated_itIsNotDroppedFromJson() {
    assertThatThrownBy(() -> carry("safe", Route.TO_AN_OBJECT)).hasMessageContaining("pin");
  }

  @Test
  void valueClassHoldsAnUnsignedNumberOrADuration_jsonShowsWhatThatMeans() throws Exception {
    Json device = json("{'serial':4000000000,'timeout':'PT2M','parts':[4000000001]}");

    assertThat(Json.of(device.as(classOf("Device")))).isEqualTo(device);
  }

  private static Object carry(String sample, Route route) throws ReflectiveOperationException {
    Object value = classOf("ShopKt").getMethod(sample).invoke(null);
    return route.carry(value, value.getClass());
  }

  private static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private static Class<?> classOf(String name) throws ClassNotFoundException {
    return builds.getFirst().loadClass("shop." + name);
  }

  private static ValueCodec codecOf(String name) throws ClassNotFoundException {
    return new ValueCodec(new DeclaredTypes(builds.getFirst()), classOf(name));
  }

  private static String source(String resource, String name) throws IOException {
    try (InputStream in = KotlinAndLombokTest.class.getResourceAsStream(resource)) {
      return Files.write(folder.resolve(name), in.readAllBytes()).toString();
    }
  }

  private static void run(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", program).toString());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}

package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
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
import tools.jackson.core.JacksonException;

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
          kotlin,
          // Java 8 has no records.
          isBest ? source("Records.kt", "Records.kt") : "-nowarn");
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
    TestObject shop = objectOf("shop");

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
        .hasMessageContainingAll("project", "has no default");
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

  @Test
  void privatePropertyIsUnsignedOrADuration_jsonShowsWhatItMeans_andSavedBitsAreRead()
      throws Exception {
    Json meaning = json("{'count':4000000000,'period':'PT1S','offset':-1}");
    Json bits = json("{'count':-294967296,'period':2000000000,'offset':-1}");
    for (ClassLoader build : builds) {
      Class<?> meter = build.loadClass("shop.Meter");
      assertThat(Json.of(meaning.as(meter))).isEqualTo(meaning);
      assertThat(Json.of(bits.as(meter))).isEqualTo(meaning);
      assertThat(fromAClient(json("{'count':4000000000,'period':1,'offset':-1}"), meter))
          .isEqualTo(meaning.as(meter));
      assertThatThrownBy(() -> fromAClient(bits, meter)).hasMessageContaining("it would change");
    }
  }

  @Test
  void valueClassHoldsItsTypeParameter_itIsStoredButRefusedAsJson() throws Exception {
    for (String sample : List.of("unboxed", "hidden", "boxed")) {
      assertThat(carry(sample, Route.STATE))
          .isEqualTo(classOf("ShopKt").getMethod(sample).invoke(null));
      assertThatThrownBy(() -> carry(sample, Route.TO_AN_OBJECT))
          .hasMessageContaining("Wrapper is a generic value class");
    }
    assertThatThrownBy(() -> fromAClient(json("{'id':1}"), classOf("Unboxed")))
        .hasMessageContaining("Wrapper is a generic value class");
  }

  @Test
  void kotlinObjectHasAVariable_itIsNotStoredWithoutIt() throws Exception {
    assertThatThrownBy(() -> carry("score", Route.STATE))
        .hasMessageContaining("Score is a singleton that can change");
    assertThat(carry("gauge", Route.STATE))
        .isSameAs(classOf("Gauge").getField("INSTANCE").get(null));
  }

  @Test
  void elementsAreNeverNull_anArgumentWithOneIsRefused() throws Exception {
    String sheet = "{'rows':{'a':[%s]},'notes':[null],'any':[null]}";
    TestObject tagger = objectOf("tagger");

    assertThat(fromAClient(json(sheet.formatted(1)), classOf("Sheet")))
        .hasToString("Sheet(rows={a=[1]}, notes=[null], any=[null])");
    assertThatThrownBy(() -> fromAClient(json(sheet.formatted("null")), classOf("Sheet")))
        .hasMessageContaining("may not contain null");
    assertThat(tagger.call("tag", "{'tags':['a'],'more':[null]}")).isEqualTo("2");
    assertThat(tagger.run("tag", "{'tags':['a',null],'more':[]}"))
        .asString()
        .contains("argument 'tags' may not contain null");
  }

  @Test
  void addedLazyPropertyCapturesAParameter_theValueIsRefused() throws Exception {
    ByteString stored = stored("Strip", "{'id':'a','width':3}");

    assertThatThrownBy(() -> codecOf("LazyPlot").decode(stored))
        .hasMessageContainingAll("LazyPlot.area", "use only properties");
  }

  @Test
  void kotlinRecordGainsAProperty_itGetsItsDefault() throws Exception {
    ClassLoader build = builds.getLast();
    var codec = new ValueCodec(new DeclaredTypes(build), build.loadClass("shop.Job"));

    assertThat(codec.decode(stored("Bare", "{'id':'a'}"))).hasToString("Job(id=a, size=7)");
  }

  @Test
  void companionHasAFactory_aStoredConstantKeepsItsContents() throws Exception {
    ByteString stored =
        codecOf("Rate").encode(classOf("ShopKt").getMethod("standardRate").invoke(null), 1);

    assertThat(codecOf("LaterRate").decode(stored)).extracting("points").isEqualTo(300);
    assertThat(codecOf("MadeRate").decode(stored)).extracting("points").isEqualTo(300);
  }

  @Test
  void classLikeAnEnumHasADefaultArgument_aChangedConstantIsFoundByItsName() throws Exception {
    ByteString stored =
        codecOf("Rate").encode(classOf("ShopKt").getMethod("standardRate").invoke(null), 1);

    assertThat(codecOf("FixedRate").decode(stored)).extracting("points").isEqualTo(700);
  }

  @Test
  void getterOfADurationHasAnotherJvmName_jsonShowsWhatItMeans() throws Exception {
    assertThat(Json.of(json("{'id':'a'}").as(classOf("Lesson"))).toString())
        .contains("PT4S", "PT5S")
        .doesNotContain("000000000");
  }

  @Test
  void mapHasADefault_itIsRefused() {
    for (String sample : List.of("stock", "mutableStock")) {
      for (Route route : List.of(Route.STATE, Route.TO_AN_OBJECT, Route.RESULT_OR_EFFECT)) {
        assertThatThrownBy(() -> carry(sample, route))
            .message()
            .containsIgnoringCase("withDefault");
      }
    }
  }

  @Test
  void kotlinViewIsStoredBesideWhatItShows_theValueIsRefused() throws Exception {
    assertThat(carry("separateHistory", Route.STATE))
        .hasToString("History(lines=[1, 2], newestFirst=[2, 1])");
    for (String sample : List.of("linkedHistory", "linkedSamples")) {
      assertThatThrownBy(() -> carry(sample, Route.STATE)).hasMessageContaining("a view of it");
    }
  }

  @Test
  void methodInheritsADefault_anAbsentArgumentTakesIt() throws Exception {
    TestObject ledger = objectOf("ledger");

    assertThat(ledger.call("note", "{'on':1}")).isEqualTo("'none'");
    assertThat(ledger.call("note", "{'on':1,'text':null}")).isEqualTo("null");
    assertThat(ledger.call("count", "{'from':1}")).isEqualTo("3");
  }

  @Test
  void methodReturnsADurationDirectly_itsBitsAreNotSent() throws Exception {
    assertThat(objectOf("ledger").run("pause")).asString().contains("put it in a data class");
  }

  @Test
  void classIsLikeARecord_anAddedPropertyGetsItsDefault() throws Exception {
    for (String name : List.of("AreaPlot", "TrimmedPlot", "DeclaredPlot", "BeanPlot")) {
      assertThat(List.of(codecOf(name).decode(storedPlot()), sentPlot(name)))
          .as(name)
          .extracting("area")
          .containsOnly(12);
    }
    assertThat(codecOf("PlainPlot").decode(storedPlot())).extracting("area").isEqualTo(0);
  }

  @Test
  void addedPropertyMayRestOnAnArgumentThatIsLost_itIsRefused() {
    for (String name : List.of("Plot", "OptionalPlot", "PromotedPlot", "PassedPlot", "DrawnPlot")) {
      assertThatThrownBy(() -> codecOf(name).decode(storedPlot()), "%s", name)
          .hasMessageContainingAll(name + ".area", "@WhenAbsent");
    }
    assertThatThrownBy(() -> sentPlot("PromotedPlot")).hasMessageContaining("@WhenAbsent");
  }

  @Test
  void defaultOfAValueClassIsDeclared_itIsWrittenAsInJson() throws Exception {
    assertThat(
            List.of(
                codecOf("Lease").decode(stored("Bare", "{'id':'a'}")),
                SentValues.read(ByteString.copyFromUtf8("{\"id\":\"a\"}"), classOf("Lease"))))
        .map(Object::toString)
        .containsOnly("Lease(id=a, term=1m, sku=Sku(code=x), spare=null, count=4000000000)");
  }

  private static ByteString storedPlot() throws ClassNotFoundException {
    return stored("EarlierPlot", "{'id':'a','width':3,'height':4}");
  }

  private static Object sentPlot(String name) throws ClassNotFoundException {
    String sent = json("{'id':'a','width':3,'height':4}").toString();
    return SentValues.read(ByteString.copyFromUtf8(sent), classOf(name));
  }

  @Test
  void releaseAssumedThatAZeroIsUnset_anOlderJarDoesNotDropIt() throws Exception {
    // That release wrote a PassedPlot, whose area is 12 by default, as it did a PlainPlot.
    ByteString stored = stored("PlainPlot", "{'id':'a','width':3,'height':4,'area':0}");
    List<String> dropped = new ArrayList<>();

    codecOf("EarlierPlot").decodeKnownMembers(stored, dropped::add);
    assertThat(dropped).isEmpty();

    codecOf("EarlierPlot")
        .decodeKnownMembers(AddedFieldsTest.withFormerNotes(stored, 0), dropped::add);
    assertThat(dropped).containsExactly("EarlierPlot.area");
  }

  @Test
  void lombokClassGainsFields_eachHasItsDefault() throws Exception {
    ByteString stored = stored("Bare", "{'id':'a'}");

    for (String name : List.of("Lomboks$Grown", "Lomboks$SuperGrown", "Lomboks$GrownBean")) {
      assertThat(codecOf(name).decode(stored))
          .extracting("id", "size", "note")
          .containsExactly("a", 7, null);
    }
    assertThat(SentValues.read(ByteString.copyFromUtf8("{\"id\":\"a\"}"), classOf("Lomboks$Grown")))
        .extracting("size")
        .isEqualTo(7);
  }

  @Test
  void storedNumberWouldChangeItsMeaning_itIsRefused() throws Exception {
    ByteString millis = stored("InMillis", "{'wait':5000}");
    ByteString negative = stored("InMillis", "{'wait':-1}");
    ByteString duration = stored("InDuration", "{'wait':'PT5S'}");

    assertThatThrownBy(() -> codecOf("InDuration").decode(millis))
        .hasMessageContaining("does not fit a Duration");
    assertThatThrownBy(() -> codecOf("InMillis").decode(duration))
        .hasMessageContaining("a Duration is stored");
    assertThatThrownBy(() -> codecOf("Unsigned").decode(negative))
        .hasMessageContaining("does not fit a ULong");
    assertThat(codecOf("Unsigned").decode(millis)).hasToString("Unsigned(wait=5000)");
    assertThat(codecOf("InMillis").fingerprint()).isNotEqualTo(codecOf("InDuration").fingerprint());
  }

  @Test
  void numberWasStoredWithoutItsMeaning_itIsADurationOnlyIfAMigrationSaysSo() throws Exception {
    ByteString former = withoutNotes(storedByJava(10_000_000_000L));

    assertThatThrownBy(() -> codecOf("InDuration").decode(former))
        .hasMessageContainingAll("InDuration.wait", "write a migration");
    assertThat(codecOf("InDuration").decodeForMigration(former, _ -> {}))
        .hasToString("InDuration(wait=5s)");
    assertThat(codecOf("InMillis").decode(former)).hasToString("InMillis(wait=10000000000)");
  }

  @Test
  void numberWasSentAndItsPrivatePropertyIsNowADuration_itIsRefused() {
    record EarlierMeter(int count, long period, int offset) {}
    ByteString sent = JsonEncoder.ARGUMENTS.encode(new EarlierMeter(1, 5000, 1));

    assertThatThrownBy(() -> SentValues.read(sent, classOf("Meter")))
        .isInstanceOf(UnfitValue.class);
  }

  @Test
  void javaClassHasStoredANumber_itIsRefusedAsADuration() {
    assertThatThrownBy(() -> codecOf("InDuration").decode(storedByJava(5000)))
        .hasMessageContaining("does not fit a Duration");
  }

  private static ByteString storedByJava(long wait) {
    var bits = new Bits();
    bits.wait = wait;
    return new ValueCodec(new DeclaredTypes(builds.getFirst()), Bits.class).encode(bits, 1);
  }

  /** As 0.3.0 stored it, with an empty list in place of the note that all numbers are plain. */
  private static ByteString withoutNotes(ByteString stored) {
    assertThat(stored.toByteArray()).endsWith(1, 1, 0);
    return stored.substring(0, stored.size() - 3).concat(ByteString.copyFrom(new byte[1]));
  }

  static final class Bits {
    long wait;
  }

  @Test
  void durationIsInheritedOrItsGetterRenamed_jsonShowsWhatItMeans() throws Exception {
    for (String name : List.of("TimedChild", "Renaming")) {
      for (String given : List.of("{'wait':5}", "{'wait':'PT5S'}")) {
        assertThat(Json.of(fromAClient(json(given), classOf(name))))
            .isEqualTo(json("{'wait':'PT5S'}"));
      }
    }
  }

  @Test
  void lazyPropertyHasCapturedAParameter_theValueIsRefused() {
    for (Route route : List.of(Route.STATE, Route.TO_AN_OBJECT)) {
      assertThatThrownBy(() -> carry("dear", route)).hasMessageContaining("Priced.price");
    }
  }

  @Test
  void valueClassIsAVariant_jsonNamesIt_andNeedsTheNameOnlyForTheSealedType() throws Exception {
    String bill = "{'payments':[%s],'cards':[%s],'card':'3'}";
    String iban = "{'@type':'Iban','number':'1'}";

    assertThat(Json.of(fromAClient(json(bill.formatted(iban, "'2'")), classOf("Bill"))))
        .isEqualTo(json(bill.formatted(iban, "{'@type':'Card','number':'2'}")));
    for (String bad :
        List.of(
            "'1'",
            "{'@type':'Card'}",
            "{'@type':'Card','number':1}",
            "{'@type':'Card','number':null}",
            "{'@type':'Card','number':'1','pin':2}")) {
      assertThatThrownBy(() -> fromAClient(json(bill.formatted(bad, "")), classOf("Bill")))
          .isInstanceOf(JacksonException.class);
    }
    assertThatThrownBy(() -> fromAClient(json(bill.formatted("", iban)), classOf("Bill")))
        .isInstanceOf(JacksonException.class);
  }

  private static ByteString stored(String name, String text) throws ClassNotFoundException {
    return codecOf(name).encode(json(text).as(classOf(name)), 1);
  }

  private static TestObject objectOf(String type) throws Exception {
    Path library =
        Path.of(
            Class.forName("kotlin.Unit")
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
    Path jar = Jars.pack(folder.resolve("classes-false"), Files.createTempDirectory(folder, type));
    return new TestObject(Application.load(List.of(jar, library)).type(type).orElseThrow());
  }

  private static Object fromAClient(Json json, Class<?> type) {
    return Route.read(JsonMapping.ARGUMENTS, ByteString.copyFromUtf8(json.toString()), type);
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

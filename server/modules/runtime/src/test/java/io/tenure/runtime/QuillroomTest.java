package io.tenure.runtime;

import static io.tenure.runtime.TestObject.body;
import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Json;
import io.tenure.quillroom.Counter;
import io.tenure.wire.StateKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example types, loaded from a jar as a host loads them. */
class QuillroomTest {
  private static Application quillroom;

  private final TestObject counter = object("counter");
  private final TestObject register = object("register");
  private final TestObject chat = object("chat");
  private final TestObject board = object("board");

  @BeforeAll
  static void load(@TempDir Path folder) throws Exception {
    Path built = Path.of(Counter.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    quillroom =
        Application.load(List.of(Files.isDirectory(built) ? Jars.pack(built, folder) : built));
  }

  private static TestObject object(String type) {
    return new TestObject(quillroom.type(type).orElseThrow());
  }

  @Test
  void loadedJar_hasTheFourTypesAndTheirReads() {
    assertThat(quillroom.typeNames()).containsExactly("board", "chat", "counter", "register");
    assertThat(
            quillroom.typeNames().stream()
                .flatMap(t -> quillroom.type(t).orElseThrow().readOnlyMethods().stream()))
        .containsExactly("snapshot", "history", "get", "get");
  }

  @Test
  void counterAddedTo_returnsEachTotal() {
    assertThat(counter.call("get")).isEqualTo("0");
    assertThat(counter.call("add", "{'by':5}")).isEqualTo("5");
    assertThat(counter.call("add", "{'by':-7}")).isEqualTo("-2");
    assertThat(counter.call("get")).isEqualTo("-2");
  }

  @Test
  void counterAboutToOverflow_rejects() {
    counter.call("add", "{'by':9223372036854775807}");
    assertThat(counter.run("add", "{'by':1}")).isInstanceOf(Outcome.Rejected.class);
    assertThat(counter.call("get")).isEqualTo("9223372036854775807");
  }

  @Test
  void registerCas_comparesByMeaning() {
    assertThat(register.call("get")).isEqualTo("null");
    assertThat(register.call("cas", "{'expect':null,'value':{'a':1,'b':[2]}}")).isEqualTo("true");
    assertThat(register.call("cas", "{'expect':null,'value':3}")).isEqualTo("false");
    assertThat(register.call("cas", "{'expect':{'b':[2.0],'a':1},'value':4}")).isEqualTo("true");
    assertThat(register.call("get")).isEqualTo("4");
    assertThat(register.call("set", "{'value':null}")).isEqualTo("null");
    assertThat(register.call("get")).isEqualTo("null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "123456789012345678901234567890.10",
        "[1e999999999999,-0,0.1000000000000000000001]",
        "{'z':null,'a':{'':[]},'😀':'é😀'}",
        "{'\\uD83D\\uDE00':'\\uD83D\\uDE00'}",
        "'\\uD800x\\u0000\\uDC00'",
        "'null'",
        "false"
      })
  void registerSetToAnyJson_returnsTheSame(String value) {
    register.call("set", "{'value':" + value + "}");
    assertThat(register.call("get")).isEqualTo(value.replace("\\uD83D\\uDE00", "😀"));
  }

  @Test
  void chatPostedTo_emitsAndRemembers() {
    assertThat(chat.call("post", "{'text':'hi','author':'ann'}")).isEqualTo("{'seq':1}");
    assertThat(chat.call("post", "{'text':'ho'}")).isEqualTo("{'seq':2}");
    assertThat(chat.state.events)
        .containsExactly(
            "{\"text\":\"hi\",\"author\":\"ann\"}", "{\"text\":\"ho\",\"author\":null}");
    assertThat(chat.call("history"))
        .isEqualTo("[{'seq':1,'text':'hi','author':'ann'},{'seq':2,'text':'ho','author':null}]");
    assertThat(chat.query("history", "{'limit':'1'}"))
        .isEqualTo(returned("[{'seq':2,'text':'ho','author':null}]"));
    assertThat(chat.call("history", "{'limit':0}")).isEqualTo("[]");
  }

  @Test
  void chatGivenEmptyTextOrNegativeLimit_rejects() {
    assertThat(chat.run("post", "{'text':''}"))
        .isEqualTo(new Outcome.Rejected("the text is empty"));
    assertThat(chat.run("history", "{'limit':-1}")).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void longChat_keepsTenThousandAndShowsFifty() {
    for (int i = 0; i < 10_005; i++) {
      chat.instance.run("post", body("{'text':'x'}"), chat.state);
    }
    assertThat(chat.state.entries.tailMap(StateKeys.LAZY)).hasSize(10_000);
    assertThat(chat.call("history", "{'limit':2147483647}")).startsWith("[{'seq':6,");
    assertThat(Json.parse(chat.call("history").replace('\'', '"')).as(Json[].class)).hasSize(50);
  }

  @Test
  void boardEdited_emitsEveryChangeAndSnapshotsTheRest() {
    assertThat(board.call("snapshot")).isEqualTo("{'seq':0,'shapes':{}}");
    board.call("put", "{'id':'b','shape':{'x':1}}");
    board.call("put", "{'id':'a','shape':[]}");
    board.call("put", "{'id':'c','shape':3}");
    assertThat(board.call("put", "{'id':'c','shape':null}")).isEqualTo("{'seq':4}");
    assertThat(board.call("delete", "{'id':'absent'}")).isEqualTo("{'seq':5}");
    assertThat(board.call("snapshot")).isEqualTo("{'seq':5,'shapes':{'a':[],'b':{'x':1}}}");
    assertThat(board.state.events)
        .startsWith("{\"id\":\"b\",\"shape\":{\"x\":1}}")
        .endsWith("{\"id\":\"c\",\"shape\":null}", "{\"id\":\"absent\",\"shape\":null}");
  }
}

package io.tenure.system.contract;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Name;
import io.tenure.testkit.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class QuillroomTest extends OnSharedCluster {
  @Test
  void counter_addsAndRefusesToOverflow() {
    Name counter = Name.fresh("counter");

    assertJson(call(counter, "add", "{'by': -2}"), "-2");
    assertRefused(edge.send(add(counter, Long.MIN_VALUE)), 409, "rejected");
    assertJson(call(counter, "add", "{'by': 9223372036854775807}"), "9223372036854775805");
    assertRefused(edge.send(add(counter, 3)), 409, "rejected");
    assertJson(read(counter, "get"), "9223372036854775805");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "false",
        "0",
        "-1.5",
        "\"\"",
        "\"é\\u0000🙂\"",
        "[]",
        "{\"a\": [1, {\"b\": null}]}",
        "123456789012345678901234567890",
        "0.1234567890123456789012345"
      })
  void register_keepsAnyJson(String value) {
    Name register = Name.fresh("register");
    call(register, "set", "{'value': 'earlier'}");

    assertJson(call(register, "set", "{'value': " + value + "}"), "null");
    assertJson(read(register, "get"), value);
    assertJson(call(register, "cas", "{'expect': " + value + ", 'value': 1}"), "true");
  }

  @Test
  void register_swapsOnlyWhatWasExpected() {
    Name register = Name.fresh("register");

    assertJson(read(register, "get"), "null");
    assertJson(call(register, "cas", "{'expect': 0, 'value': 1}"), "false");
    assertJson(call(register, "cas", "{'expect': null, 'value': {'a': 1, 'b': 2}}"), "true");
    assertJson(call(register, "cas", "{'expect': null, 'value': 3}"), "false");
    assertJson(call(register, "cas", "{'expect': {'b': 2, 'a': 1}, 'value': 4}"), "true");
    assertJson(read(register, "get"), "4");
  }

  @Test
  void chat_numbersPostsAndReturnsTheLastOnesOldestFirst() {
    Name chat = Name.fresh("chat");
    assertJson(read(chat, "history?limit=5"), "[]");

    assertJson(call(chat, "post", "{'text': 'one', 'author': 'ada'}"), "{\"seq\": 1}");
    assertRefused(edge.send(post(chat, "")), 409, "rejected");
    assertJson(call(chat, "post", "{'text': 'two', 'author': 'bo'}"), "{\"seq\": 2}");
    assertJson(call(chat, "post", "{'text': 'three'}"), "{\"seq\": 3}");

    assertJson(
        read(chat, "history?limit=2"),
        """
        [{"seq": 2, "text": "two", "author": "bo"}, {"seq": 3, "text": "three", "author": null}]
        """);
    assertThat(call(chat, "history", "{'limit': 10}")).hasSize(3);
  }

  @Test
  void chat_publishesEachPost() {
    Name chat = Name.fresh("chat");
    try (Socket socket = otherEdge.open(chat)) {
      assertHello(socket, 0);

      call(chat, "post", "{'text': 'hi', 'author': 'ada'}");

      assertJson(assertEvent(socket, 1), "{\"text\": \"hi\", \"author\": \"ada\"}");
    }
  }

  @Test
  void board_putsReplacesDeletesAndPublishesEachChange() {
    Name board = Name.fresh("board");
    assertJson(read(board, "snapshot"), "{\"seq\": 0, \"shapes\": {}}");
    try (Socket socket = otherEdge.open(board)) {
      assertHello(socket, 0);

      assertJson(call(board, "put", "{'id': 'p', 'shape': {'r': 1}}"), "{\"seq\": 1}");
      assertJson(call(board, "put", "{'id': 'q', 'shape': 'dot'}"), "{\"seq\": 2}");
      assertJson(call(board, "put", "{'id': 'p', 'shape': [2]}"), "{\"seq\": 3}");
      assertJson(call(board, "delete", "{'id': 'q'}"), "{\"seq\": 4}");

      assertJson(read(board, "snapshot"), "{\"seq\": 4, \"shapes\": {\"p\": [2]}}");
      assertJson(assertEvent(socket, 1), "{\"id\": \"p\", \"shape\": {\"r\": 1}}");
      assertEvent(socket, 2);
      assertEvent(socket, 3);
      assertJson(assertEvent(socket, 4), "{\"id\": \"q\", \"shape\": null}");
    }
  }

  /** Single quotes stand for double ones. */
  private JsonNode call(Name object, String method, String arguments) {
    return edge.send(object.post(method, arguments.replace('\'', '"'))).value();
  }

  private JsonNode read(Name object, String methodAndQuery) {
    return otherEdge.send(object.get(methodAndQuery)).value();
  }
}

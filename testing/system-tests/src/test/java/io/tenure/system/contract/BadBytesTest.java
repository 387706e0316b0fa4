package io.tenure.system.contract;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.textArguments;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Input that no well-made client would send, on each kind of connection. */
class BadBytesTest extends OnSharedCluster {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u0016\u0003\u0001 not http at all\r\n\r\n",
        "GET /v1/objects/counter/%zz/get HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n",
        "GET /v1/objects/chat/x/history?limit=% HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n",
        "POST /v1/objects/counter/x/add HTTP/1.1\r\nHost: x\r\nContent-Length: -5\r\n\r\n",
        "POST /v1/objects/counter/x/add HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void httpIsMalformed_isABadRequest(String request) throws IOException {
    assertThat(exchange(edge.url().getPort(), request))
        .containsPattern("^HTTP/1.[01] 400")
        .contains("bad_request");
  }

  @Test
  void pagesCall_onlyThoseOfTheClustersEdgesAreServed() throws IOException {
    Name counter = Name.fresh("counter");
    String sibling = otherEdge.url().toString();
    String rebound = "GET /metrics HTTP/1.1\r\nHost: rebound.example\r\nConnection: close\r\n\r\n";

    Reply foreign = edge.send(add(counter, 100).withHeader("Origin", "https://foreign.example"));
    Reply allowed = edge.send(add(counter, 1).withHeader("Origin", sibling));

    assertRefused(foreign, 403, "forbidden");
    assertJson(allowed.value(), "1");
    assertThat(allowed.header("Access-Control-Allow-Origin")).contains(sibling);
    assertThat(exchange(edge.url().getPort(), rebound)).startsWith("HTTP/1.1 403");
  }

  @Test
  void requestsArePipelinedAroundABadOne_areAnsweredInOrder() throws IOException {
    String head = "POST " + Name.fresh("counter").path() + "/add HTTP/1.1\r\nHost: x\r\n";
    String requests =
        (head + "Content-Length: 12\r\n\r\n{\"by\":70001}")
            + (head + "Content-Length: 1\r\n\r\n{")
            + (head + "Connection: close\r\nContent-Length: 8\r\n\r\n{\"by\":1}");

    assertThat(exchange(edge.url().getPort(), requests))
        .containsSubsequence("200 OK", "70001", "400", "bad_request", "200 OK", "70002");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/objects/teapot/x, 404, unknown_type",
    "/v1/objects/chat/x?after=soon, 400, bad_request",
    "/v1/objects/chat/x?after=-1, 400, bad_request"
  })
  void socketAsksForNonsense_isRefusedBeforeTheUpgrade(String path, int status, String code)
      throws IOException {
    String handshake =
        "GET "
            + path
            + " HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade, close\r\n"
            + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";

    assertThat(exchange(edge.url().getPort(), handshake))
        .startsWith("HTTP/1.1 " + status)
        .contains(code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not json",
        "[]",
        "{}",
        "{\"t\": \"shout\", \"id\": 1}",
        "{\"t\": \"call\", \"id\": 1}",
        "{\"t\": \"call\", \"id\": 1, \"method\": \"post\", \"args\": 7}",
        "{\"t\": \"call\", \"id\": 1, \"method\": \"post\", \"args\": {\"text\": \"x\"}, \"key\": \"\"}"
      })
  void frameIsMalformed_getsAnErrorAndHarmsNoOtherSocket(String frame) {
    Name chat = Name.fresh("chat");
    try (Socket rude = edge.open(chat);
        Socket polite = edge.open(chat)) {
      rude.send(frame);

      assertRefused(rude.nextAnswer(), 400, "bad_request");
      assertHello(polite, 0);
      polite.call(1, "post", textArguments("fine"));
      assertThat(assertEvent(polite, 1).get("text").stringValue()).isEqualTo("fine");
    }
  }

  @Test
  void frameIsTooLarge_getsAnErrorAndChangesNothing() {
    Name chat = Name.fresh("chat");
    try (Socket socket = edge.open(chat)) {
      socket.call(1, "post", textArguments("x".repeat(1 << 20)));

      assertRefused(socket.nextAnswer(), 413, "too_large");
      assertJson(edge.send(chat.get("history?limit=1")).value(), "[]");
    }
  }

  @Test
  void callOnASocketFails_getsItsErrorAndTheNextCallApplies() {
    try (Socket socket = edge.open(Name.fresh("chat"))) {
      socket.call(1, "whisper", "{}");
      assertRefused(socket.nextAnswer(), 404, "unknown_method");
      socket.call(2, "post", textArguments(""));
      JsonNode rejection = socket.nextAnswer();
      socket.call(3, "post", textArguments("hi"));

      assertRefused(rejection, 409, "rejected");
      assertThat(rejection.get("id").intValue()).isEqualTo(2);
      assertJson(socket.nextAnswer(), "{\"t\": \"result\", \"id\": 3, \"value\": {\"seq\": 1}}");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET / HTTP/1.1\r\n\r\n",
        "TENURE/99 future\n",
        "TENURE/1-99 stranger\nÿÿÿÿÿÿÿÿÿÿÿÿ"
      })
  void strangerTalksToTheNodeToNodePort_isCutOffAndHarmsNobody(String bytes) throws IOException {
    Name counter = Name.fresh("counter");
    Reply before = edge.send(add(counter, 1));
    List<String> command = CLUSTER.node(before.owner()).command();
    String address = command.get(command.indexOf("--listen") + 1);

    exchange(Integer.parseInt(address.substring(address.indexOf(':') + 1)), bytes);

    Reply after = otherEdge.send(add(counter, 1));
    assertJson(after.value(), "2");
    assertThat(after.epoch()).isEqualTo(before.epoch());
  }

  /** Returns all that comes back until the other side closes the connection, which it must. */
  private static String exchange(int port, String bytes) throws IOException {
    try (var connection = new java.net.Socket(InetAddress.getLoopbackAddress(), port)) {
      connection.setSoTimeout((int) Patience.LIMIT.toMillis());
      connection.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      return new String(connection.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}

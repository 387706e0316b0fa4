package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import java.util.List;
import org.junit.jupiter.api.Test;

class RawSocketTest {
  private static final char TEXT = 0x81;
  private static final char BINARY = 0x82;
  private static final char CLOSE = 0x88;

  private final OneNode node = new OneNode();

  public static final class Parrot extends DurableObject {
    private final Cell<String> last = cell("last", "");

    @Override
    protected void onConnect(Connection connection) {
      if (connection.parameters().containsKey("stranger")) {
        throw new Rejected("not you");
      } else if (connection.subprotocols().contains("v2")) {
        acceptSubprotocol("v2");
        sendText(connection.socket(), Json.of(connection).toString());
      }
    }

    @Override
    protected void onText(String socket, String text) {
      switch (text) {
        case "bye" -> closeSocket(socket, 4001, "é".repeat(100));
        case "fail" -> throw new IllegalStateException("secret");
        case "write" -> last.set("written");
        default -> sendBytes(socket, text.getBytes(UTF_8));
      }
    }

    @Override
    protected void onSocketClose(String socket, int code, String reason) {
      last.set(code + " " + reason);
    }

    public String last() {
      return last.get();
    }
  }

  @Test
  void socketOpens_itHearsNothingOfTenures_andItsMessagesAreAnswered() {
    Conversation client = new Conversation(node).send("GET /v1/raw/parrot/x", "", UPGRADE);

    assertThat(client.hear()).startsWith("HTTP/1.1 101").endsWith("\r\n\r\n");
    assertThat(client.say("hi").say("").hear()).isEqualTo(frame(BINARY, "hi") + frame(BINARY, ""));
  }

  @Test
  void onConnect_seesTheRequestWithoutTokens_andChoosesTheSubprotocol() {
    String heard =
        new Conversation(node)
            .send(
                "GET /v1/raw/parrot/x/a/b?after=me&access_token=hidden",
                "",
                UPGRADE,
                "Sec-WebSocket-Protocol: v1, v2, bearer.hidden",
                "X-Team: blue",
                "Cookie: hidden")
            .hear();

    assertThat(heard)
        .contains("sec-websocket-protocol: v2\r\n", "'path':'/a/b'", "'x-team':'blue'")
        .contains("'parameters':{'after':'me'}", "'subprotocols':['v1','v2']", "'isRaw':true")
        .doesNotContain("hidden");
  }

  @Test
  void objectCloses_theClientGetsItsCode_andAsMuchOfTheReasonAsFits() {
    assertThat(open().say("bye").hear())
        .isEqualTo(frame(CLOSE, code(4001) + "\u00c3\u00a9".repeat(61)));
  }

  @Test
  void messageFails_theSocketCloses_andTheOneBehindItDoesNotApply() {
    String heard = open().say("fail").say("write").hear();

    assertThat(heard).contains(code(1011)).doesNotContain("secret");
    assertThat(last()).contains("'1011 ").doesNotContain("written");
  }

  @Test
  void clientCloses_theObjectHearsItsCodeAndReason() {
    send(open(), CLOSE, code(4002) + "done").hear();

    assertThat(last()).endsWith("'4002 done'");
  }

  @Test
  void messageIsNotUtf8_orOfAKindThatTheTypeLacks_theSocketCloses() {
    assertThat(send(open(), TEXT, "\u00ff").hear()).contains(code(1007));
    assertThat(send(open(), BINARY, "x").hear()).contains(code(1003), "no binary messages");
  }

  @Test
  void objectRefusesTheSocket_aCloseFrameSaysWhy() {
    assertThat(new Conversation(node).send("GET /v1/raw/parrot/x?stranger", "", UPGRADE).hear())
        .endsWith(frame(CLOSE, code(4409) + "not you"));
  }

  @Test
  void typeTakesNoRawSockets_theUpgradeGets404() {
    for (String type : List.of("counter", "club")) {
      assertThat(new Conversation(node).send("GET /v1/raw/" + type + "/x", "", UPGRADE).hear())
          .startsWith("HTTP/1.1 404")
          .contains("no onText or onBytes");
    }
  }

  @Test
  void pageOfAnotherOrigin_isRefused() {
    assertThat(
            new Conversation(node)
                .send("GET /v1/raw/parrot/x", "", UPGRADE, "Origin: https://elsewhere.example")
                .hear())
        .startsWith("HTTP/1.1 403");
  }

  private Conversation open() {
    Conversation client = new Conversation(node).send("GET /v1/raw/parrot/x", "", UPGRADE);
    assertThat(client.hear()).startsWith("HTTP/1.1 101");
    return client;
  }

  private String last() {
    return new Conversation(node).send("POST /v1/objects/parrot/x/last", "").hear();
  }

  private static Conversation send(Conversation client, char kind, String payload) {
    client.wire.send(
        ("" + kind + (char) (0x80 | payload.length()) + "\0\0\0\0" + payload).getBytes(ISO_8859_1));
    client.wire.settle();
    return client;
  }

  private static String frame(char kind, String payload) {
    return "" + kind + (char) payload.length() + payload;
  }

  private static String code(int code) {
    return "" + (char) (code >> 8) + (char) (code & 0xff);
  }
}

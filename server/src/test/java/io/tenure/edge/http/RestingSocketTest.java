package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestingSocketTest {
  private static final String FIRST = "{'t':'call','id':1,'method':'add','args':{'by':1}}";
  private static final String SECOND = "{'t':'call','id':2,'method':'add','args':{'by':20}}";

  private final OneNode node = new OneNode();
  private final Wire wire = new Wire();

  @BeforeEach
  void openASocketAndTellItToRest() {
    var routes = new Routes(node, node.lane, wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes, () -> routes);
    wire.channel.freezeTime();
    send(
        """
        GET /v1/objects/counter/c HTTP/1.1\r
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        \r
        """);
    wire.channel.pipeline().get(Socket.class).rest(MILLISECONDS.toNanos(100));
  }

  @AfterEach
  void hangUp() {
    wire.hangUp();
  }

  @Test
  void whatHasArrived_isRefusedAtOnceAndNoMoreIsRead() {
    assertThat(send(frame(FIRST) + frame(SECOND)))
        .containsSubsequence("'error','id':1,", "'overloaded'", "'error','id':2,", "'overloaded'");
    assertThat(wire.channel.config().isAutoRead()).isFalse();
  }

  @Test
  void afterTheRest_callsAreServedAndTheRefusedWereNotApplied() {
    send(frame(FIRST));
    wire.channel.advanceTimeBy(100, MILLISECONDS);
    wire.settle();

    assertThat(wire.channel.config().isAutoRead()).isTrue();
    assertThat(send(frame(SECOND))).contains("'result','id':2,'value':20}");
  }

  @Test
  void itIsStrandedWithACallOut_thatIsAnsweredAndThenItClosesWith1013() {
    send(frame(FIRST));
    wire.channel.advanceTimeBy(100, MILLISECONDS);
    wire.settle();
    wire.send(frame(SECOND).getBytes(ISO_8859_1));
    wire.settle();

    wire.channel.pipeline().get(Socket.class).stranded();

    String code = "" + (char) (1013 >> 8) + (char) (1013 & 0xff);
    assertThat(send("")).containsSubsequence("'result','id':2,", code + "this edge cannot reach");
  }

  /** Returns all that has come back. */
  private String send(String bytes) {
    wire.send(bytes.getBytes(ISO_8859_1));
    node.loop.runFor(1100);
    wire.settle();
    return new String(wire.received(), ISO_8859_1).replace('"', '\'');
  }

  /** A mask of zeros leaves the text as it is. */
  private static String frame(String text) {
    return (char) 0x81
        + Character.toString(0x80 | text.length())
        + "\0\0\0\0"
        + text.replace('\'', '"');
  }
}

package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A socket on an overloaded object, for which its edge keeps only one call open. */
class WaitingSocketTest {
  private final OneNode node = new OneNode();
  private final Wire wire = new Wire();

  @BeforeEach
  void openASocketAndFillItsLimit() {
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    send(
        1100,
        """
        GET /v1/objects/counter/c HTTP/1.1\r
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        \r
        """);
    node.objectPressure = 900;
    assertThat(send(50, add(1, 1))).contains("'result','id':1,");
    node.heldReplies = new ArrayList<>();
    send(10, add(2, 10));
  }

  @AfterEach
  void hangUp() {
    wire.hangUp();
  }

  @Test
  void aPlaceBecomesFree_theWaitingCallsApplyInOrder() {
    String unusual = frame("{'id':4,'t':'call','method':'add','args':{'by':1000}}");
    assertThat(send(10, add(3, 100) + unusual + add(5, 10_000))).doesNotContain("'id':3");

    releaseReplies();

    assertThat(send(100, ""))
        .containsSubsequence(
            "'id':3,'value':111}", "'id':4,'value':1111}", "'id':5,'value':11111}");
  }

  @Test
  void noPlaceBecomesFree_theWaitingCallsAreRefusedAndNotApplied() {
    assertThat(send(500, add(3, 100) + add(4, 1000)))
        .containsSubsequence("'error','id':3,", "'overloaded'", "'error','id':4,", "'overloaded'");

    releaseReplies();

    assertThat(send(50, add(5, 5))).contains("'id':5,'value':16}");
  }

  @Test
  void itGoesOnSendingWhileItWaits_itIsNotReadUntilTheWaitIsOver() {
    send(1, add(3, 1));
    assertThat(wire.channel.config().isAutoRead()).isTrue();

    send(1, add(4, 1));
    assertThat(wire.channel.config().isAutoRead()).isFalse();

    send(500, "");
    assertThat(wire.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void itIsStrandedWithCallsOutAndWaiting_thoseAreAnsweredAndThenItClosesWith1013() {
    send(1, add(3, 1) + add(4, 1));

    wire.channel.pipeline().get(Socket.class).stranded();
    releaseReplies();

    String code = "" + (char) (1013 >> 8) + (char) (1013 & 0xff);
    assertThat(send(100, ""))
        .containsSubsequence(
            "'result','id':2,", "'result','id':4,", code + "this edge cannot reach");
  }

  private void releaseReplies() {
    List<Runnable> held = node.heldReplies;
    node.heldReplies = null;
    held.forEach(node.loop::execute);
  }

  /** Returns all that has come back within so long. */
  private String send(int millis, String bytes) {
    if (!bytes.isEmpty()) {
      wire.send(bytes.getBytes(ISO_8859_1));
    }
    node.loop.runFor(millis);
    wire.settle();
    return new String(wire.received(), ISO_8859_1).replace('"', '\'');
  }

  private static String add(int id, int by) {
    return frame("{'t':'call','id':%d,'method':'add','args':{'by':%d}}".formatted(id, by));
  }

  /** A mask of zeros leaves the text as it is. */
  private static String frame(String text) {
    return (char) 0x81
        + Character.toString(0x80 | text.length())
        + "\0\0\0\0"
        + text.replace('\'', '"');
  }
}

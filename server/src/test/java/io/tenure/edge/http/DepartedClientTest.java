package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client's leaving stops only those of its calls that wait for admission. */
class DepartedClientTest {
  private static final String ADD =
      "POST /v1/objects/counter/c/add HTTP/1.1\r\nContent-Length: 8\r\n\r\n{\"by\":1}";

  private final OneNode node = new OneNode();
  private final RawClient other = new RawClient(node, 1 << 20);
  private final RawClient client = new RawClient(other);

  @Test
  void aClientClosesItsSideAtAnEdgeWithRoom_itsCallIsServed() {
    client.sendOnly(ADD);
    closeClientsSide();

    assertThat(client.hear()).startsWith("HTTP/1.1 200").endsWith("\r\n1");
  }

  @ParameterizedTest
  @CsvSource({"true, 429, 4", "false, 200, 5"})
  void aCallWaitsForAdmission_itIsRefusedOnlyIfItsClientHasClosedItsSide(
      boolean closes, int status, int total) {
    overloadTheObject();
    client.sendOnly(ADD);
    if (closes) {
      closeClientsSide();
    }

    endOverload();

    assertThat(client.hear()).startsWith("HTTP/1.1 " + status);
    assertThat(other.send(ADD)).endsWith("\r\n" + total);
  }

  @ParameterizedTest
  @CsvSource({"true, 5", "false, 7"})
  void framesWaitBehindASocketsFirstCall_theyRunOnlyIfItIsStillOpen(boolean closes, int total) {
    client.openSocket("/v1/objects/counter/c", "");
    overloadTheObject();
    client.sendOnly(add(1) + add(2) + add(3));
    if (closes) {
      client.channel.close();
    }

    endOverload();

    client.hear();
    assertThat(other.send(ADD)).endsWith("\r\n" + total);
  }

  /** Three calls apply, and the last keeps the object's only place. */
  private void overloadTheObject() {
    other.send(ADD);
    node.objectPressure = 900;
    other.sendOnly(ADD);
    node.loop.runFor(50);
    other.wire.settle();
    node.heldReplies = new ArrayList<>();
    other.sendOnly(ADD);
    node.loop.runFor(10);
  }

  private void endOverload() {
    assertThat(new String(client.wire.received(), ISO_8859_1)).doesNotContain("overloaded");
    List<Runnable> held = node.heldReplies;
    node.heldReplies = null;
    node.objectPressure = 0;
    held.forEach(node.loop::execute);
  }

  private void closeClientsSide() {
    client.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
  }

  private static String add(int id) {
    return RawClient.frame(
        0x81, "{\"t\":\"call\",\"id\":" + id + ",\"method\":\"add\",\"args\":{\"by\":1}}");
  }
}

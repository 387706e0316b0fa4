package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A request that gets no answer makes a proxy give up its edge, or send it again. */
class EveryRequestEndsTest {
  private final TillNode till = new TillNode();
  private final RawClient client = new RawClient(till.node, 1 << 20);

  @Test
  void requestHasTheHeadersOfAnOldWebSocket_noBodyIsAwaited() {
    String headers = "Host: localhost\r\nSec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\n";

    assertThat(client.send("GET /healthz HTTP/1.1\r\n" + headers + "\r\n"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void chunksAreCompressed_theRequestIsRefused() {
    String headers = "Host: localhost\r\nTransfer-Encoding: gzip, chunked\r\n";

    assertThat(
            client.send(
                "POST /v1/http/till/x/tip HTTP/1.1\r\n" + headers + "\r\n1\r\nx\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void edgeStopsWhileCallsAreOpen_eachIsAnswered_andThenTheSocketIsClosed() {
    client.openSocket(TillNode.OBJECT, "");
    till.node.heldReplies = new ArrayList<>();
    client.send(
        RawClient.frame(
            0x81, "{\"t\":\"call\",\"id\":1,\"method\":\"add\",\"args\":{\"amount\":1}}"));
    client.channel.pipeline().fireUserEventTriggered(new ConnectionDrainer.Bell());

    till.node.lane.giveUpCalls();

    assertThat(client.hear())
        .containsSubsequence("\"applied\":\"unknown\"", RawClient.bytes(1012 >> 8, 1012));
    assertThat(till.post(TillNode.OBJECT + "/add", "{\"amount\":1}")).startsWith("HTTP/1.1 503");
  }
}

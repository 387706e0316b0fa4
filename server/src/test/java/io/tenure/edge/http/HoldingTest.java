package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.Holding;
import io.tenure.fuzz.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldingTest {
  private static final String UPGRADE =
      """
      GET /v1/objects/chat/x HTTP/1.1\r
      Host: edge\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void webSocketIsShed_itIsToldToTryAgainLaterWhetherOrNotItIsBeingRead(boolean isBeingRead) {
    var node = new OneNode();
    var wire = new Wire();
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    wire.send(UPGRADE.getBytes(US_ASCII));
    node.loop.runFor(1000);
    wire.settle();
    wire.channel.config().setAutoRead(isBeingRead);

    wire.channel.pipeline().get(Holding.class).shed();
    wire.settle();

    String reason = "Try Again Later";
    byte[] close = {(byte) 0x88, (byte) (2 + reason.length()), 1013 >> 8, (byte) 1013};
    assertThat(wire.received()).containsSequence(close).endsWith(reason.getBytes(US_ASCII));
    assertThat(wire.channel.isOpen()).isFalse();
  }

  @Test
  void requestsAreSentAheadAndEveryReadEndsInABody_noMoreIsReadUntilTheyAreServed() {
    var node = new OneNode();
    var wire = new Wire();
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    var reads = new ReadCounter();
    wire.channel.pipeline().addFirst(reads);
    String begun = "POST /v1/objects/counter/c/add HTTP/1.1\r\nContent-Length: 8\r\n\r\n{\"by\"";

    wire.send((begun + ":1}" + begun + ":1}" + begun).getBytes(US_ASCII));

    assertThat(reads.count).isZero();
    node.loop.runFor(2000);
    assertThat(reads.count).isPositive();
  }

  private static final class ReadCounter extends ChannelOutboundHandlerAdapter {
    int count;

    @Override
    public void read(ChannelHandlerContext context) {
      count++;
    }
  }
}

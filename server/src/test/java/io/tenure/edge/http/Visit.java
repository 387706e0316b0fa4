package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Logged;
import io.tenure.fuzz.Piece;
import io.tenure.fuzz.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * One client's bytes through the real pipeline into a whole node, and a check of what came back.
 */
final class Visit {
  /** Time for some round trips through the directory, the host and the shard. */
  private static final int STEP_MILLIS = 30;

  private static final int LONGEST_WAIT_MILLIS = 1100;

  private final OneNode node = new OneNode();
  private final Wire wire = new Wire();
  private final List<HttpMethod> requestsBegun = new ArrayList<>();
  private int requestsEnded;
  private boolean stayedOpen;

  private Visit() {
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    ChannelPipeline pipeline = wire.channel.pipeline();
    pipeline.addAfter(pipeline.context(RequestDecoder.class).name(), null, new RequestCounter());
  }

  /** Returns what came back, or null if the server closed the connection. */
  static Downstream pay(List<Piece> pieces) {
    var visit = new Visit();
    assertThat(Logged.complaintsDuring(() -> visit.send(pieces))).isEmpty();
    Downstream downstream = visit.downstream();
    return visit.stayedOpen ? downstream : null;
  }

  private void send(List<Piece> pieces) {
    for (Piece piece : pieces) {
      if (!wire.channel.config().isAutoRead()) {
        waitUntilQuiet();
        assertThat(wire.channel.config().isAutoRead() || !wire.channel.isOpen()).isTrue();
      }
      wire.send(piece.bytes());
      if (piece.thenWait()) {
        waitUntilQuiet();
      }
    }
    stayedOpen = wire.channel.isOpen();
    assertThat(isOwedResponse()).as("a request is still unanswered").isFalse();
    wire.hangUp();
    waitUntilQuiet();
  }

  private void waitUntilQuiet() {
    int heardBytes;
    do {
      heardBytes = wire.received().length;
      pass(STEP_MILLIS);
      if (wire.received().length == heardBytes && isOwedResponse()) {
        pass(LONGEST_WAIT_MILLIS);
      }
    } while (wire.received().length > heardBytes);
  }

  private void pass(int millis) {
    node.loop.runFor(millis);
    wire.settle();
  }

  private boolean isOwedResponse() {
    Downstream sent = downstream();
    return wire.channel.isOpen() && !sent.wasUpgraded() && sent.responses() < requestsEnded;
  }

  private Downstream downstream() {
    return new Downstream(wire.received(), requestsBegun);
  }

  private final class RequestCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        requestsBegun.add(request.method());
      }
      if (message instanceof LastHttpContent) {
        requestsEnded++;
      }
      context.fireChannelRead(message);
    }
  }
}

package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.tenure.edge.metering.Holding;

/** Gathers a message's fragments, and counts them in the connection's {@link Holding}. */
final class FrameAggregator extends WebSocketFrameAggregator {
  private final Holding holding;
  private boolean inMessage;

  FrameAggregator(int maxBytes, Holding holding) {
    super(maxBytes);
    this.holding = holding;
  }

  boolean isBetweenMessages() {
    return !inMessage;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof WebSocketFrame frame) {
      // A ping may come between two fragments, and ends nothing.
      inMessage =
          !frame.isFinalFragment() || (inMessage && !(frame instanceof ContinuationWebSocketFrame));
      if (!inMessage) {
        holding.taken();
      } else if (!frame.isFinalFragment()) {
        ByteBuf part = frame.content();
        holding.gatherFragment(
            part.readableBytes() + part.maxFastWritableBytes() + Holding.PART_OVERHEAD_BYTES);
      }
    }
    super.channelRead(context, message);
  }
}

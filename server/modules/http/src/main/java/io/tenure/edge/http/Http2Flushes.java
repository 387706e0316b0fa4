package io.tenure.edge.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.tenure.edge.metering.Holdings;

/**
 * Lets the answers that one pass has for a connection's streams leave in one write. Netty would
 * make a system call for each stream.
 *
 * <p>An answer that waits counts toward the edge's memory. So none waits while that is nearly full,
 * when a stream could be shed for it.
 */
final class Http2Flushes extends ChannelOutboundHandlerAdapter {
  private static final int MOST_GATHERED = 32;

  private final Holdings holdings;
  private int gathered;

  /** An embedded channel runs tasks in the middle of a frame. A flush follows that write anyway. */
  private boolean isWriting;

  Http2Flushes(Holdings holdings) {
    this.holdings = holdings;
  }

  @Override
  public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
    isWriting = true;
    context.write(frame, promise);
    isWriting = false;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (gathered == MOST_GATHERED || !holdings.hasRoomFor(MOST_GATHERED * Holdings.COPIED_BYTES)) {
      gathered = 0;
      context.flush();
    } else if (gathered++ == 0) {
      context.executor().execute(() -> flushGathered(context));
    }
  }

  private void flushGathered(ChannelHandlerContext context) {
    boolean isDue = gathered > 0 && !isWriting;
    gathered = 0;
    if (isDue) {
      context.flush();
    }
  }
}

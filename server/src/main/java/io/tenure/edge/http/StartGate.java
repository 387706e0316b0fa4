package io.tenure.edge.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaders;

/**
 * Holds back what is written to a new socket until its client has sent something, if the client
 * asked for that.
 *
 * <p>The JDK's WebSocket client sometimes drops 16 or 32 KiB from a stream that follows the answer
 * to its upgrade at once, as a backlog of events does. What is left may still parse, and then gives
 * one event the data of another. A client that has sent a frame is past that moment.
 */
final class StartGate extends ChannelDuplexHandler {
  static boolean isWantedBy(HttpHeaders upgrade) {
    return upgrade.contains("Tenure-Start", "after-first-frame", /* ignoreCase= */ true);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    // The writes stay in the channel's buffer, where they count like those of a slow reader.
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    context.pipeline().remove(this);
    context.flush();
    context.fireChannelRead(bytes);
  }
}

package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Future;

/**
 * Closes a connection that has had its last response, once its client has stopped sending. Many
 * clients read nothing until their upload is done, and a reset would cost them that response.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final int SILENT_SECONDS = 5;
  private static final int LONGEST_SECONDS = 60;

  private Future<?> timer;
  private int seconds;
  private int silentSeconds;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timer = context.executor().scheduleWithFixedDelay(() -> secondPassed(context), 1, 1, SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timer.cancel(false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    silentSeconds = 0;
    context.fireChannelRead(bytes);
  }

  private void secondPassed(ChannelHandlerContext context) {
    if (++seconds >= LONGEST_SECONDS || ++silentSeconds >= SILENT_SECONDS) {
      context.channel().close();
    }
  }
}

package io.tenure.bench.flood;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.tenure.bench.check.WrongAnswer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;

/** One client's connection to an edge. If it is lost, it connects again. */
abstract sealed class Line permits HttpLine, SocketLine {
  private static final int RECONNECT_MILLIS = 100;

  final Crowd crowd;
  final Pool pool;
  Channel channel;
  private boolean ready;

  Line(Crowd crowd, Pool pool) {
    this.crowd = crowd;
    this.pool = pool;
  }

  abstract Channel connect(Receiver receiver);

  abstract void send(Write write);

  abstract void receive(Object message);

  /** Forgets the writes that have no answer yet, and returns them. */
  abstract List<Write> takeUnanswered();

  final void open() {
    channel = connect(new Receiver());
    channel.closeFuture().addListener(_ -> closed());
  }

  final boolean isReady() {
    return ready;
  }

  final void becomeReady(int window) {
    ready = true;
    for (int slot = 0; slot < window; slot++) {
      pool.free(this);
    }
  }

  final ByteBuf ascii(String text) {
    return ByteBufUtil.writeAscii(channel.alloc(), text);
  }

  private void closed() {
    if (crowd.loop.isShuttingDown()) {
      return;
    }
    ready = false;
    pool.remove(this);
    takeUnanswered().forEach(crowd::lost);
    crowd.loop.schedule(this::open, RECONNECT_MILLIS, TimeUnit.MILLISECONDS);
  }

  final class Receiver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      try {
        receive(message);
      } catch (WrongAnswer | JacksonException e) {
        crowd.wrong.add(e.getMessage());
        context.close();
      } finally {
        ReferenceCountUtil.release(message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

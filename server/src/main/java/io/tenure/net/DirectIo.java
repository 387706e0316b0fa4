package io.tenure.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;

/**
 * One loop's epoll, with a {@link DirectSocket} in front of each connection. It owns the buffers
 * that all of those share. Each is used only within one read or one write, so they stay in the
 * processor's cache.
 */
final class DirectIo implements IoHandler {
  /** More than any cipher adds to a record. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  final ByteBuffer received = ByteBuffer.allocateDirect(DirectSocket.MOST_READ_BYTES);
  final ByteBuffer decrypted = ByteBuffer.allocateDirect(DirectSocket.MOST_READ_BYTES);
  final ByteBuf input = Unpooled.wrappedBuffer(new byte[DirectSocket.MOST_READ_BYTES]);
  final ByteBuffer output = ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES);
  final ByteBuffer encrypted =
      ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES + RECORD_OVERHEAD_BYTES);

  private final IoHandler epoll;

  DirectIo(IoHandler epoll) {
    this.epoll = epoll;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    // A channel registers its Unsafe, whose only public way back to the channel is its promise.
    return epoll.register(
        handle instanceof Channel.Unsafe unsafe
                && unsafe.voidPromise().channel() instanceof EpollSocketChannel channel
            ? DirectSocket.attach(channel, this)
            : handle);
  }

  @Override
  public int run(IoHandlerContext loop) {
    return epoll.run(loop);
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return epoll.isCompatible(type);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }
}

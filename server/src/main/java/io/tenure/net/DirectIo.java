package io.tenure.net;

import io.netty.channel.IoEvent;
import java.util.ArrayDeque;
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

  /** What so many connections need stays in the processor's first cache. */
  private static final int SOCKETS_PER_STAGE = 32;

  final ByteBuffer received = ByteBuffer.allocateDirect(DirectSocket.MOST_READ_BYTES);
  final ByteBuffer decrypted = ByteBuffer.allocateDirect(DirectSocket.MOST_READ_BYTES);
  final ByteBuf input = Unpooled.wrappedBuffer(new byte[DirectSocket.MOST_READ_BYTES]);
  final ByteBuffer output = ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES);
  final ByteBuffer encrypted =
      ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES + RECORD_OVERHEAD_BYTES);

  private record Readable(DirectSocket socket, IoRegistration registration, IoEvent event) {}

  private final IoHandler epoll;
  private final ArrayDeque<Readable> readable = new ArrayDeque<>(SOCKETS_PER_STAGE);

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int seen;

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
    int events = epoll.run(loop);
    readAll();
    return events;
  }

  void readInThisPass(DirectSocket socket, IoRegistration registration, IoEvent event) {
    readable.add(new Readable(socket, registration, event));
    if (readable.size() == SOCKETS_PER_STAGE) {
      readAll();
    }
  }

  /**
   * A connection's objects have left the cache since its last message. The processor can wait for
   * those of many connections at once, but only if no system call comes between them.
   */
  private void readAll() {
    int sum = 0;
    for (Readable each : readable) {
      sum += each.socket.touch();
    }
    seen = sum;
    for (Readable next = readable.poll(); next != null; next = readable.poll()) {
      // Serving one connection may close another.
      if (next.registration.isValid()) {
        next.socket.readable(next.registration, next.event);
      }
    }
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

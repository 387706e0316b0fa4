package io.tenure.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Buffer;
import java.nio.ByteBuffer;

/**
 * One loop's epoll, with a {@link DirectSocket} in front of each connection. It owns the buffers
 * that all of those share. Each is used only within one poll or one write, so they stay in the
 * processor's cache.
 *
 * <p>It reads a batch of sockets before it serves any. The kernel and the parsers then each run
 * many times in a row, and do not push one another out of that cache.
 */
final class DirectIo implements IoHandler {
  /** More than any cipher adds to a record. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  private static final int BATCH_SOCKETS = 64;
  private static final int BATCH_BYTES = 4 * DirectSocket.MOST_READ_BYTES;

  final ByteBuffer decrypted = ByteBuffer.allocateDirect(DirectSocket.MOST_READ_BYTES);
  final ByteBuf input = Unpooled.wrappedBuffer(new byte[DirectSocket.MOST_READ_BYTES]);
  final ByteBuffer output = ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES);
  final ByteBuffer encrypted =
      ByteBuffer.allocateDirect(DirectSocket.MOST_WRITTEN_BYTES + RECORD_OVERHEAD_BYTES);

  private final IoHandler epoll;
  private final ByteBuffer received = ByteBuffer.allocateDirect(BATCH_BYTES);
  private final long receivedAddress = Buffer.memoryAddress(received);

  // The sockets of the present batch, and where each one's bytes end.
  private final DirectSocket[] ready = new DirectSocket[BATCH_SOCKETS];
  private final IoRegistration[] registrations = new IoRegistration[BATCH_SOCKETS];
  private final int[] ends = new int[BATCH_SOCKETS];
  private int readyCount;

  /** It is the same for all of them, and says only that there is input. */
  private IoEvent readable;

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
    if (readyCount > 0) {
      long begunNanos = System.nanoTime();
      readBatch();
      loop.reportActiveIoTime(System.nanoTime() - begunNanos);
    }
    return events;
  }

  void readSoon(DirectSocket socket, IoRegistration registration, IoEvent event) {
    readable = event;
    ready[readyCount] = socket;
    registrations[readyCount] = registration;
    if (++readyCount == BATCH_SOCKETS) {
      readBatch();
    }
  }

  private void readBatch() {
    int count = readyCount;
    readyCount = 0;
    for (int first = 0; first < count; ) {
      int next = first;
      for (int end = 0; next < count && end <= BATCH_BYTES - DirectSocket.MOST_READ_BYTES; next++) {
        end += ready[next].receive(receivedAddress + end, registrations[next], readable);
        ends[next] = end;
      }
      for (int start = 0; first < next; start = ends[first++]) {
        if (ends[first] > start) {
          ready[first].serve(received.limit(ends[first]).position(start));
        }
        ready[first] = null;
        registrations[first] = null;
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

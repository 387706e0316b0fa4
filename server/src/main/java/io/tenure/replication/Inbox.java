package io.tenure.replication;

import com.google.protobuf.Message;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Takes messages from a network thread to a loop, and drops them while too much is waiting. */
final class Inbox {
  private static final long MOST_BYTES = 64 << 20;
  private static final int OVERHEAD_BYTES = 512;

  private final Executor loop;
  private final AtomicLong waitingBytes = new AtomicLong();

  Inbox(Executor loop) {
    this.loop = loop;
  }

  void offer(Message message, Runnable delivery) {
    if (waitingBytes.get() > MOST_BYTES) {
      return;
    }
    long bytes = (long) message.getSerializedSize() + OVERHEAD_BYTES;
    waitingBytes.addAndGet(bytes);
    loop.execute(
        () -> {
          waitingBytes.addAndGet(-bytes);
          delivery.run();
        });
  }
}

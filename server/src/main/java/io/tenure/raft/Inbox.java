package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.loop.Drain;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes messages from a network thread to a loop, many to a task, and drops them while too much is
 * waiting.
 */
final class Inbox {
  private static final long MOST_BYTES = 64 << 20;
  private static final int OVERHEAD_BYTES = 512;
  private static final int LETTERS_PER_TASK = 128;

  private record Letter(Runnable delivery, long bytes) {}

  private final Drain drain;
  private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();

  Inbox(Executor loop) {
    this.drain = new Drain(loop, this::deliverSome);
  }

  void offer(Message message, Runnable delivery) {
    if (waitingBytes.get() > MOST_BYTES) {
      return;
    }
    long bytes = (long) message.getSerializedSize() + OVERHEAD_BYTES;
    waitingBytes.addAndGet(bytes);
    letters.add(new Letter(delivery, bytes));
    drain.schedule();
  }

  private boolean deliverSome() {
    for (int i = 0; i < LETTERS_PER_TASK && !letters.isEmpty(); i++) {
      Letter letter = letters.remove();
      waitingBytes.addAndGet(-letter.bytes());
      letter.delivery().run();
    }
    return !letters.isEmpty();
  }
}

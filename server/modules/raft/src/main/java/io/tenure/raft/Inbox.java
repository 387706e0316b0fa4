package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import io.tenure.loop.Drain;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Takes messages from a network thread to a loop, many to a task, and drops them while too much is
 * waiting, here or in all of the node's inboxes together.
 */
final class Inbox implements AutoCloseable {
  /** Heartbeats and renewals fit into this, however full the other inboxes are. */
  private static final long RESERVED_BYTES = 256 << 10;

  private static final long MOST_BYTES = 64 << 20;
  private static final int LETTERS_PER_TASK = 16;

  private record Letter(Runnable delivery, long bytes, long arrivedNanos) {}

  private final Drain drain;
  private final BooleanSupplier mustPause;
  private final Limiter limiter;
  private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  /** What all of a node's inboxes may hold. */
  static ByteBudget newBudget(long heapBytes) {
    return new ByteBudget(RESERVED_BYTES, MOST_BYTES, heapBytes / 8);
  }

  Inbox(Executor loop, ByteBudget budget) {
    this(loop, budget, () -> false);
  }

  /**
   * @param mustPause says that the loop has work that must come before the next message
   */
  Inbox(Executor loop, ByteBudget budget, BooleanSupplier mustPause) {
    this.mustPause = mustPause;
    this.drain = new Drain(loop, this::deliverSome);
    this.limiter = budget.newLimiter();
  }

  /** An empty inbox takes any message, so groups that are stuck cannot stop those that keep up. */
  void offer(Message message, Runnable delivery) {
    long bytes = message.getSerializedSize();
    if (!letters.isEmpty() && !limiter.hasRoomFor(bytes)) {
      return;
    }
    limiter.acquire(bytes);
    letters.add(new Letter(delivery, bytes, System.nanoTime()));
    if (isClosed) {
      close();
    } else {
      drain.schedule();
    }
  }

  /** Of the oldest message that is waiting. Any thread may ask. */
  long waitNanos() {
    Letter oldest = letters.peek();
    return oldest == null ? 0 : System.nanoTime() - oldest.arrivedNanos;
  }

  /** Gives back the room of the messages that will never be delivered. */
  @Override
  public void close() {
    isClosed = true;
    for (Letter letter; (letter = letters.poll()) != null; ) {
      limiter.release(letter.bytes());
    }
  }

  private boolean deliverSome() {
    Letter letter;
    for (int i = 0;
        i < LETTERS_PER_TASK && !mustPause.getAsBoolean() && (letter = letters.poll()) != null;
        i++) {
      limiter.release(letter.bytes());
      letter.delivery().run();
    }
    return !letters.isEmpty();
  }
}

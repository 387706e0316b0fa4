package io.tenure.flow;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Works through one of a loop's queues in slices of time, between which the loop polls its sockets.
 *
 * <p>A slice takes as long as the loop has just spent on all else, so each side gets half. Beyond
 * 20 ms it takes only a quarter as long, because the tasks that it leaves behind wait for its end.
 * It has no fixed upper limit. With one, the queue's share would shrink toward nothing on a loop
 * that is short of a core, where one pass over the sockets can take seconds.
 */
public final class SlicedWork {
  private static final long SHORTEST_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_EQUAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int LEAST_SHARE_DIVISOR = 4;

  private final LongSupplier clock;
  private final Executor afterPoll;
  private final BooleanSupplier isDone;
  private final Runnable turn;
  private final int mostTurns;
  private boolean isScheduled;

  /**
   * @param afterPoll runs a task once the loop has polled, and has run those that were waiting
   * @param turn does one piece of the work
   * @param mostTurns ends a slice even if the clock has not moved
   */
  public SlicedWork(
      LongSupplier clock,
      Executor afterPoll,
      BooleanSupplier isDone,
      Runnable turn,
      int mostTurns) {
    this.clock = clock;
    this.afterPoll = afterPoll;
    this.isDone = isDone;
    this.turn = turn;
    this.mostTurns = mostTurns;
  }

  /** Whether a slice is due or running. */
  public boolean isScheduled() {
    return isScheduled;
  }

  /** Slices then follow each other until the work is done. */
  public void schedule() {
    if (!isScheduled) {
      isScheduled = true;
      long scheduledNanos = clock.getAsLong();
      afterPoll.execute(() -> runSlice(scheduledNanos));
    }
  }

  /** How long a slice may take, when the loop has spent so long on all else. */
  public static long sliceAfter(long otherNanos) {
    return Math.max(Math.min(otherNanos, LONGEST_EQUAL_NANOS), otherNanos / LEAST_SHARE_DIVISOR);
  }

  private void runSlice(long scheduledNanos) {
    long nowNanos = clock.getAsLong();
    long sliceNanos = Math.max(SHORTEST_NANOS, sliceAfter(nowNanos - scheduledNanos));
    try {
      for (int turns = 0;
          turns < mostTurns && !isDone.getAsBoolean() && clock.getAsLong() - nowNanos < sliceNanos;
          turns++) {
        turn.run();
      }
    } finally {
      isScheduled = false;
      if (!isDone.getAsBoolean()) {
        schedule();
      }
    }
  }
}

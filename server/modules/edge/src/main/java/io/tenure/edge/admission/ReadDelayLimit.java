package io.tenure.edge.admission;

import java.time.Duration;

/**
 * How long a lane may leave requests unread, for the sake of reading several at once: so little,
 * beside what calls take, that clients who wait for each answer lose only a few percent.
 *
 * <p>A write to this node's own host loses nothing at all, since it waits for that host's next
 * batch anyway, and both keep the beat of one clock. Any other call loses the whole pause, so one
 * such call in a thousand keeps pauses short.
 */
public final class ReadDelayLimit {
  static final long SHORT_NANOS = 1 << 20;
  static final int CALLS_REMEMBERED = 1000;

  private static final int PAUSES_PER_WAIT = 8;
  private static final int CALLS_IN_USUAL_WAIT = 64;
  private static final long LONG_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  /** A running mean, in which a few very slow calls count for little. */
  private long usualWaitNanos;

  private long ownWritesInARow;

  public void answered(long waitNanos, boolean byOwnHost) {
    usualWaitNanos += (Math.min(waitNanos, LONG_WAIT_NANOS) - usualWaitNanos) / CALLS_IN_USUAL_WAIT;
    // The edge does not know which methods write, but a read is much quicker.
    boolean awaitedBatch = waitNanos > usualWaitNanos / 2;
    ownWritesInARow = byOwnHost && awaitedBatch ? ownWritesInARow + 1 : 0;
  }

  public long nanos() {
    long nanos = usualWaitNanos / PAUSES_PER_WAIT;
    return ownWritesInARow >= CALLS_REMEMBERED ? nanos : Math.min(nanos, SHORT_NANOS);
  }
}

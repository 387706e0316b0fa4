package io.tenure.edge;

import java.time.Duration;

/**
 * One connection, as admission sees it. Under overload, light clients are served before heavy ones.
 * A client is light if it has lately been idle for longer than it was busy, which no client that
 * retries at once, or that has many calls out at a time, can achieve. It belongs to its lane's
 * loop.
 */
public final class Client {
  /** A refusal counts as this much busy time, since that is how long the client is told to wait. */
  private static final long RETRY_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long HEAVY_NANOS = 2 * RETRY_AFTER_NANOS;
  private static final long MOST_NANOS = 2 * HEAVY_NANOS;

  /** The time that its calls have taken, added up, less the time for which it had none. */
  private long busyNanos;

  private long countedNanos;

  /** Counts the time for which a call was waiting or open, once that is over. */
  public void wasBusySince(long startedNanos, long nowNanos) {
    busyNanos = Math.min(MOST_NANOS, busyNanosAt(startedNanos) + nowNanos - startedNanos);
    countedNanos = nowNanos;
  }

  public void wasRefusedAfterWaitingSince(long startedNanos, long nowNanos) {
    wasBusySince(startedNanos, nowNanos);
    busyNanos += RETRY_AFTER_NANOS;
  }

  public boolean isLight(long nowNanos) {
    return busyNanosAt(nowNanos) < HEAVY_NANOS;
  }

  private long busyNanosAt(long nanos) {
    return busyNanos == 0 ? 0 : Math.max(0, busyNanos - Math.max(0, nanos - countedNanos));
  }
}

package io.tenure.edge;

import java.time.Duration;

/**
 * One connection, as admission sees it. Under overload, light clients get more places than heavy
 * ones. A client is light if it has lately been idle for longer than it was busy, which no client
 * that retries at once, or that has many calls out at a time, can achieve. A wait for admission
 * counts as idle, or the victim of a flood would pass for part of it. It belongs to its lane's
 * loop.
 */
public final class Client {
  /** A refusal counts as this much busy time, since that is how long the client is told to wait. */
  private static final long RETRY_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long HEAVY_NANOS = 2 * RETRY_AFTER_NANOS;
  private static final long MOST_NANOS = 2 * HEAVY_NANOS;

  private static final int MOST_REFUSALS = 3;

  /** The time that its calls have taken, added up, less the time for which it had none. */
  private long busyNanos;

  private long countedNanos;
  private int refusalsInARow;

  /** Counts the time for which a call was open, once that is over. */
  public void wasBusySince(long startedNanos, long nowNanos) {
    busyNanos = Math.min(MOST_NANOS, busyNanosAt(startedNanos) + nowNanos - startedNanos);
    countedNanos = nowNanos;
    refusalsInARow = 0;
  }

  public void wasRefused(long nowNanos) {
    busyNanos = Math.min(MOST_NANOS, busyNanosAt(nowNanos) + RETRY_AFTER_NANOS);
    countedNanos = nowNanos;
    refusalsInARow = Math.min(MOST_REFUSALS, refusalsInARow + 1);
  }

  /** It counts only up to a few. */
  public int refusalsInARow() {
    return refusalsInARow;
  }

  public boolean isLight(long nowNanos) {
    return busyNanosAt(nowNanos) < HEAVY_NANOS;
  }

  private long busyNanosAt(long nanos) {
    return busyNanos == 0 ? 0 : Math.max(0, busyNanos - Math.max(0, nanos - countedNanos));
  }
}

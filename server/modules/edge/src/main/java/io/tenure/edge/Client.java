package io.tenure.edge;

import java.time.Duration;

/**
 * One connection, as admission sees it. Under overload, light clients get more places than heavy
 * ones. A client is light if it has lately been idle for longer than it was busy, which no client
 * that has many calls out at a time can achieve. A wait for admission counts as idle, or the victim
 * of a flood would pass for part of it. A flood can keep each of its connections idle by using
 * many, so one that mostly calls again straight after a refusal is heavy too. It belongs to its
 * lane's loop.
 */
public final class Client {
  /** A refusal counts as this much busy time, since that is how long the client is told to wait. */
  private static final long RETRY_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long HEAVY_NANOS = 2 * RETRY_AFTER_NANOS;
  private static final long MOST_NANOS = 2 * HEAVY_NANOS;

  private static final int MOST_REFUSALS = 3;

  /** A call that comes so soon after a refusal has not heeded its Retry-After. */
  private static final long HASTY_NANOS = RETRY_AFTER_NANOS / 2;

  private static final int MOST_HASTE = 3;

  /** This outlasts a connection's rest in a large pool. */
  private static final long HASTE_LASTS_NANOS = Duration.ofMinutes(1).toNanos();

  /** The time that its calls have taken, added up, less the time for which it had none. */
  private long busyNanos;

  private long countedNanos;
  private int refusalsInARow;

  /** How many more of its refusals it has answered hastily than not, up to a few. */
  private int haste;

  private long hastyNanos;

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

  /** A call of its own has found no room. */
  public void beginsToWait(long nowNanos) {
    if (refusalsInARow > 0 && nowNanos - countedNanos < HASTY_NANOS) {
      haste = Math.min(MOST_HASTE, hasteAt(nowNanos) + 1);
      hastyNanos = nowNanos;
    } else if (refusalsInARow > 0) {
      haste = Math.max(0, haste - 1);
    }
  }

  /** It counts only up to a few. */
  public int refusalsInARow() {
    return refusalsInARow;
  }

  public boolean isLight(long nowNanos) {
    return hasteAt(nowNanos) == 0 && busyNanosAt(nowNanos) < HEAVY_NANOS;
  }

  private int hasteAt(long nanos) {
    return nanos - hastyNanos < HASTE_LASTS_NANOS ? haste : 0;
  }

  private long busyNanosAt(long nanos) {
    return busyNanos == 0 ? 0 : Math.max(0, busyNanos - Math.max(0, nanos - countedNanos));
  }
}

package io.tenure.edge;

import java.time.Duration;

/**
 * One connection, as admission sees it. Under overload, light clients are served before heavy ones.
 * A client is light if it has lately had a call outstanding for less than half of the time, which
 * no client that retries at once, or that sends many calls at a time, can achieve. It belongs to
 * its lane's loop.
 */
public final class Client {
  private static final long HEAVY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The time that its calls have taken, added up, less the time for which it had none. */
  private long busyNanos;

  private long countedNanos;

  /** Counts the time for which a call was waiting or open, once that is over. */
  public void wasBusySince(long startedNanos, long nowNanos) {
    busyNanos = Math.min(2 * HEAVY_NANOS, busyNanosAt(startedNanos) + nowNanos - startedNanos);
    countedNanos = nowNanos;
  }

  public boolean isLight(long nowNanos) {
    return busyNanosAt(nowNanos) < HEAVY_NANOS;
  }

  private long busyNanosAt(long nanos) {
    return busyNanos == 0 ? 0 : Math.max(0, busyNanos - Math.max(0, nanos - countedNanos));
  }
}

package io.tenure.loop;

/**
 * Evenly spaced moments of the monotonic clock, for work that may wait for company. The period is a
 * power of two and counts from the clock's zero, so a slow beat falls on every faster one, and
 * loops that know nothing of each other wake their machine once between them.
 */
public final class Beat {
  /** Nothing waits: every moment is on it. */
  public static final Beat NONE = new Beat(1);

  /** The kernel's timers are late by about half of this. */
  private static final long SHORTEST_PERIOD_NANOS = 1 << 17;

  private final long periodNanos;

  private Beat(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  /** The slowest beat with at most this period, or {@link #NONE} if no timer could keep it. */
  public static Beat atMost(long periodNanos) {
    return periodNanos < SHORTEST_PERIOD_NANOS ? NONE : new Beat(Long.highestOneBit(periodNanos));
  }

  public boolean isNone() {
    return periodNanos == NONE.periodNanos;
  }

  public long periodNanos() {
    return periodNanos;
  }

  public long firstAfter(long nanos) {
    return (nanos & -periodNanos) + periodNanos;
  }

  public long firstAtOrAfter(long nanos) {
    return firstAfter(nanos - 1);
  }
}

package io.tenure.loop;

/**
 * Moves periodic work onto the multiples of its period on the system's monotonic clock. Timers that
 * know nothing of each other then fire together: they share a wake-up, their messages share a
 * packet, and all but the first find their code in the caches. That is most of an idle node's cost.
 *
 * <p>A timer gets there in small steps, and by firing early rather than late, because some time
 * limits are counted in ticks.
 */
public final class TimerCoalescing {
  private static final int STEPS_PER_PERIOD = 10;

  /** A delay that was worked out in whole milliseconds may just miss the moment that it meant. */
  private static final long TOLERANCE_NANOS = 1_000_000;

  private TimerCoalescing() {}

  /** The delay to use instead: at most a tenth shorter, or a millisecond longer. */
  public static long delayNanos(long nowNanos, long wantedNanos, long periodNanos) {
    if (periodNanos < STEPS_PER_PERIOD * TOLERANCE_NANOS) {
      return wantedNanos;
    }
    long pastMultipleNanos =
        Math.floorMod(nowNanos + wantedNanos + TOLERANCE_NANOS, periodNanos) - TOLERANCE_NANOS;
    return wantedNanos - Math.min(pastMultipleNanos, wantedNanos / STEPS_PER_PERIOD);
  }
}

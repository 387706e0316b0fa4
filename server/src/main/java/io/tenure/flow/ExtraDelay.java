package io.tenure.flow;

import java.time.Duration;

/** How much of a round trip is queueing: the latest, less the least that was seen not long ago. */
public final class ExtraDelay {
  /** Long enough to outlast a flood, whose queue would otherwise come to pass for distance. */
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private long windowStartNanos;
  private long leastNanos = Long.MAX_VALUE;
  private long earlierLeastNanos = Long.MAX_VALUE;
  private long latestNanos;

  public void add(long roundTripNanos, long nowNanos) {
    if (leastNanos == Long.MAX_VALUE || nowNanos - windowStartNanos > WINDOW_NANOS) {
      earlierLeastNanos = leastNanos;
      leastNanos = roundTripNanos;
      windowStartNanos = nowNanos;
    }
    leastNanos = Math.min(leastNanos, roundTripNanos);
    latestNanos = roundTripNanos;
  }

  public long extraNanos() {
    return Math.max(0, latestNanos - Math.min(leastNanos, earlierLeastNanos));
  }
}

package io.tenure.flow;

import java.time.Duration;

/**
 * How much of a round trip is queueing: the latest, less the least that was seen not long ago. A
 * queue that is being served gives a steady flow of answers, so a round trip that spans a long
 * silence has measured an outage, and is not counted.
 */
public final class ExtraDelay {
  /** Long enough to outlast a flood, whose queue would otherwise come to pass for distance. */
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private long windowStartNanos;
  private long leastNanos = Long.MAX_VALUE;
  private long earlierLeastNanos = Long.MAX_VALUE;
  private long latestNanos;
  private long lastAnswerNanos;

  /** How long answers have been coming without such a silence. */
  private long steadyNanos = Long.MAX_VALUE / 2;

  public void add(long roundTripNanos, long nowNanos) {
    long sinceAnswerNanos = leastNanos == Long.MAX_VALUE ? 0 : nowNanos - lastAnswerNanos;
    boolean endsSilence = Math.min(sinceAnswerNanos, roundTripNanos) > SILENCE_NANOS;
    steadyNanos = endsSilence ? 0 : steadyNanos + sinceAnswerNanos;
    lastAnswerNanos = nowNanos;
    if (roundTripNanos > steadyNanos) {
      latestNanos = 0;
      return;
    }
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

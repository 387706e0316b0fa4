package io.tenure.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;

/** The latest samples of one distance. Queues and pauses only lengthen one, so the least counts. */
public final class RecentRoundTrips {
  static final int SAMPLES_KEPT = 12;

  /** The first sample pays for the connection. */
  private static final int LEAST_SAMPLES = 3;

  private final Queue<Long> sampleNanos = new ArrayDeque<>();

  public void add(long roundTripNanos) {
    sampleNanos.add(roundTripNanos);
    if (sampleNanos.size() > SAMPLES_KEPT) {
      sampleNanos.remove();
    }
  }

  public boolean isMeasured() {
    return sampleNanos.size() >= LEAST_SAMPLES;
  }

  public boolean hasAllSamples() {
    return sampleNanos.size() == SAMPLES_KEPT;
  }

  /** It must {@linkplain #isMeasured be measured}. */
  public Duration least() {
    return Duration.ofNanos(Collections.min(sampleNanos));
  }
}

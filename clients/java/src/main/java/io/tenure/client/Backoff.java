package io.tenure.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff. Its jitter keeps clients that failed together from retrying in step. */
final class Backoff {
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  private long ceilingMillis = FIRST_PAUSE_MILLIS;

  Duration nextPause() {
    long millis = ThreadLocalRandom.current().nextLong(ceilingMillis / 2, ceilingMillis);
    ceilingMillis = Math.min(ceilingMillis * 2, LONGEST_PAUSE_MILLIS);
    return Duration.ofMillis(millis);
  }
}

package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;

/**
 * The least that the wall clock of a shard's leader shows by now, going by the readings in its
 * wake-ups. Each reading is behind by its time on the way, so the best of the recent ones counts.
 */
final class LeaderClock {
  /** After this a worse reading replaces a better one, since the clock may have been set back. */
  private static final long RECENT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A reading that is so much worse shows that at once. */
  private static final long SET_BACK_MILLIS = 1_000;

  private static final long LONGEST_TRUST_NANOS = Duration.ofMinutes(1).toNanos();

  private long readMillis;
  private long heardNanos;

  LeaderClock(long millis, long nowNanos) {
    readMillis = millis;
    heardNanos = nowNanos;
  }

  void heard(long millis, long nowNanos) {
    long worseMillis = millisAt(nowNanos) - millis;
    if (worseMillis <= 0 || worseMillis > SET_BACK_MILLIS || nowNanos - heardNanos > RECENT_NANOS) {
      readMillis = millis;
      heardNanos = nowNanos;
    }
  }

  boolean isKnownAt(long nowNanos) {
    return nowNanos - heardNanos < LONGEST_TRUST_NANOS;
  }

  long millisAt(long nowNanos) {
    return readMillis + NANOSECONDS.toMillis(nowNanos - heardNanos);
  }
}

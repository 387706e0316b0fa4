package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import java.util.ArrayDeque;

/**
 * The time that both this host's wall clock and that of a shard's leader have reached.
 *
 * <p>Each wake-up has a reading of the leader's clock, which shows how far this host's is ahead at
 * most. A reading is behind by its time on the way, so the best of the last few counts. It holds
 * only until this host's clock jumps, which shows against the monotonic clock.
 */
final class LeaderClock {
  private static final int READINGS = 8;
  private static final long LONGEST_TRUST_MILLIS = 30_000;

  /** Each of two readings is rounded, and the two clocks' rates may differ by one part in 32. */
  private static final long ROUNDING_MILLIS = 2;

  private static final int DRIFT_DIVISOR = 32;

  private record Reading(long leaderMillis, long wallMillis, long heardNanos) {}

  private final Loop loop;
  private final ArrayDeque<Reading> readings = new ArrayDeque<>(READINGS);

  LeaderClock(Loop loop) {
    this.loop = loop;
  }

  void heard(long leaderMillis) {
    if (readings.size() == READINGS) {
      readings.remove();
    }
    readings.add(new Reading(leaderMillis, loop.wallMillis(), loop.nanoTime()));
  }

  /** It is 0 if no reading holds any more, and no alarm is due at that time. */
  long nowMillis() {
    long wallMillis = loop.wallMillis();
    long nowNanos = loop.nanoTime();
    long best = 0;
    for (Reading reading : readings) {
      long ageMillis = NANOSECONDS.toMillis(nowNanos - reading.heardNanos);
      long wallAgeMillis = wallMillis - reading.wallMillis;
      if (ageMillis < LONGEST_TRUST_MILLIS
          && wallAgeMillis - ageMillis <= ROUNDING_MILLIS + ageMillis / DRIFT_DIVISOR) {
        best = Math.max(best, reading.leaderMillis + Math.min(ageMillis, wallAgeMillis));
      }
    }
    return Math.min(best, wallMillis);
  }
}

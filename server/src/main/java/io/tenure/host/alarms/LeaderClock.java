package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The least that the wall clock of a shard's leader shows by now, going by the readings in its
 * wake-ups. Each reading is behind by its time on the way, so the best of the last few counts.
 */
final class LeaderClock {
  private static final int READINGS = 8;

  /** A reading that is so far behind the others shows that the clock has been set back. */
  private static final long SET_BACK_MILLIS = 1_000;

  private static final long LONGEST_TRUST_NANOS = Duration.ofMinutes(1).toNanos();

  private record Reading(long millis, long heardNanos) {}

  private final ArrayDeque<Reading> readings = new ArrayDeque<>(READINGS);

  void heard(long millis, long nowNanos) {
    if (!isKnownAt(nowNanos) || millisAt(nowNanos) - millis > SET_BACK_MILLIS) {
      readings.clear();
    } else if (readings.size() == READINGS) {
      readings.remove();
    }
    readings.add(new Reading(millis, nowNanos));
  }

  boolean isKnownAt(long nowNanos) {
    return !readings.isEmpty() && nowNanos - readings.getLast().heardNanos < LONGEST_TRUST_NANOS;
  }

  long millisAt(long nowNanos) {
    long best = 0;
    for (Reading reading : readings) {
      best = Math.max(best, reading.millis + NANOSECONDS.toMillis(nowNanos - reading.heardNanos));
    }
    return best;
  }
}

package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import java.util.OptionalLong;

/**
 * What this host knows of the wall clock of a shard's leader, which is its last reading.
 *
 * <p>Both of this host's clocks may be fast, so only the leader's word shows that an alarm is due.
 * But a word from another region may be held up for several ticks. So such a reading also counts
 * for a moment longer, at the slowest rate that leases allow the leader's clock to have.
 */
public final class LeaderClock {
  private static final long MOST_CARRIED_MILLIS = 200;
  private static final double SLOWEST_RATE = 0.8;

  private final Loop loop;
  private long leaderMillis;
  private long heardNanos;
  private long mostCarriedMillis;

  public LeaderClock(Loop loop, long leaderMillis) {
    this.loop = loop;
    heard(leaderMillis, /* isFromAfar= */ false);
  }

  void heard(long millis, boolean isFromAfar) {
    leaderMillis = millis;
    heardNanos = loop.nanoTime();
    mostCarriedMillis = isFromAfar ? MOST_CARRIED_MILLIS : 0;
  }

  long lastReadingMillis() {
    return leaderMillis;
  }

  /** A time that the leader's clock has reached. */
  long passedMillis() {
    return leaderMillis + Math.min((long) (ageMillis() * SLOWEST_RATE), mostCarriedMillis);
  }

  /** When the last reading will show that this time has passed. Empty if it never will. */
  OptionalLong nanosUntilPassed(long millis) {
    long aheadMillis = Math.max(millis, leaderMillis) - leaderMillis;
    long neededMillis = (long) Math.ceil(aheadMillis / SLOWEST_RATE) + 1;
    return aheadMillis > mostCarriedMillis
        ? OptionalLong.empty()
        : OptionalLong.of(MILLISECONDS.toNanos(Math.max(0, neededMillis - ageMillis())));
  }

  /** A time that this host's clock has reached too. No alarm rings before that. */
  public long reachedMillis() {
    return Math.min(passedMillis(), loop.wallMillis());
  }

  /** The likely time by the earlier of the two, so one that jumps ahead puts off no retry. */
  public long estimatedMillis() {
    return Math.min(leaderMillis + ageMillis(), loop.wallMillis());
  }

  private long ageMillis() {
    return NANOSECONDS.toMillis(loop.nanoTime() - heardNanos);
  }
}

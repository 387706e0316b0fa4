package io.tenure.host.turn;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.loop.Loop;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates the wall clock of each shard's leader, which decides when an outbox is woken. Too early
 * an estimate costs a needless wake-up, which corrects it. Too late a one would delay messages
 * after a failover, so no clock is believed far beyond a second one.
 */
public final class ShardClocks {
  /** The key clock moves in steps of up to half a minute. */
  private static final long TOLERANCE_MILLIS = Duration.ofMinutes(1).toMillis();

  private record Reading(long millis, long heardNanos) {}

  private final Loop loop;
  private final Map<Integer, Reading> readings = new HashMap<>();

  public ShardClocks(Loop loop) {
    this.loop = loop;
  }

  public void heard(WakeUp wakeUp) {
    readings.put(wakeUp.getShard(), new Reading(wakeUp.getNowMillis(), loop.nanoTime()));
  }

  public long nowMillis(int shard, long keyClockMillis) {
    Reading leader = readings.get(shard);
    if (leader == null) {
      return Math.min(loop.wallMillis(), keyClockMillis + TOLERANCE_MILLIS);
    }
    long leaderMillis = leader.millis + NANOSECONDS.toMillis(loop.nanoTime() - leader.heardNanos);
    return Math.min(leaderMillis, Math.max(loop.wallMillis(), keyClockMillis) + TOLERANCE_MILLIS);
  }
}

package io.tenure.host.lease;

import io.tenure.host.commit.SendTime;
import io.tenure.loop.Loop;
import io.tenure.wire.ClockRates;
import java.time.Duration;

/**
 * How long a host may rely on its tenancy, or on a trial lease.
 *
 * <p>The host counts from when it first sent the last batch that was applied, and replicas count
 * from when they had it, which is later. So as long as no clock runs {@linkplain ClockRates a
 * quarter faster} than another, the host stops before any replica would end the tenancy.
 *
 * <p>The monotonic clock stands still while a machine is suspended, and the wall clock does not. So
 * the time must be within the limit by both. A wall clock that jumps can only end the host's
 * reliance early, and the next renewal mends that.
 */
public final class TenancyClock {
  private final Loop clocks;
  private final long reliedOnNanos;
  private final long reliedOnMillis;

  private volatile SendTime renewal;

  /** Starts out run down: a tenancy is of no use until the log has renewed it. */
  public TenancyClock(int lengthMillis, Loop clocks) {
    this.clocks = clocks;
    reliedOnNanos = ClockRates.leastOwnNanos(Duration.ofMillis(lengthMillis).toNanos());
    reliedOnMillis = Duration.ofNanos(reliedOnNanos).toMillis();
    runDown();
  }

  public void renewed(SendTime firstSent) {
    renewal = firstSent;
  }

  public void runDown() {
    renewal = new SendTime(clocks.nanoTime() - reliedOnNanos, clocks.wallMillis());
  }

  /** Any thread may ask. */
  public boolean isValid() {
    return isValidAt(clocks.nanoTime());
  }

  /** For a caller that has just read the monotonic clock itself. */
  public boolean isValidAt(long nowNanos) {
    SendTime since = renewal;
    long wallPassedMillis = clocks.wallMillis() - since.wallMillis();
    // A wall clock that has been set back to before the renewal could hide a suspension.
    boolean wallClockAgrees = wallPassedMillis >= 0 && wallPassedMillis < reliedOnMillis;
    return wallClockAgrees && nowNanos - since.nanos() < reliedOnNanos;
  }

  public long renewedNanos() {
    return renewal.nanos();
  }

  /** By the monotonic clock. */
  public long lapsedNanos() {
    return clocks.nanoTime() - renewal.nanos() - reliedOnNanos;
  }
}

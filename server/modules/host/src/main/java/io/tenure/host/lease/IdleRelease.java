package io.tenure.host.lease;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * When an object that nobody calls gives up its lease. One that has come back after a pause is
 * likely to do so again, and is waited for longer, so that its callers are spared a cold start.
 */
public record IdleRelease(Duration soonest, Duration latest) {
  /** Of calls that come at random, one in 3,000 follows a pause of so many times the mean. */
  private static final int PAUSES_WAITED = 8;

  public IdleRelease {
    if (latest.compareTo(soonest) < 0) {
      throw new IllegalArgumentException("the shorter time comes first");
    }
  }

  public static IdleRelease after(Duration idle) {
    return new IdleRelease(idle, idle);
  }

  /** After a longer pause, the object would have been gone whatever we did. */
  public boolean isWorthWaiting(long pauseMillis) {
    return pauseMillis > 0 && pauseMillis < Math.min(latest.toMillis(), Integer.MAX_VALUE);
  }

  public boolean isDue(long idleNanos, int longestPauseMillis) {
    return idleNanos >= patienceNanos(longestPauseMillis);
  }

  /** For how long an object may be idle. */
  public long patienceNanos(int longestPauseMillis) {
    long wantedNanos = PAUSES_WAITED * MILLISECONDS.toNanos(longestPauseMillis);
    return Math.clamp(wantedNanos, soonest.toNanos(), latest.toNanos());
  }
}

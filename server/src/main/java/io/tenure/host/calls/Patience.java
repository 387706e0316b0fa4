package io.tenure.host.calls;

import java.time.Duration;

/**
 * For how long an object refuses writes on behalf of a turn that cannot finish. Once a turn has
 * used that time up, no turn is given more for a while, or the next attempt would start afresh.
 */
final class Patience {
  private final Duration length;
  private final Duration period;

  /** The key of the turn that it was last given to, or empty. */
  private String turnKey = "";

  private long sinceNanos;
  private boolean isUsedUp;

  /** It lasts for {@code length}, and is used up at most once in each {@code period}. */
  Patience(Duration length, Duration period) {
    this.length = length;
    this.period = period;
  }

  boolean isLeftFor(String key, long nowNanos) {
    if (isUsedUp ? isWhole(nowNanos) : !key.equals(turnKey)) {
      turnKey = key;
      sinceNanos = nowNanos;
    }
    isUsedUp = nowNanos - sinceNanos >= length.toNanos();
    return !isUsedUp;
  }

  void turnFinished(String key) {
    if (key.equals(turnKey)) {
      turnKey = "";
      isUsedUp = false;
    }
  }

  /** Whether a new one would do as well. */
  boolean isWhole(long nowNanos) {
    return turnKey.isEmpty() || nowNanos - sinceNanos >= period.toNanos();
  }
}

package io.tenure.raft;

import java.time.Duration;

/**
 * Whether a restarted replica has applied its log yet. It can vote before that, but cannot take the
 * lead over, so an operator should not stop its peer. It does no I/O and reads no clock.
 */
final class Replay {
  /** As far behind as a leader lets its successor be. */
  private static final long CLOSE_ENOUGH_NANOS = Duration.ofSeconds(1).toNanos();

  private long goalIndex = -1;
  private long goalSetNanos;
  private boolean isOver;

  boolean isOver() {
    return isOver;
  }

  /** The log grows meanwhile, so a goal that took long to reach is followed by another. */
  void observe(long appliedIndex, long lastIndex, long nowNanos) {
    // A new leader may have cut the log's tail off.
    boolean isReached = goalIndex >= 0 && appliedIndex >= Math.min(goalIndex, lastIndex);
    if (appliedIndex >= lastIndex || (isReached && nowNanos - goalSetNanos < CLOSE_ENOUGH_NANOS)) {
      isOver = true;
    } else if (goalIndex < 0 || isReached) {
      goalIndex = lastIndex;
      goalSetNanos = nowNanos;
    }
  }
}

package io.tenure.edge;

import java.time.Duration;

/** Whether one host seems to be running. A host that is talking anyway is never pinged. */
final class Pulse {
  private static final long QUIET_WITH_CALLS_NANOS = Duration.ofMillis(400).toNanos();
  private static final long QUIET_WITH_ROOMS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PING_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();
  private static final long PING_WHILE_DOWN_NANOS = Duration.ofMillis(300).toNanos();

  private long heardNanos;
  private long pingedNanos;
  private long downSinceNanos;
  private boolean pinged;
  private boolean down;
  private boolean doubted;
  private boolean stopping;

  Pulse(long nowNanos) {
    heardNanos = nowNanos;
  }

  boolean isDown() {
    return down;
  }

  long downForNanos(long nowNanos) {
    return down ? nowNanos - downSinceNanos : 0;
  }

  void heard(long nowNanos) {
    heardNanos = nowNanos;
    pinged = false;
    // Whoever speaks after a break may be the next process. If not, its next reply says so.
    stopping &= !down;
    down = false;
  }

  /** It has said that it is about to end, and has not come back since. */
  boolean isStopping() {
    return stopping;
  }

  void saidStopping(boolean isStopping) {
    stopping = isStopping;
  }

  /** Until the next tick, it counts as if calls were waiting on it. */
  void doubt() {
    doubted = true;
  }

  void markDown(long nowNanos) {
    if (!down) {
      down = true;
      downSinceNanos = nowNanos;
      pinged = false;
    }
  }

  /** Returns whether to ping now. */
  boolean tick(long nowNanos, boolean hasCalls, boolean hasRooms) {
    if (pinged && nowNanos - pingedNanos > PING_TIMEOUT_NANOS) {
      markDown(nowNanos);
    }
    boolean isAwaited = hasCalls || doubted;
    doubted = false;
    if (!isAwaited && !hasRooms) {
      heardNanos = nowNanos;
    }
    long quietNanos = isAwaited ? QUIET_WITH_CALLS_NANOS : QUIET_WITH_ROOMS_NANOS;
    boolean isDue =
        down
            ? !pinged || nowNanos - pingedNanos > PING_WHILE_DOWN_NANOS
            : !pinged && nowNanos - heardNanos > quietNanos;
    if (isDue) {
      pinged = true;
      pingedNanos = nowNanos;
    }
    return isDue;
  }
}

package io.tenure.raft;

import java.time.Duration;
import java.util.ArrayDeque;

/** Whether a leader keeps its group's work waiting, for whatever reason. It reads no clock. */
final class LeadersLag {
  /** Hosts have only so much on its way, so even a very slow leader sees no long waits itself. */
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** One pause of the process makes everything late, but only for a moment. */
  private static final long LASTING_NANOS = Duration.ofMillis(750).toNanos();

  /** A leader that barely copes is late only now and then. */
  private static final long FORGOTTEN_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private record Logged(long lastIndex, long nanos) {}

  private final ArrayDeque<Logged> unapplied = new ArrayDeque<>();
  private boolean isBehind;
  private long firstLateNanos;
  private long lastLateNanos;

  /**
   * To be called a few times a second.
   *
   * @param messageWaitNanos how long the oldest message for its machine has waited
   */
  void tick(long lastIndex, long appliedIndex, long messageWaitNanos, long nowNanos) {
    unapplied.removeIf(it -> it.lastIndex <= appliedIndex);
    long waitNanos = unapplied.isEmpty() ? 0 : nowNanos - unapplied.getFirst().nanos;
    if (lastIndex > (unapplied.isEmpty() ? appliedIndex : unapplied.getLast().lastIndex)) {
      unapplied.add(new Logged(lastIndex, nowNanos));
    }
    if (Math.max(waitNanos, messageWaitNanos) >= LATE_NANOS) {
      firstLateNanos = isBehind ? firstLateNanos : nowNanos;
      lastLateNanos = nowNanos;
      isBehind = true;
    } else if (nowNanos - lastLateNanos >= FORGOTTEN_AFTER_NANOS) {
      isBehind = false;
    }
  }

  boolean isBehind() {
    return isBehind;
  }

  boolean staysBehind() {
    return isBehind && lastLateNanos - firstLateNanos >= LASTING_NANOS;
  }
}

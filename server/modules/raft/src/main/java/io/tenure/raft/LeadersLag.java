package io.tenure.raft;

import java.time.Duration;

/** Whether a leader keeps its group's work waiting, for whatever reason. It reads no clock. */
final class LeadersLag {
  /** Hosts have only so much on its way, so even a very slow leader sees no long waits itself. */
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** A leader that barely copes is late only now and then. */
  private static final long FORGOTTEN_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int BUSY_ENTRIES_PER_TICK = 10;

  private long tickedNanos;
  private long lastIndexAtTick;
  private long behindUntilNanos;
  private boolean isBusy;

  LeadersLag(long lastIndex, long nowNanos) {
    lastIndexAtTick = lastIndex;
    tickedNanos = nowNanos;
    behindUntilNanos = nowNanos;
  }

  /**
   * To be called every 200 to 300 ms. Whatever makes this call late makes commits late too.
   *
   * @param messageWaitNanos how long the oldest message for its machine has waited
   */
  void tick(long lastIndex, long appliedIndex, long messageWaitNanos, long nowNanos) {
    boolean isTickLate = nowNanos - tickedNanos >= 5 * LATE_NANOS / 2;
    if (isTickLate || appliedIndex < lastIndexAtTick || messageWaitNanos >= LATE_NANOS) {
      behindUntilNanos = nowNanos + FORGOTTEN_AFTER_NANOS;
    }
    isBusy = lastIndex - lastIndexAtTick >= BUSY_ENTRIES_PER_TICK;
    tickedNanos = nowNanos;
    lastIndexAtTick = lastIndex;
  }

  /**
   * Whether it should know how quick it and its peers are. A busy leader keeps that up beforehand,
   * since its backlog would grow quickly, and asking takes a slow node long.
   */
  boolean callsForErrands() {
    return isBusy || isBehind();
  }

  /** As of the last tick. */
  boolean isBehind() {
    return tickedNanos - behindUntilNanos < 0;
  }
}

package io.tenure.runtime.scheduling;

import java.time.Duration;

/**
 * Notices that a method which was sent to side threads is in fact quick, and is called so often
 * that the detour costs the loop more than its stalls did.
 *
 * <p>On a virtual machine any turn may stall, for a page fault or a stolen core, and the busiest
 * method is hit most. A host serves only some thousands of turns a second on side threads.
 */
final class QuickRun {
  static final int TURNS = 100;

  /** The run must be this dense. A method that is called less often is cheap to keep aside. */
  static final long WITHIN_NANOS = Duration.ofMillis(100).toNanos();

  private long startedNanos;
  private int turns;
  private long ranNanos;

  /** Returns whether this turn completes a run that together would not have stalled the loop. */
  boolean isCompletedBy(long turnNanos, long nowNanos) {
    if (turns == 0) {
      startedNanos = nowNanos;
      ranNanos = 0;
    }
    ranNanos += turnNanos;
    boolean isBroken = ranNanos >= Watchdog.TICK_NANOS || nowNanos - startedNanos > WITHIN_NANOS;
    turns = isBroken ? 0 : (turns + 1) % TURNS;
    return !isBroken && turns == 0;
  }
}

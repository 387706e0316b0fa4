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

  /** A host that is short of cores makes no dense run, and its detour is the dearest of all. */
  static final int HELD_UP_TURNS = 16;

  private int heldUpTurns;
  private long heldUpRanNanos;
  private long startedNanos;
  private int turns;
  private long ranNanos;

  /**
   * For a turn that had to wait long for a thread. Returns whether it completes a run of such turns
   * that on average would not have stalled the loop.
   */
  boolean isCompletedByHeldUp(long turnNanos) {
    heldUpRanNanos = turnNanos + (heldUpTurns == 0 ? 0 : heldUpRanNanos);
    heldUpTurns = (heldUpTurns + 1) % HELD_UP_TURNS;
    return heldUpTurns == 0 && heldUpRanNanos < HELD_UP_TURNS * Watchdog.TICK_NANOS / 2;
  }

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

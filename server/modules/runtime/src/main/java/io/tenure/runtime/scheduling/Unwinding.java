package io.tenure.runtime.scheduling;

import java.time.Duration;

/**
 * Decides which stop checks throw, once a turn has been told to stop. If all did, its {@code
 * finally} blocks could call nothing, and would never give back what the turn has borrowed from
 * static fields. So after an interrupt, and after the first throw, it gets a short grace period.
 * The first throw waits for a loop if it can, since the entry of a method may be that of {@code
 * close}.
 *
 * <p>Only the turn's own thread asks.
 */
final class Unwinding {
  private static final int GRACE_CHECKS = 10_000;
  private static final long GRACE_NANOS = Duration.ofMillis(200).toNanos();

  /** A turn that fills the heap may take more of it at every check. */
  private static final int HOARDERS_GRACE_CHECKS = 100;

  enum State {
    /** It is computing, and is stopped at its next loop. */
    RUNNING,
    /** It is filling the heap, and is stopped at its next check. */
    HOARDING,
    /** It was waiting, so the interrupt is probably unwinding it. */
    INTERRUPTED,
    /** A check has thrown. */
    THROWN,
    /** It has outlasted its grace, and every check throws. */
    CUT_OFF
  }

  private final int graceChecks;
  private State state;
  private int checks;
  private long sinceNanos;

  Unwinding(State first) {
    this.state = first;
    this.graceChecks = first == State.HOARDING ? HOARDERS_GRACE_CHECKS : GRACE_CHECKS;
  }

  boolean mustThrow(boolean isAtLoop) {
    boolean mayGoOn =
        switch (state) {
          case RUNNING -> !isAtLoop && takeGrace();
          case INTERRUPTED, THROWN -> takeGrace();
          case HOARDING, CUT_OFF -> false;
        };
    if (!mayGoOn) {
      state = state == State.THROWN || state == State.CUT_OFF ? State.CUT_OFF : State.THROWN;
      checks = 0;
    }
    return !mayGoOn;
  }

  boolean isCutOff() {
    return state == State.CUT_OFF;
  }

  private boolean takeGrace() {
    long nowNanos = System.nanoTime();
    sinceNanos = checks == 0 ? nowNanos : sinceNanos;
    return ++checks <= graceChecks && nowNanos - sinceNanos < GRACE_NANOS;
  }
}

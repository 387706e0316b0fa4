package io.tenure.net;

import java.util.function.LongSupplier;

/**
 * Decides when a loop next looks at its sockets. A pause pays only if it gathers several requests,
 * and is harmless only if it is short beside what their clients wait anyway.
 */
final class PollPace {
  static final long LONGEST_PERIOD_NANOS = 1 << 20;

  /** The kernel's timers are late by about half of this. */
  private static final long SHORTEST_PERIOD_NANOS = 1 << 17;

  private static final long WINDOW_NANOS = 1 << 25;

  private final LongSupplier patienceNanos;
  private long windowBegunNanos;
  private int eventsInWindow;

  /** 0 while pauses are not worth it. */
  private long periodNanos;

  private long nextPollNanos;

  PollPace(LongSupplier patienceNanos, long nowNanos) {
    this.patienceNanos = patienceNanos;
    this.windowBegunNanos = nowNanos;
    this.nextPollNanos = nowNanos;
  }

  long waitNanos(long nowNanos) {
    return nextPollNanos - nowNanos;
  }

  /** Counted from when the poll began, so a loop that has work for a whole period never pauses. */
  void polled(long begunNanos, int events) {
    if (begunNanos - windowBegunNanos >= WINDOW_NANOS) {
      long allowedNanos =
          Long.highestOneBit(Math.min(patienceNanos.getAsLong(), LONGEST_PERIOD_NANOS));
      boolean gathers = eventsInWindow * allowedNanos > begunNanos - windowBegunNanos;
      periodNanos = gathers && allowedNanos >= SHORTEST_PERIOD_NANOS ? allowedNanos : 0;
      windowBegunNanos = begunNanos;
      eventsInWindow = 0;
    }
    eventsInWindow += events;
    if (periodNanos > 0 && events > 0) {
      // All of a node's loops keep the same beat, so that they wake its host only once.
      nextPollNanos = (begunNanos & -periodNanos) + periodNanos;
    }
  }
}

package io.tenure.net;

import io.tenure.loop.Beat;
import java.util.function.LongSupplier;

/**
 * Decides when a loop next looks at its sockets. A pause pays only if it gathers several requests,
 * and is harmless only if it is short beside what their clients wait anyway.
 */
final class PollPace {
  static final long LONGEST_PERIOD_NANOS = 1 << 20;
  private static final long WINDOW_NANOS = 1 << 25;

  private final LongSupplier patienceNanos;
  private long windowBegunNanos;
  private int eventsInWindow;
  private Beat beat = Beat.NONE;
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
      Beat allowed = Beat.atMost(Math.min(patienceNanos.getAsLong(), LONGEST_PERIOD_NANOS));
      boolean gathers = eventsInWindow * allowed.periodNanos() > begunNanos - windowBegunNanos;
      beat = gathers ? allowed : Beat.NONE;
      windowBegunNanos = begunNanos;
      eventsInWindow = 0;
    }
    eventsInWindow += events;
    if (!beat.isNone() && events > 0) {
      nextPollNanos = beat.firstAfter(begunNanos);
    }
  }
}

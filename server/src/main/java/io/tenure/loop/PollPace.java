package io.tenure.loop;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when a loop next looks at its sockets. A pause pays only if it gathers several requests,
 * and is harmless only if it is short beside what their clients wait anyway.
 */
final class PollPace {
  /** That of a host's batches. */
  static final long LONGEST_PERIOD_NANOS = 1 << 22;

  /** A longer pause must not gather more than can be served before the batch leaves. */
  static final long BUSY_PERIOD_NANOS = 1 << 20;

  private static final int MOST_GATHERED = 40;
  private static final long WINDOW_NANOS = 1 << 25;

  /** While cores are idle, requests that are further apart than this are read as they come. */
  private static final long LIGHT_LOAD_GAP_NANOS = 400_000;

  private final LongSupplier patienceNanos;
  private final BooleanSupplier hasSpareCpu;
  private long windowBegunNanos;
  private int eventsInWindow;
  private Beat beat = Beat.NONE;
  private long nextPollNanos;

  PollPace(LongSupplier patienceNanos, BooleanSupplier hasSpareCpu, long nowNanos) {
    this.hasSpareCpu = hasSpareCpu;
    this.patienceNanos = patienceNanos;
    this.windowBegunNanos = nowNanos;
    this.nextPollNanos = nowNanos;
  }

  long waitNanos(long nowNanos) {
    return nextPollNanos - nowNanos;
  }

  /**
   * How long an answer may wait for the next poll. Polls come more often than each millisecond only
   * if calls are so quick that their clients would notice a second wait.
   */
  long taskWaitNanos() {
    return beat.periodNanos() >= BUSY_PERIOD_NANOS ? BUSY_PERIOD_NANOS : 0;
  }

  /** Counted from when the poll began, so a loop that has work for a whole period never pauses. */
  void polled(long begunNanos, int events) {
    if (begunNanos - windowBegunNanos >= WINDOW_NANOS) {
      beat = beatFor((begunNanos - windowBegunNanos) / Math.max(1, eventsInWindow));
      windowBegunNanos = begunNanos;
      eventsInWindow = 0;
    }
    eventsInWindow += events;
    if (!beat.isNone() && events > 0) {
      // Hosts send their batches on the beat too, at the end of the pass that this poll begins.
      nextPollNanos = beat.firstAfter(begunNanos);
    }
  }

  private Beat beatFor(long betweenEventsNanos) {
    if (betweenEventsNanos > LIGHT_LOAD_GAP_NANOS && hasSpareCpu.getAsBoolean()) {
      return Beat.NONE;
    }
    long mostNanos =
        Math.clamp(MOST_GATHERED * betweenEventsNanos, BUSY_PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    Beat allowed = Beat.atMost(Math.min(patienceNanos.getAsLong(), mostNanos));
    return allowed.periodNanos() > betweenEventsNanos ? allowed : Beat.NONE;
  }
}

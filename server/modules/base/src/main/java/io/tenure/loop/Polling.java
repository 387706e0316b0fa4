package io.tenure.loop;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * When one loop looks at its sockets. Waking a thread costs more than serving a request. So busy
 * sockets are polled on a beat, as a network card does with its interrupts, and only quiet ones are
 * left to the pool's {@link Watch}. Only the loop's thread uses this, unless stated.
 */
final class Polling {
  private static final Beat SHORT_BEAT = Beat.atMost(Cadence.SHORT_PERIOD_NANOS);

  final Poller poller;

  private PollPace pace;
  private boolean isOnBeat;
  private long nextPollNanos;

  /** The watch has spoken, and says no more until it is asked again. Any thread may use it. */
  volatile boolean isAnnounced;

  Polling(Poller poller, long nowNanos) {
    this.poller = poller;
    this.pace = new PollPace(() -> 0, 1, () -> Senders.GATHERERS, CpuLoad::current, nowNanos);
  }

  void allowPauses(
      LongSupplier patienceNanos, int sharers, Supplier<Senders> senders, long nowNanos) {
    pace = new PollPace(patienceNanos, sharers, senders, CpuLoad::current, nowNanos);
  }

  PollPace pace() {
    return pace;
  }

  /** Returns whether it has polled. */
  boolean pollIfDue(long nowNanos, Deadlines deadlines) {
    if (isOnBeat ? nextPollNanos - nowNanos > 0 : !isAnnounced) {
      return false;
    }
    isAnnounced = false;
    pace.polled(nowNanos, poller.pollNow());
    nextPollNanos =
        pace.senders() == Senders.PEERS && deadlines.hasBeat(nowNanos)
            ? SHORT_BEAT.firstAfter(nowNanos)
            : nowNanos + pace.waitNanos(nowNanos);
    isOnBeat = poller.canShareWatch() && nextPollNanos - nowNanos > 0;
    if (!isOnBeat) {
      poller.rearm();
    } else if (pace.senders() == Senders.CLIENTS && pace.isLeisurely()) {
      deadlines.expectBeat(nextPollNanos);
    }
    return true;
  }

  /** When the next poll or one of the poller's own timers is due, or else {@code latestNanos}. */
  long deadlineNanos(long latestNanos) {
    boolean isPollSooner = isOnBeat && nextPollNanos - latestNanos < 0;
    return poller.deadlineNanos(isPollSooner ? nextPollNanos : latestNanos);
  }
}

package io.tenure.loop;

import java.util.function.LongSupplier;

/**
 * When one loop looks at its sockets. Waking a thread costs more than serving a request. So busy
 * sockets are polled on a beat, as a network card does with its interrupts, and only quiet ones are
 * left to the pool's {@link Watch}. Only the loop's thread uses this, unless stated.
 */
final class Polling {
  final Poller poller;

  private PollPace pace;
  private boolean isOnBeat;
  private boolean setsPoolsBeat;

  /** The watch has spoken, and says no more until it is asked again. Any thread may use it. */
  volatile boolean isAnnounced;

  Polling(Poller poller, long nowNanos) {
    this.poller = poller;
    this.pace = new PollPace(() -> 0, 1, CpuLoad::current, nowNanos);
  }

  void allowPauses(LongSupplier patienceNanos, int sharers, boolean servesClients, long nowNanos) {
    pace = new PollPace(patienceNanos, sharers, CpuLoad::current, nowNanos);
    setsPoolsBeat = servesClients;
  }

  /** Returns whether it has polled. */
  boolean pollIfDue(long nowNanos, Deadlines deadlines) {
    if (isOnBeat ? pace.waitNanos(nowNanos) > 0 : !isAnnounced) {
      return false;
    }
    isAnnounced = false;
    pace.polled(nowNanos, poller.pollNow());
    long waitNanos = poller.canShareWatch() ? pace.waitNanos(nowNanos) : 0;
    isOnBeat = waitNanos > 0;
    if (!isOnBeat) {
      poller.rearm();
    } else if (setsPoolsBeat && pace.isLeisurely()) {
      deadlines.expectBeat(nowNanos + waitNanos);
    }
    return true;
  }

  /** When the next poll or one of the poller's own timers is due, or else {@code latestNanos}. */
  long deadlineNanos(long nowNanos, long latestNanos) {
    long pollNanos = nowNanos + pace.waitNanos(nowNanos);
    return poller.deadlineNanos(isOnBeat && pollNanos - latestNanos < 0 ? pollNanos : latestNanos);
  }
}

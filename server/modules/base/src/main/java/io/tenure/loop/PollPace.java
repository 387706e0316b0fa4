package io.tenure.loop;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Decides when a loop next looks at its sockets, by the {@link Cadence} of their events. */
final class PollPace {
  /** For what has been gathered already, a pause is this short, and has to spare many wake-ups. */
  private static final long BRIEF_PAUSE_NANOS = Cadence.SHORT_PERIOD_NANOS / 4;

  private static final int EVENTS_PER_BRIEF_PAUSE = 4;

  private final LongSupplier patienceNanos;
  private final Supplier<Senders> sendersNow;
  private final int sharers;
  private final Supplier<CpuLoad> cpu;
  private final Cadence cadence;
  private Senders senders;
  private Beat beat = Beat.NONE;
  private long nextPollNanos;
  private int emptyPolls;

  /** {@code sharers} is how many loops share this traffic evenly, and wake on the same beat. */
  PollPace(
      LongSupplier patienceNanos,
      int sharers,
      Supplier<Senders> senders,
      Supplier<CpuLoad> cpu,
      long nowNanos) {
    this.sendersNow = senders;
    this.senders = senders.get();
    this.sharers = sharers;
    this.cpu = cpu;
    this.patienceNanos = patienceNanos;
    this.cadence = new Cadence(nowNanos);
    this.nextPollNanos = nowNanos;
  }

  Senders senders() {
    return senders;
  }

  long patienceNanos() {
    return patienceNanos.getAsLong();
  }

  long waitNanos(long nowNanos) {
    return nextPollNanos - nowNanos;
  }

  /**
   * Whether an answer may wait for the next poll. Polls come more often than each millisecond only
   * if calls are so quick that their clients would notice a second wait.
   */
  boolean isLeisurely() {
    return beat.periodNanos() >= Cadence.SHORT_PERIOD_NANOS;
  }

  /** Counted from when the poll began, so a loop that has work for a whole period never pauses. */
  void polled(long begunNanos, int events) {
    if (cadence.arrived(events * sharers, begunNanos)) {
      senders = sendersNow.get();
      beat = chooseBeat(cpu.get());
    }
    emptyPolls = events > 0 ? 0 : emptyPolls + 1;
    if (!beat.isNone() && emptyPolls < sharers) {
      // Hosts send their batches on the beat too, at the end of the pass that this poll begins.
      nextPollNanos = beat.firstAfter(begunNanos);
    }
  }

  private Beat chooseBeat(CpuLoad load) {
    long longestNanos = patienceNanos();
    if (senders == Senders.GATHERERS && load != CpuLoad.FULL) {
      return ifItGathers(
          Beat.atMost(Math.min(longestNanos, BRIEF_PAUSE_NANOS)), EVENTS_PER_BRIEF_PAUSE);
    }
    boolean sparesGateway = senders == Senders.CLIENTS_OF_A_SITE && load == CpuLoad.LIGHT;
    // The end of a nap wakes the thread even if nothing has come.
    return ifItGathers(
        cadence.beatFor(Cadence.COMPANY, longestNanos, sparesGateway ? CpuLoad.MODERATE : load), 1);
  }

  private Beat ifItGathers(Beat wanted, int events) {
    return cadence.gathers(wanted, events) ? wanted : Beat.NONE;
  }
}

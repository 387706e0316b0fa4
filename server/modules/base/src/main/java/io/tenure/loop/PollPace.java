package io.tenure.loop;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Decides when a loop next looks at its sockets, by the {@link Cadence} of their events. */
final class PollPace {
  private final LongSupplier patienceNanos;
  private final int sharers;
  private final Supplier<CpuLoad> cpu;
  private final Cadence cadence;
  private Beat beat = Beat.NONE;
  private long nextPollNanos;
  private int emptyPolls;

  /** {@code sharers} is how many loops share this traffic evenly, and wake on the same beat. */
  PollPace(LongSupplier patienceNanos, int sharers, Supplier<CpuLoad> cpu, long nowNanos) {
    this.sharers = sharers;
    this.cpu = cpu;
    this.patienceNanos = patienceNanos;
    this.cadence = new Cadence(nowNanos);
    this.nextPollNanos = nowNanos;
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
      beat = cadence.beatFor(Cadence.COMPANY, patienceNanos.getAsLong(), cpu.get());
      // The end of a nap wakes the thread even if nothing has come.
      beat = cadence.gathers(beat) ? beat : Beat.NONE;
    }
    emptyPolls = events > 0 ? 0 : emptyPolls + 1;
    if (!beat.isNone() && emptyPolls < sharers) {
      // Hosts send their batches on the beat too, at the end of the pass that this poll begins.
      nextPollNanos = beat.firstAfter(begunNanos);
    }
  }
}

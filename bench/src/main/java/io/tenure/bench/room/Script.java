package io.tenure.bench.room;

import io.tenure.bench.check.Answers;
import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.Payloads;
import io.tenure.bench.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;

/** Every post of a run: when it is due, from where, and its text. A seed and a start fix them. */
final class Script {
  static final int OBJECT = 0;
  static final int HOME = 0;

  final RoomSettings settings;
  final long startNanos;
  final long clockSlackNanos;
  final Payloads payloads;
  final Answers answers;
  final Ledger ledger;
  final int lastOrdinal;

  private final long[] phaseStartNanos;

  Script(RoomSettings settings, int regions, long seed, long startNanos, Duration clockSlack) {
    this.clockSlackNanos = clockSlack.toNanos();
    this.settings = settings;
    this.startNanos = startNanos;
    SplittableRandom random = new SplittableRandom(seed);
    payloads = payloads(settings, seed);
    answers =
        new Answers(
            payloads,
            new Workload.Content(
                settings.medianBytes(), settings.p99Bytes(), settings.history(), 1));
    phaseStartNanos = new long[settings.phases().size() + 1];
    for (int phase = 0; phase < phaseStartNanos.length; phase++) {
      phaseStartNanos[phase] = startNanos + settings.offsetNanos(phase);
    }
    // Set-up has written one history's worth.
    ledger = new Ledger(OBJECT, settings.history());
    int ordinal = settings.history();
    for (long dueNanos = startNanos; dueNanos < phaseStartNanos(settings.phases().size()); ) {
      ordinal = ledger.send(dueNanos, ordinal % regions);
      dueNanos += (long) (random.nextExponential() / settings.postsPerSecond() * 1e9);
    }
    lastOrdinal = ordinal;
  }

  static Payloads payloads(RoomSettings settings, long seed) {
    return new Payloads(settings.medianBytes(), settings.p99Bytes(), new SplittableRandom(~seed));
  }

  long phaseStartNanos(int phase) {
    return phaseStartNanos[phase];
  }

  int phaseAt(long nanos) {
    int phase = settings.phases().size() - 1;
    while (phase > 0 && nanos < phaseStartNanos[phase]) {
      phase--;
    }
    return phase;
  }

  /** A post that may still be on its way when something is killed counts with what follows. */
  int phaseOfWait(long dueNanos) {
    int soon = phaseAt(dueNanos + RoomSettings.ON_ITS_WAY_NANOS);
    return settings.phases().get(soon).kind().isKill() ? soon : phaseAt(dueNanos);
  }

  long joinDueNanos(int listener) {
    return startNanos + settings.join().toNanos() * listener / settings.sockets();
  }
}

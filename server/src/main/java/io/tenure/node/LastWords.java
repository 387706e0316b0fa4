package io.tenure.node;

import io.tenure.cluster.Layout;
import io.tenure.host.hold.DeathNews;
import io.tenure.host.hold.Holds;
import io.tenure.loop.ThreadLoop;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.sandbox.HeapMonitor;
import io.tenure.runtime.sandbox.StopCheck;
import io.tenure.wire.Address;
import io.tenure.wire.Death;
import io.tenure.wire.Hold;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a host that must end first mark in its {@link Will} whose code is to blame. Its {@link
 * CrashReporter} tells the others, which hold that code back before its lease has run out here. The
 * node takes no further part in its cluster meanwhile, since it can no longer be trusted. See
 * journal/holding-back.md.
 */
final class LastWords {
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

  /** In this time, code that is not in a long wait gets to its end or to a stop check. */
  private static final long SETTLING_NANOS = Duration.ofMillis(100).toNanos();

  /** A container ends with this process, and takes the crash reporter with it. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  final RunningCode running;

  private final Wiring wiring;
  private final DeathRecords records;
  private long mapVersion;

  LastWords(Wiring wiring, DataFolder folder, Path tlsFolder) {
    this.wiring = wiring;
    records = new DeathRecords(wiring.self, folder.deaths(), tlsFolder);
    running = new RunningCode(records.holds, records.will, Runtime.getRuntime().maxMemory());
    var loop = new ThreadLoop("death-news");
    var _ =
        wiring.start(
            Address.deathNews(wiring.self.getId()),
            loop,
            context -> new DeathNews(context, records.holds, records::save));
    loop.execute(() -> loop.every(LOOK_INTERVAL, this::look));
    rehearse();
  }

  /** Code cannot be linked in a full heap. */
  private static void rehearse() {
    var will = new Will(ByteBuffer.allocateDirect(Will.BYTES));
    var code = new RunningCode(new Holds(), will, /* heapBytes= */ 0);
    for (CodeGate.Kind kind : CodeGate.Kind.values()) {
      code.run(
          kind,
          "",
          "",
          () -> {
            code.blameTakersOfMemory();
            return Outcome.notRun("it is a rehearsal");
          });
    }
    will.noteCause(Death.Cause.OUT_OF_MEMORY);
    var _ = RunningCode.isForLackOfMemory(new Error());
  }

  private void look() {
    records.will.noteAlive(System.currentTimeMillis());
    running.acquitLongRuns();
    records.saveNewAcquittals();
    Layout layout = wiring.layout();
    if (layout.map().getVersion() != mapVersion) {
      mapVersion = layout.map().getVersion();
      records.follow(layout);
    }
  }

  List<Hold> holds() {
    return records.holds.enforced(System.nanoTime());
  }

  void noteOrderlyStop() {
    records.noteOrderlyStop();
  }

  /** For a node that is about to halt because of this. It allocates nothing. */
  synchronized void sayAfter(Throwable bug) {
    // A library may have swallowed the error itself, and left only its consequences.
    if (!records.will.hasCause()
        && (RunningCode.isForLackOfMemory(bug) || HeapMonitor.isNearlyFull())) {
      withdraw();
      running.blameTakersOfMemory();
      StopCheck.stopAllCode();
      waitUnlessTold(SETTLING_NANOS);
      running.blameTakersOfMemory();
      say(Death.Cause.OUT_OF_MEMORY);
    }
  }

  /** For a node that is about to halt because code has called {@code System.exit}. */
  synchronized void sayAfterExit() {
    withdraw();
    running.blameCallersOfExit();
    say(Death.Cause.EXIT);
  }

  private void withdraw() {
    wiring.transport.fallSilent();
    running.close();
  }

  private void say(Death.Cause cause) {
    records.will.noteCause(cause);
    waitUnlessTold(LONGEST_WAIT_NANOS);
  }

  private void waitUnlessTold(long nanos) {
    long endNanos = System.nanoTime() + nanos;
    while (!records.will.isTold() && endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}

package io.tenure.node;

import io.tenure.cluster.Layout;
import io.tenure.host.hold.DeathNews;
import io.tenure.loop.ThreadLoop;
import io.tenure.runtime.sandbox.StopCheck;
import io.tenure.wire.Address;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.Hold;
import io.tenure.wire.Outbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a host that must end first tell the others whose code it was running. They then hold that
 * code back, before its lease has run out here. The node takes no further part in its cluster
 * meanwhile, since it can no longer be trusted. One that cannot speak has a {@link Witness}. See
 * journal/holding-back.md.
 */
final class LastWords {
  static final int FAILURE_STATUS = 70;

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);
  private static final long ALIVE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** In this time, code that is not to blame gets to its end or to a stop check. */
  private static final long SETTLING_NANOS = Duration.ofMillis(100).toNanos();

  /** Enough to dial a far host. */
  private static final long SENDING_NANOS = Duration.ofMillis(800).toNanos();

  private static final long LONGEST_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int ATTEMPTS = 5;

  final RunningCode running;

  private final Wiring wiring;
  private final DeathRecords records;
  private final Thread speaker;
  private final Thread timekeeper;

  private long mapVersion;
  private volatile Death.Cause cause;
  private volatile boolean isSaid;

  @SuppressWarnings("unused") // It is dropped to make room in a full heap.
  private volatile byte[] reserve = new byte[6 << 20];

  /** The threads start now, because a process that must end may be unable to start any. */
  LastWords(Wiring wiring, DataFolder folder, Path tlsFolder) {
    this.wiring = wiring;
    String self = wiring.self.getId();
    records = new DeathRecords(wiring.self, folder.deaths(), tlsFolder);
    running = new RunningCode(records.holds, records.will, Runtime.getRuntime().maxMemory());
    var loop = new ThreadLoop("death-news");
    var _ =
        wiring.start(
            Address.deathNews(self),
            loop,
            context -> new DeathNews(context, records.holds, records::save));
    loop.execute(() -> loop.every(LOOK_INTERVAL, this::followMap));
    loop.execute(() -> loop.every(LOOK_INTERVAL, running::review));
    // Code that is first linked in a full heap may stay broken.
    for (Death.Cause each : List.of(Death.Cause.OUT_OF_MEMORY, Death.Cause.EXIT)) {
      records.noteOwnDeath(each, running.suspectsOf(each));
    }
    var _ = DeathNews.firstToHear(wiring.layout(), self);
    speaker = Thread.ofPlatform().name("last-words").daemon().unstarted(this::speak);
    timekeeper = Thread.ofPlatform().name("last-moment").daemon().unstarted(this::keepTime);
    speaker.start();
    timekeeper.start();
  }

  private void followMap() {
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

  /** The process ends within three seconds. This returns at once, and allocates nothing. */
  synchronized void begin(Death.Cause why) {
    if (cause == null) {
      wiring.transport.fallSilent();
      running.close();
      StopCheck.stopAllCode();
      reserve = null;
      cause = why;
      LockSupport.unpark(speaker);
      LockSupport.unpark(timekeeper);
    }
  }

  /** For a thread that must not go on. It returns only if the process has failed to end. */
  static void awaitEnd() {
    pause(LONGEST_NANOS);
  }

  private void speak() {
    while (cause == null) {
      LockSupport.park();
    }
    for (int attempt = 0; attempt < ATTEMPTS && !isSaid; attempt++) {
      pause(SETTLING_NANOS);
      try {
        tellOthers();
        isSaid = true;
      } catch (OutOfMemoryError _) {
        // The code that has filled the heap may not have let go of it yet.
      }
    }
    LockSupport.unpark(timekeeper);
  }

  private void tellOthers() {
    List<Long> suspects = running.suspectsOf(cause);
    if (!suspects.isEmpty()) {
      records.noteOwnDeath(cause, suspects);
      String self = wiring.self.getId();
      Outbox outbox = wiring.transport.outbox(Address.deathNews(self));
      Deaths deaths = records.holds.deaths(System.nanoTime());
      for (Address host : DeathNews.firstToHear(wiring.layout(), self)) {
        outbox.send(host, deaths);
      }
      records.save();
      pause(SENDING_NANOS);
    }
  }

  private void keepTime() {
    while (cause == null) {
      records.will.noteAlive(System.currentTimeMillis());
      LockSupport.parkNanos(ALIVE_INTERVAL_NANOS);
    }
    long endNanos = System.nanoTime() + LONGEST_NANOS;
    while (!isSaid && endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    Runtime.getRuntime().halt(FAILURE_STATUS);
  }

  private static void pause(long nanos) {
    long endNanos = System.nanoTime() + nanos;
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}

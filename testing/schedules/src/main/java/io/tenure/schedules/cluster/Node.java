package io.tenure.schedules.cluster;

import io.tenure.node.Main;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** One machine, with its disk and, while it runs, a server process. */
public final class Node {
  /** Who it is. The roles are as for {@code --roles}. */
  public record Identity(String id, String region, String roles) {}

  private static final Duration BRIEF_PAUSE = Duration.ofMillis(1500);

  private final Identity identity;
  private final int port;
  private final Disk disk;
  private SimulatedProcess process;
  private boolean isStopping;
  private int pauses;
  private long pausedNanos;

  private long steadySinceNanos;
  private long mostlySteadySinceNanos;

  Node(Identity identity, int port, Disk disk) {
    this.identity = identity;
    this.port = port;
    this.disk = disk;
  }

  public String id() {
    return identity.id();
  }

  public String region() {
    return identity.region();
  }

  public Disk disk() {
    return disk;
  }

  public boolean wasEverStarted() {
    return process != null;
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Whether its latest process was sent SIGTERM. */
  public boolean wasToldToStop() {
    return isStopping;
  }

  /** Since when it has run without a pause or a slow disk. That is now, if it does not. */
  public long steadySinceNanos() {
    return isRunning() && !isStopping && pauses == 0 && !disk.isSlow()
        ? steadySinceNanos
        : Clock.nowNanos();
  }

  /** The same, but brief pauses do not count. */
  public long mostlySteadySinceNanos() {
    return isRunning() && !isStopping && !isPausedForLong() && !disk.isSlow()
        ? mostlySteadySinceNanos
        : Clock.nowNanos();
  }

  /** Returns what ends the pause. Pauses may overlap, and end with their process. */
  public Runnable pause() {
    SimulatedProcess paused = process;
    paused.pause();
    pausedNanos = pauses++ == 0 ? Clock.nowNanos() : pausedNanos;
    return () -> {
      if (paused.isAlive()) {
        mostlySteadySinceNanos = isPausedForLong() ? Clock.nowNanos() : mostlySteadySinceNanos;
        steadySinceNanos = Clock.nowNanos();
        if (--pauses == 0) {
          paused.resume();
        }
      }
    };
  }

  /** Returns what makes the disk quick again. */
  public Runnable slowDisk() {
    disk.slowdowns++;
    return () -> {
      disk.slowdowns--;
      becomeSteady();
    };
  }

  /** The same, but every sync takes this long. */
  public Runnable slowDisk(Duration sync) {
    disk.exactSync = sync;
    Runnable mend = slowDisk();
    return () -> {
      disk.exactSync = null;
      mend.run();
    };
  }

  /** Sends SIGTERM. */
  public void terminate() {
    isStopping = true;
    process.terminate();
  }

  public boolean isEdge() {
    return identity.roles().contains("edge");
  }

  public boolean isCoordinator() {
    return identity.roles().contains("coordinator");
  }

  String address() {
    return "127.0.0.1:" + port;
  }

  int httpPort() {
    return port + 1;
  }

  void start(List<String> sharedFlags, IntConsumer onExit) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--id=" + id(),
                "--region=" + region(),
                "--roles=" + identity.roles(),
                "--data=" + disk.mount(),
                "--listen=" + address(),
                "--http=127.0.0.1:" + httpPort()));
    arguments.addAll(sharedFlags);
    isStopping = false;
    pauses = 0;
    becomeSteady();
    process = new SimulatedProcess(id(), onExit);
    process.start("main", () -> Main.runInSharedProcess(arguments.toArray(String[]::new)));
  }

  void kill() {
    process.kill();
  }

  private boolean isPausedForLong() {
    return pauses > 0 && Clock.nowNanos() - pausedNanos > BRIEF_PAUSE.toNanos();
  }

  private void becomeSteady() {
    steadySinceNanos = Clock.nowNanos();
    mostlySteadySinceNanos = steadySinceNanos;
  }

  @Override
  public String toString() {
    return id();
  }
}

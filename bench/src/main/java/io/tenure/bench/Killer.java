package io.tenure.bench;

import io.tenure.bench.drive.Outage;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Ends a fault's victims at its time. A silent end is SIGSTOP: their connections stay open and
 * nobody is told, as when a machine loses power. They get SIGKILL once the run is over.
 */
final class Killer implements AutoCloseable {
  private final List<ProcessHandle> victims;
  private final InstantSource clock;
  private final Instant time;
  private final FutureTask<Duration> killing;

  Killer(Workload.Fault fault, Cluster cluster, Instant start, InstantSource clock) {
    this.victims =
        cluster.killedBy(fault).stream()
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            .toList();
    this.clock = clock;
    this.time = start.plus(fault.at());
    this.killing = new FutureTask<>(() -> killInTime(fault.silent()));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    Thread.ofPlatform().name("killer").daemon().start(killing);
  }

  /** Returns how late the last signal was. */
  private Duration killInTime(boolean silent) throws IOException, InterruptedException {
    // Java has no SIGSTOP. The shell starts early, since starting it takes a while.
    List<String> command = new ArrayList<>(List.of("sh", "-c", "read go && kill \"$@\"", "sh"));
    command.add(silent ? "-STOP" : "-KILL");
    victims.forEach(victim -> command.add(Long.toString(victim.pid())));
    Process shell = new ProcessBuilder(command).start();
    try {
      Thread.sleep(Duration.between(clock.instant(), time));
      shell.outputWriter().append("go\n").flush();
      if (shell.waitFor() != 0) {
        throw new IOException(command + " failed");
      }
      return Duration.between(time, clock.instant());
    } finally {
      shell.destroy();
    }
  }

  /** A victim that lived on might have answered the probes itself. */
  void requirePunctual() throws InterruptedException {
    try {
      if (killing.get().compareTo(Outage.GRACE) > 0) {
        throw new IllegalStateException("the kill came late, by " + killing.get());
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("the kill failed: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    killing.cancel(true);
    if (!clock.instant().isBefore(time)) {
      victims.forEach(ProcessHandle::destroyForcibly);
    }
  }
}

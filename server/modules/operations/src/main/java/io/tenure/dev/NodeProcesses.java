package io.tenure.dev;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Starts, watches and stops the nodes. A signal may call for the stop at any moment. */
final class NodeProcesses {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(15);

  /** For whatever a JVM option wants written at exit. There is nobody to hand work over to. */
  private static final Duration GRACE = Duration.ofMillis(500);

  private final PrintWriter notices;
  private final List<NodeProcess> started = new ArrayList<>();
  private boolean stopped;

  NodeProcesses(PrintWriter notices) {
    this.notices = notices;
  }

  synchronized void start(NodeCommands commands) throws CannotStart, IOException {
    if (stopped) {
      throw new CannotStart("stopped before the cluster was ready");
    }
    for (DevNode node : commands.nodes()) {
      started.add(
          NodeProcess.start(
              node, commands.of(node), commands.root(), commands.folder().logOf(node)));
    }
  }

  synchronized List<NodeProcess> all() {
    return List.copyOf(started);
  }

  /**
   * Has no time limit, since a slow machine is no error; it says what it waits for instead. The
   * first report leaves out the nodes' reasons, whose advice about lost disks is wrong for a start
   * that is only slow.
   */
  void awaitReady(DevFounding founding, Path root)
      throws CannotStart, IOException, InterruptedException {
    long reportAtNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
    boolean hasReported = false;
    Optional<String> clusterId = Optional.empty();
    while (clusterId.isEmpty() || all().stream().anyMatch(each -> each.whyNotReady().isPresent())) {
      checkAlive();
      if (all().stream().allMatch(NodeProcess::answers)) {
        clusterId = founding.advance();
        if (clusterId.isPresent()) {
          giveClusterId(clusterId.get(), root);
        }
      }
      if (System.nanoTime() - reportAtNanos > 0) {
        if (hasReported) {
          all().forEach(this::reportIfNotReady);
        } else {
          notices.printf("The nodes are still starting.%n");
        }
        hasReported = true;
        reportAtNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    checkAlive();
  }

  /**
   * Adds it to the nodes' commands, and restarts those that need it because their folder is empty.
   */
  private synchronized void giveClusterId(String id, Path root) throws IOException {
    for (int i = 0; i < started.size() && !stopped; i++) {
      NodeProcess each = started.get(i).withClusterId(id);
      if (each.needsClusterId()) {
        each.process().destroyForcibly().onExit().join();
        each = NodeProcess.start(each.node(), each.command(), root, each.log());
      }
      started.set(i, each);
    }
  }

  private void reportIfNotReady(NodeProcess each) {
    each.whyNotReady()
        .ifPresent(why -> notices.printf("Still waiting for %s: %s%n", each.node().id(), why));
  }

  private synchronized void checkAlive() throws CannotStart, IOException {
    if (stopped) {
      throw new CannotStart("stopped before the cluster was ready");
    }
    for (NodeProcess each : started) {
      if (!each.process().isAlive()) {
        throw new CannotStart(
            "%s exited with status %d during start-up. The end of %s:%n%s"
                .formatted(
                    each.node().id(), each.process().exitValue(), each.log(), each.lastLogLines()));
      }
    }
  }

  /** Runs a dead node's command again, unless the cluster is stopping. */
  synchronized Optional<Process> restart(NodeProcess dead, Path root) throws IOException {
    if (stopped) {
      return Optional.empty();
    }
    NodeProcess revived = NodeProcess.start(dead.node(), dead.command(), root, dead.log());
    started.set(started.indexOf(dead), revived);
    watch(revived);
    return Optional.of(revived.process());
  }

  void reportDeaths() {
    all().forEach(this::watch);
  }

  private void watch(NodeProcess each) {
    each.process().onExit().thenRun(() -> reportDeath(each));
  }

  private synchronized void reportDeath(NodeProcess dead) {
    if (!stopped) {
      notices.printf(
          "%s exited with status %d. Its \"command\" in cluster.json starts it again.%n",
          dead.node().id(), dead.process().exitValue());
    }
  }

  /** Returns once every node is gone. All that was acknowledged is on disk, so SIGKILL is safe. */
  void stop() {
    synchronized (this) {
      stopped = true;
    }
    List<Process> processes = all().stream().map(NodeProcess::process).toList();
    processes.forEach(Process::destroy);
    exitOf(processes).completeOnTimeout(null, GRACE.toMillis(), TimeUnit.MILLISECONDS).join();
    processes.forEach(Process::destroyForcibly);
    exitOf(processes).join();
  }

  private static CompletableFuture<Void> exitOf(List<Process> processes) {
    return CompletableFuture.allOf(
        processes.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new));
  }
}

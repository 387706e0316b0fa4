package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Shim;
import io.tenure.torture.load.Edge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Disks that are slow, that fail, and that lose what they held. */
record DiskFaults(Stage stage, Cluster cluster) {
  private static final int LEAST_MILLIS = 7000;
  private static final Duration SLOW_SYNC = Duration.ofMillis(300);
  private static final int MOST_ATTEMPTS = 5;

  Trouble delaySyncs(Node victim, Duration delay) {
    stage.recorder().note("each sync of " + victim + " takes " + delay.toMillis() + " ms");
    victim.shim().delaySyncs(delay);
    return new Trouble(
        List.of(victim), false, LEAST_MILLIS, () -> victim.shim().delaySyncs(Duration.ZERO));
  }

  /** A node may give up on such a disk, by exiting or not. Once it is mended, a restart must do. */
  Trouble failWrites(Node victim, int errno) {
    stage.recorder().note("writes of " + victim + " fail with errno " + errno);
    victim.shim().failWrites(errno);
    return new Trouble(
        List.of(victim),
        false,
        LEAST_MILLIS,
        () -> {
          victim.shim().failWrites(Shim.NO_ERROR);
          stage.pause(2000, 3000);
          stage.recorder().note("  restart " + victim + ", which is " + condition(victim));
          cluster.kill(List.of(victim));
          victim.start();
        });
  }

  /** The node may refuse the disk or run on it, but not answer wrongly. Then it gets a new one. */
  Trouble corrupt(Node victim) throws IOException {
    cluster.kill(List.of(victim));
    stage.recorder().note("corrupt " + victim.disk().corrupt(stage.random()) + " of " + victim);
    victim.start();
    return new Trouble(
        List.of(victim),
        false,
        15_000,
        () -> {
          stage
              .recorder()
              .note("  replace the disk of " + victim + ", which is " + condition(victim));
          cluster.kill(List.of(victim));
          victim.disk().wipe();
          victim.start();
        });
  }

  Trouble tearLogTails(Node victim) throws IOException {
    cluster.kill(List.of(victim));
    int logs = victim.disk().tearLogTails(stage.random());
    stage.recorder().note("kill -9 " + victim + " and tear the tails of its " + logs + " logs");
    return new Trouble(List.of(victim), true, 0, victim::start);
  }

  Trouble empty(Node victim) {
    stage.recorder().note("kill -9 " + victim + " and empty its disk");
    cluster.kill(List.of(victim));
    victim.disk().wipe();
    return new Trouble(List.of(victim), true, 0, victim::start);
  }

  /** One node's power fails again and again, while it starts and while it catches up. */
  Trouble crashLoop(Node victim) {
    boolean emptied = stage.random().nextBoolean();
    stage.recorder().note("kill -9 " + victim + (emptied ? " and empty its disk" : ""));
    cluster.kill(List.of(victim));
    if (emptied) {
      victim.disk().wipe();
    }
    return new Trouble(List.of(victim), true, LEAST_MILLIS, () -> restartFitfully(victim));
  }

  private void restartFitfully(Node victim) {
    for (int round = 0; round < 3; round++) {
      victim.start();
      stage.await(Patience.LIMIT, () -> !victim.isAlive() || victim.ask("/healthz").isPresent());
      stage.pause(0, 3000);
      cluster.kill(List.of(victim));
      stage.recorder().note("  its power fails, and " + dropUnsynced(victim) + " bytes are lost");
    }
    victim.start();
  }

  private long dropUnsynced(Node node) {
    try {
      return node.disk().dropUnsynced(stage.random());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Syncs are slowed first, so that an answer given before its sync would surely be lost. */
  void cutPowerEverywhere() {
    delayAllSyncs(SLOW_SYNC);
    stage.pause(1000, 2500);
    for (int attempt = 1; !hangSyncsAmidWrites() && attempt < MOST_ATTEMPTS; attempt++) {
      stage.recorder().note("  the load has paused, so the syncs go on");
      delayAllSyncs(SLOW_SYNC);
    }
    cluster.kill(cluster.nodes());
    long lostBytes = 0;
    for (Node node : cluster.nodes()) {
      node.shim().delaySyncs(Duration.ZERO);
      lostBytes += dropUnsynced(node);
    }
    stage.recorder().note("power fails everywhere, and " + lostBytes + " unsynced bytes are lost");
    cluster.nodes().forEach(Node::start);
  }

  /**
   * From then on the disks stay as they are, however late the cut comes. Returns false if this
   * process has paused meanwhile: it carries the load and the network, so the nodes may have saved
   * all that they had, and a cut would show nothing.
   */
  private boolean hangSyncsAmidWrites() {
    var steps = new Steps();
    long fromMicros = stage.recorder().nowMicros();
    List<Edge> edges = Cluster.edgesAmong(cluster.nodes());
    steps.await(Duration.ofSeconds(20), () -> stage.probes().allServedSince(fromMicros, edges));
    delayAllSyncs(Patience.LIMIT);
    steps.await(Duration.ofSeconds(1), () -> false);
    return !steps.hasPaused;
  }

  /** Waits in short steps, to notice a pause of this process. */
  private static final class Steps {
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Duration PAUSE = Duration.ofMillis(300);

    private long lastNanos = System.nanoTime();
    boolean hasPaused;

    void await(Duration limit, BooleanSupplier condition) {
      for (long left = limit.dividedBy(STEP); left > 0 && !condition.getAsBoolean(); left--) {
        Patience.letPass(STEP);
        long nowNanos = System.nanoTime();
        hasPaused |= nowNanos - lastNanos > PAUSE.toNanos();
        lastNanos = nowNanos;
      }
    }
  }

  private void delayAllSyncs(Duration delay) {
    cluster.nodes().forEach(node -> node.shim().delaySyncs(delay));
  }

  private static String condition(Node node) {
    return node.whyNotReady().map(why -> "not ready: " + why).orElse("ready");
  }
}

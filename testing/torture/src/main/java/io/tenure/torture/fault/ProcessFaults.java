package io.tenure.torture.fault;

import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import java.time.Duration;
import java.util.List;

/** Crashes, freezes and wrong clocks. */
record ProcessFaults(Stage stage, Cluster cluster) {
  private static final List<Duration> JUMPS =
      List.of(Duration.ofSeconds(5), Duration.ofHours(2), Duration.ofDays(400));

  Trouble kill(List<Node> victims) {
    stage.recorder().note("kill -9 " + victims);
    cluster.kill(victims);
    return new Trouble(victims, true, 0, () -> victims.forEach(Node::start));
  }

  /** As when a machine dies: nobody's connection is closed. */
  Trouble killSilently(Node victim) {
    List<Node> victims = List.of(victim);
    stage.recorder().note("cut off and kill " + victim);
    cluster.isolate(victims);
    cluster.kill(victims);
    return new Trouble(
        victims,
        true,
        0,
        () -> {
          cluster.network().heal();
          victim.start();
        });
  }

  void restartAll() {
    Trouble outage = kill(cluster.nodes());
    stage.pause(0, 2000);
    outage.undo().run();
  }

  Trouble freeze(Node victim) {
    stage.recorder().note("freeze " + victim);
    victim.freeze();
    return new Trouble(List.of(victim), true, 20_000, victim::thaw);
  }

  /**
   * A tenancy lasts about 1.5 s. The first four wake after the takeover, and the rest around it.
   */
  void freezeNearLease() {
    for (int round = 0; round < 8; round++) {
      Node victim = stage.any(round % 4 == 3 ? Role.STORE : Role.HOST);
      Trouble freeze = freeze(victim);
      try (var watch = stage.watch(Fault.FREEZE_NEAR_LEASE.toString(), true, freeze.victims())) {
        stage.pause(round < 4 ? 1700 : 900, round < 4 ? 3800 : 1900);
        freeze.undo().run();
        stage.recorder().note("  thawed");
        watch.awaitService();
        stage.pause(500, 1500);
      }
    }
  }

  Trouble jumpClocks(List<Node> victims) {
    Duration size = stage.anyOf(JUMPS);
    Duration offset = stage.random().nextBoolean() ? size : size.negated();
    stage.recorder().note("wall clocks of " + victims + " jump by " + offset.toSeconds() + " s");
    victims.forEach(node -> node.shim().setClockOffset(offset));
    return new Trouble(
        List.of(),
        true,
        8000,
        () -> victims.forEach(node -> node.shim().setClockOffset(Duration.ZERO)));
  }
}

package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What an operator does on purpose: restarts, and nodes that come and go. */
record PlannedChanges(Stage stage, Cluster cluster, ProcessFaults processes) {
  private static final int RESTARTS = 4;
  private static final Duration STOP_LIMIT = Duration.ofSeconds(15);

  /** Now and then one is killed in the middle of handing over. */
  void restartInTurn() {
    for (int round = 0; round < RESTARTS; round++) {
      Node node = stage.anyNode();
      boolean isCutShort = stage.random().nextInt(4) == 0;
      stage.recorder().note((isCutShort ? "SIGTERM, and soon kill -9 " : "SIGTERM ") + node);
      try (var watch = stage.watch(Fault.ROLLING_RESTART.toString(), true, List.of(node))) {
        node.terminate();
        if (isCutShort) {
          stage.pause(50, 1200);
        } else {
          demand(STOP_LIMIT, () -> !node.isAlive(), node + " ends after SIGTERM");
        }
        cluster.kill(List.of(node));
        watch.awaitService();
        node.start();
        stage.awaitReady();
      }
    }
  }

  void join() throws IOException {
    try (var watch = stage.watch(Fault.JOIN.toString(), true, List.of())) {
      watch.awaitService();
      startNewcomer(stage.anyOf(Cluster.REGIONS));
      // Long enough for replicas and objects to start moving to it.
      stage.pause(10_000, 20_000);
    }
  }

  /**
   * A newcomer takes a node's place, and half the time something crashes meanwhile. The node is
   * then removed, unless the clients need it as an edge.
   */
  void drain() throws IOException {
    Node node = stage.random().nextInt(3) == 0 ? stage.any(Role.HOST) : stage.anyWithReplicas();
    Node newcomer = startNewcomer(node.region());
    beginDrain(node, newcomer);
    if (stage.random().nextBoolean()) {
      stage.pause(0, 3000);
      Trouble crash =
          processes.kill(List.of(stage.anyOf(List.of(node, newcomer, stage.anyNode()))));
      stage.pause(0, 3000);
      crash.undo().run();
    }
    awaitDrained(node);
    if (node.is(Role.EDGE)) {
      cancelDrain(node, newcomer);
    } else {
      remove(node, newcomer);
    }
  }

  void beginDrain(Node node, Node contact) {
    stage.recorder().note("drain " + node);
    demand(
        Patience.LIMIT,
        () -> contact.operate("drain", "--no-wait", node.id()),
        node + " may drain");
  }

  void awaitDrained(Node node) {
    demand(Patience.LIMIT, () -> isDrained(node), node + " is drained in the end");
  }

  void cancelDrain(Node node, Node contact) {
    stage.recorder().note("cancel the drain of " + node);
    demand(
        Patience.LIMIT,
        () -> contact.operate("drain", "--cancel", node.id()),
        node + " may return");
  }

  void remove(Node node, Node contact) {
    stage.recorder().note("remove " + node);
    demand(Patience.LIMIT, () -> contact.operate("remove", node.id()), node + " may be removed");
    demand(Patience.LIMIT, () -> !node.isAlive(), node + " ends once removed");
    node.start();
    demand(Patience.LIMIT, () -> !node.isAlive(), node + " is refused when it comes back");
    cluster.lose(List.of(node));
  }

  Node startNewcomer(String region) throws IOException {
    Node newcomer = cluster.add(region, List.of(Role.HOST, Role.STORE, Role.COORDINATOR));
    stage.recorder().note(newcomer + " joins");
    newcomer.start();
    stage.awaitReady();
    return newcomer;
  }

  boolean isDrained(Node node) {
    return cluster.admin("status").stream()
        .flatMap(status -> status.path("nodes").valueStream())
        .filter(each -> each.path("id").asString().equals(node.id()))
        .anyMatch(each -> each.path("state").asString().equals("drained"));
  }

  private void demand(Duration limit, BooleanSupplier condition, String claim) {
    if (!stage.recorder().observe(Promise.REPAIR, stage.await(limit, condition), claim)) {
      throw new Stage.Stuck();
    }
  }
}

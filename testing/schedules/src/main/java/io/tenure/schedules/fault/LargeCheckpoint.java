package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.net.Route;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * One follower is cut off while its group's table grows. It returns over slow links just as the
 * other follower crashes, so the only quorum waits for a checkpoint that takes over 30 s to arrive.
 */
record LargeCheckpoint(Stage stage, Workload workload) {
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(15);
  private static final long MISSED_BYTES = 9 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Workload.Rate FILLING =
      new Workload.Rate(Duration.ofMillis(20), 64 << 10, /* isLasting= */ true);
  private static final long LINK_BYTES_PER_SECOND = 256 << 10;
  private static final Duration OUTAGE = Duration.ofSeconds(60);

  void play() {
    Scheduler.sleep(TIME_TO_SETTLE);
    GroupHistory group = stage.focusOnOneGroup();
    List<Node> followers = stage.votersOf(group);
    followers.remove(group.latestLeader().orElseThrow());
    Node laggard = followers.getFirst();
    List<Route> routes = routesOf(laggard);

    stage.trace.fault("%s is cut off, and %s is filled", laggard, group);
    routes.forEach(Route::cut);
    Runnable endFilling = workload.burst(group, FILLING);
    long wantedBytes = group.committedBytes() + MISSED_BYTES;
    while (group.committedBytes() < wantedBytes && !stage.isOver()) {
      Scheduler.sleep(POLL_INTERVAL);
    }
    endFilling.run();
    Scheduler.sleep(Duration.ofSeconds(2));

    stage.trace.fault("%s is back, on links of %d KiB/s", laggard, LINK_BYTES_PER_SECOND >> 10);
    routes.forEach(route -> route.limit(LINK_BYTES_PER_SECOND));
    routes.forEach(Route::repair);
    var processes = new ProcessFaults(stage, new Aim(_ -> true, Duration.ZERO));
    List<Node> crashed = processes.killAll(List.of(followers.getLast()));
    Scheduler.sleep(OUTAGE);

    routes.forEach(route -> route.removeLimit(LINK_BYTES_PER_SECOND));
    for (Node node : crashed) {
      stage.trace.fault("%s starts", node);
      stage.cluster.start(node);
    }
  }

  private List<Route> routesOf(Node node) {
    return stage.cluster.nodes(other -> !other.equals(node)).stream()
        .flatMap(it -> Stream.of(stage.cluster.route(node, it), stage.cluster.route(it, node)))
        .toList();
  }
}

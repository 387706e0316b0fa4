package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.net.Route;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Partitions, slow links, and the bursts that fill them. Each returns once its fault is over. */
record NetworkFaults(Stage stage, Workload workload, Aim aim) {
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;
  private static final long LARGEST_BURST_BYTES_PER_SECOND = 1 << 20;
  private static final long LEAST_FILLER_BYTES = 12 << 10;

  void isolate() {
    List<Node> victim = anyNode();
    cutBothWays(victim, allBut(victim));
  }

  void split() {
    String region = anyNode().getFirst().region();
    List<Node> side =
        stage.dice.percent(40)
            ? stage.cluster.nodes(node -> node.region().equals(region))
            : stage.cluster.nodes(_ -> stage.dice.percent(50));
    cutBothWays(side, allBut(side));
  }

  void cutPartly() {
    List<Node> victim = anyNode();
    cutBothWays(victim, somePeersOf(victim));
  }

  void cutOneWay() {
    List<Node> victim = anyNode();
    List<Node> others = somePeersOf(victim);
    if (stage.dice.percent(50)) {
      cut("nothing goes from %s to %s".formatted(victim, others), routes(victim, others));
    } else {
      cut("nothing goes from %s to %s".formatted(others, victim), routes(others, victim));
    }
  }

  /** The links of one node, or all links between regions. */
  void slowLinks() {
    List<Node> all = stage.cluster.nodes(_ -> true);
    List<Node> victims = stage.dice.percent(70) ? anyNode() : all;
    long bytesPerSecond =
        stage.dice.between(SLOWEST_BYTES_PER_SECOND, 8 * SLOWEST_BYTES_PER_SECOND);
    List<Route> routes = Stream.concat(routes(victims, all), routes(all, victims)).toList();
    routes.forEach(route -> route.limit(bytesPerSecond));
    stage.lastAndUndo(
        aim,
        "the links of %s carry %d KiB/s".formatted(victims, bytesPerSecond >> 10),
        () -> routes.forEach(route -> route.removeLimit(bytesPerSecond)));
  }

  /** A group is sent more than its voters' links can carry. Other groups share those links. */
  void fullLinks() {
    GroupHistory group = stage.anyGroup();
    List<Node> voters = group.votingNodes().stream().map(stage.cluster::node).toList();
    List<Route> routes = routes(voters, voters).toList();
    long bytesPerSecond =
        stage.dice.between(SLOWEST_BYTES_PER_SECOND, 2 * SLOWEST_BYTES_PER_SECOND);
    long perSecond = stage.dice.between(20, 100);
    int bytes = (int) (stage.dice.between(2 * bytesPerSecond, 4 * bytesPerSecond) / perSecond);
    routes.forEach(route -> route.limit(bytesPerSecond));
    Runnable endBurst =
        workload.burst(group, new Workload.Rate(Duration.ofSeconds(1).dividedBy(perSecond), bytes));
    stage.lastAndUndo(
        aim,
        "the links between %s carry %d KiB/s, and %s is sent %d entries a second, of %d bytes"
            .formatted(voters, bytesPerSecond >> 10, group, perSecond, bytes),
        () -> {
          endBurst.run();
          routes.forEach(route -> route.removeLimit(bytesPerSecond));
        });
  }

  void resetConnections() {
    Node victim = anyNode().getFirst();
    stage.trace.fault("the connections of %s are reset", victim);
    stage.cluster.resetConnections(victim);
  }

  /** Many small entries, or fewer large ones. */
  void burst() {
    GroupHistory group = stage.anyGroup();
    long perSecond = stage.dice.between(20, 400);
    int bytes = (int) stage.dice.between(100, LARGEST_BURST_BYTES_PER_SECOND / perSecond);
    var rate = new Workload.Rate(Duration.ofSeconds(1).dividedBy(perSecond), bytes);
    stage.lastAndUndo(
        aim,
        "%s is sent %d entries a second, of %d bytes".formatted(group, perSecond, bytes),
        workload.burst(group, rate));
  }

  /** Writes a few megabytes that the usual trickle will not overwrite. */
  void fillTable(GroupHistory group) {
    int bytes = (int) stage.dice.between(LEAST_FILLER_BYTES, 2 * LEAST_FILLER_BYTES);
    stage.trace.fault("%s is filled with rows of %d bytes", group, bytes);
    Runnable end =
        workload.burst(
            group, new Workload.Rate(Duration.ofMillis(10), bytes, /* isLasting= */ true));
    stage.sleep(Duration.ofSeconds(5));
    end.run();
  }

  private void cutBothWays(List<Node> one, List<Node> other) {
    cut(
        "%s is cut off from %s".formatted(one, other),
        Stream.concat(routes(one, other), routes(other, one)));
  }

  private void cut(String description, Stream<Route> which) {
    List<Route> routes = which.toList();
    routes.forEach(Route::cut);
    stage.lastAndUndo(aim, description, () -> routes.forEach(Route::repair));
  }

  private Stream<Route> routes(List<Node> from, List<Node> to) {
    return from.stream()
        .flatMap(
            source ->
                to.stream()
                    .filter(target -> !target.equals(source))
                    .map(target -> stage.cluster.route(source, target)));
  }

  /** Those of one role, so that a node may lose its peers and not the map, or the other way. */
  private List<Node> somePeersOf(List<Node> victim) {
    boolean coordinators = stage.dice.percent(35);
    return stage.dice.percent(60)
        ? allBut(victim).stream().filter(node -> node.isCoordinator() == coordinators).toList()
        : stage.dice.someOf(allBut(victim));
  }

  private List<Node> anyNode() {
    return List.of(stage.victim(aim.targets()).orElseThrow());
  }

  private List<Node> allBut(List<Node> these) {
    return stage.cluster.nodes(node -> !these.contains(node));
  }
}

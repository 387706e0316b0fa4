package io.tenure.simulation;

import static java.util.Comparator.comparingDouble;

import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One cluster's life, from its first node to the loss of a region, metered stage by stage. */
final class ScaleRun {
  enum Stage {
    FORMING,
    IDLE,
    LOADED,
    HOST_LOST,
    REGION_LOST,
    COORDINATORS_LOST
  }

  /** Each figure is that of the role's worst node, counting what it sent and received. */
  record Row(
      Stage stage,
      Role role,
      int peers,
      double messagesPerSecond,
      double packetsPerSecond,
      int mostPacketsInASecond,
      double bytesPerSecond,
      String commonestKinds) {
    @Override
    public String toString() {
      return "%-18s %-12s %6d %10.0f %9.0f %7d %9.1f  %s"
          .formatted(
              stage,
              role,
              peers,
              messagesPerSecond,
              packetsPerSecond,
              mostPacketsInASecond,
              bytesPerSecond / 1000,
              commonestKinds);
    }
  }

  final ScaleCluster cluster;
  final ScaleLoad load;
  final long welcomeMillis;
  final List<Row> rows = new ArrayList<>();
  final List<Long> longestWaitsMillis = new ArrayList<>();

  ScaleRun(long seed, int nodes) {
    cluster = new ScaleCluster(seed, nodes, Duration.ofMinutes(5));
    cluster.form();
    read(Stage.FORMING);
    cluster.settle();
    cluster.network.resetMeters();
    cluster.world.runFor(10_000);
    read(Stage.IDLE);
    welcomeMillis = cluster.welcomeMillis();
    load = new ScaleLoad(cluster);
    cluster.world.runFor(10_000);
    cluster.network.resetMeters();
    load.takeLongestWaitMillis();
    carry(Stage.LOADED, List.of());
    carry(Stage.HOST_LOST, List.of(inRegion("b", cluster.alive(Role.HOST)).getFirst()));
    // The region of the coordinator's leader. A cluster of three regions needs its host back first.
    cluster.processes.forEach(process -> process.node.start());
    cluster.world.runFor(5000);
    cluster.network.resetMeters();
    carry(Stage.REGION_LOST, inRegion("a", cluster.processes));
    carry(Stage.COORDINATORS_LOST, cluster.alive(Role.COORDINATOR));
  }

  private static List<ScaleProcess> inRegion(String region, List<ScaleProcess> processes) {
    return processes.stream().filter(it -> it.node.info.getRegion().equals(region)).toList();
  }

  private void carry(Stage stage, List<ScaleProcess> victims) {
    victims.forEach(victim -> victim.node.kill());
    cluster.world.runFor(12_000);
    longestWaitsMillis.add(load.takeLongestWaitMillis());
    read(stage);
  }

  private void read(Stage stage) {
    for (Role role : List.of(Role.COORDINATOR, Role.STORE, Role.HOST, Role.EDGE)) {
      List<Meter> meters =
          cluster.alive(role).stream().map(it -> cluster.network.meters.get(it.node.id())).toList();
      if (!meters.isEmpty()) {
        rows.add(
            new Row(
                stage,
                role,
                worst(meters, Meter::peers).peers(),
                worst(meters, Meter::messagesPerSecond).messagesPerSecond(),
                worst(meters, Meter::packetsPerSecond).packetsPerSecond(),
                worst(meters, Meter::mostPacketsInASecond).mostPacketsInASecond(),
                worst(meters, Meter::bytesPerSecond).bytesPerSecond(),
                worst(meters, Meter::mostPacketsInASecond).commonestKinds()));
      }
    }
    cluster.network.resetMeters();
  }

  private static Meter worst(List<Meter> meters, ToDoubleFunction<Meter> figure) {
    return meters.stream().max(comparingDouble(figure)).orElseThrow();
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    text.append(
        "%d nodes: %d versions of the map, of %d bytes at last, in %d bytes of log%n"
            .formatted(
                cluster.processes.size(),
                cluster.newest().map().getVersion(),
                cluster.newest().map().getSerializedSize(),
                cluster.coordinators().loggedBytes()));
    text.append("A newcomer is in every map after %d ms%n".formatted(welcomeMillis));
    text.append(
        "Longest waits in ms: %s. Failed calls: %d%n"
            .formatted(longestWaitsMillis, load.failures.size()));
    text.append("Stage              Role          Peers Messages/s Packets/s    Peak      kB/s\n");
    rows.forEach(row -> text.append(row).append('\n'));
    return text.toString();
  }

  /** Prints the figures for clusters of these sizes. */
  public static void main(String[] sizes) {
    for (String nodes : sizes) {
      System.out.println(new ScaleRun(1, Integer.parseInt(nodes)));
    }
  }
}

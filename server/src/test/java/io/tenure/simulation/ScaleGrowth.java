package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.coordinator.Policy;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Three nodes and their coordinators are filled from one region, and then many more nodes join.
 * This measures how long the old objects take to spread, and what the grown cluster costs.
 */
final class ScaleGrowth {
  private static final int OBJECTS = 4000;
  private static final int BYTES_PER_OBJECT = 50_000;
  private static final int JOIN_MILLIS_PER_NODE = 60;
  private static final int LONGEST_SECONDS = 600;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ScaleCluster cluster;
  private final List<String> written = new ArrayList<>();
  private final Layout small;

  /** The real CPU time of the coordinators' timed tasks, of which the longest are plans. */
  private LongSummaryStatistics taskNanos = new LongSummaryStatistics();

  private ScaleGrowth(int nodes) {
    cluster = new ScaleCluster(1, nodes - 3, Duration.ofMinutes(5));
    cluster.policy = new Policy(3, 6, 1, Duration.ofMinutes(5));
    List<ScaleProcess> founders =
        Stream.of("a", "b", "c")
            .map(region -> cluster.add(region, List.of(Role.STORE, Role.HOST, Role.EDGE)))
            .toList();
    for (ScaleProcess coordinator : cluster.processes.subList(0, 3)) {
      coordinator.node.runner = this::time;
      coordinator.node.start();
    }
    founders.forEach(founder -> founder.node.start());
    cluster.initUntilFounded();
    cluster.world.runFor(15_000);
    fill(founders.getFirst());
    small = cluster.newest();
  }

  private void time(Runnable task) {
    long beforeNanos = THREADS.getCurrentThreadCpuTime();
    task.run();
    taskNanos.accept(THREADS.getCurrentThreadCpuTime() - beforeNanos);
  }

  private void fill(ScaleProcess edge) {
    String arguments = "{\"mark\":1,\"padBytes\":%d,\"refuse\":false}".formatted(BYTES_PER_OBJECT);
    for (int i = 0; i < OBJECTS; i++) {
      var write =
          new Invocation(
              "tape/old" + i, "append", ByteString.copyFromUtf8(arguments), false, "", "a", false);
      edge.lane()
          .call(
              new Client(),
              write,
              result -> {
                assertThat(result.code()).isEqualTo(Code.OK);
                written.add(write.object());
              });
      cluster.world.runFor(2);
    }
    cluster.world.runFor(5000);
    assertThat(written).hasSize(OBJECTS);
  }

  private void grow() {
    int joinMillis = cluster.processes.size() * JOIN_MILLIS_PER_NODE;
    for (ScaleProcess process : cluster.processes) {
      cluster.world.after(cluster.world.nanosBetween(0, joinMillis), process.node::start);
    }
    long stores =
        cluster.processes.stream()
            .filter(it -> it.has(Role.STORE) && it.node.info.getRegion().equals("a"))
            .count();
    double fullest = (double) stores;
    for (int seconds = 10; seconds <= LONGEST_SECONDS && fullest > 1.25; seconds += 10) {
      runTenSeconds();
      fullest = (double) mostOldObjectsInAShard() * stores / OBJECTS;
      System.out.printf(
          "%3d s: the fullest shard has %.2f of the mean. %s%n", seconds, fullest, costs());
    }
  }

  private int mostOldObjectsInAShard() {
    Map<Integer, Integer> counts = new HashMap<>();
    for (String object : written) {
      counts.merge(
          cluster.newest().shardOf(small.shardForNew(object, "a"), object), 1, Integer::sum);
    }
    return counts.values().stream().reduce(0, Math::max);
  }

  private void carryLoad() {
    var load = new ScaleLoad(cluster);
    runTenSeconds();
    runTenSeconds();
    assertThat(load.failures).isEmpty();
    List<Meter> meters = List.copyOf(cluster.network.meters.values());
    int callsPerSecond = ScaleLoad.CALLS_PER_SECOND * cluster.alive(Role.EDGE).size();
    // Both ends count a link or a packet.
    System.out.printf(
        "%d nodes with %d calls/s: %d links, %.0f packets/s. %s%n",
        meters.size(),
        callsPerSecond,
        meters.stream().mapToInt(Meter::peers).sum() / 2,
        meters.stream().mapToDouble(Meter::packetsPerSecond).sum() / 2,
        costs());
  }

  private void runTenSeconds() {
    cluster.network.resetMeters();
    taskNanos = new LongSummaryStatistics();
    cluster.world.runFor(10_000);
  }

  private String costs() {
    ClusterMap map = cluster.newest().map();
    Meter leader = cluster.network.meters.get(cluster.coordinators().leader().id());
    return "Map %d: %d bytes, %d in share tables, %d transfers. "
            .formatted(
                map.getVersion(),
                map.getSerializedSize(),
                map.getGroupsList().stream()
                    .mapToInt(it -> it.getShareTable().getSerializedSize())
                    .sum(),
                map.getGroupsList().stream().filter(Group::hasTransfer).count())
        + "Coordinators: %.1f ms/s, %.1f ms at once. Leader: %.0f packets/s, %.0f kB/s"
            .formatted(
                taskNanos.getSum() / 1e7,
                taskNanos.getMax() / 1e6,
                leader.packetsPerSecond(),
                leader.bytesPerSecond() / 1000);
  }

  /** Prints the figures for growing to these sizes. */
  public static void main(String[] sizes) {
    for (String nodes : sizes) {
      var growth = new ScaleGrowth(Integer.parseInt(nodes));
      growth.grow();
      growth.carryLoad();
    }
  }
}

package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Noisy machines: every node now and then stands still for most of a second. */
class NoiseTest {
  @ParameterizedTest
  @CsvSource({"1, b", "2, c"})
  void whenARegionGoesAndComesBackAmidStalls_nothingMovesBeforeAndNoCallFails(
      long seed, String region) {
    var cluster = new ScaleCluster(seed, Loss.region(3, 0, 0, 2));
    cluster.form();
    cluster.settle();
    var load = new ScaleLoad(cluster);
    long mapVersion = cluster.newest().map().getVersion();
    cluster.processes.forEach(process -> keepStalling(cluster.world, process.node));

    cluster.world.runFor(20_000);
    assertThat(cluster.newest().map().getVersion()).isEqualTo(mapVersion);
    assertThat(cluster.meters.counter("tenure.host.tenancies.lost").count()).isZero();

    List<SimNode> lost =
        cluster.processes.stream()
            .map(process -> process.node)
            .filter(node -> node.info.getRegion().equals(region))
            .toList();
    lost.forEach(SimNode::kill);
    cluster.world.runFor(25_000);
    assertThat(load.takeLongestWaitMillis()).isLessThan(10_000);
    lost.forEach(SimNode::start);
    cluster.world.runFor(25_000);

    assertThat(load.failures).isEmpty();
    assertThat(cluster.meters.counter("tenure.host.handovers").count()).isPositive();
  }

  private static void keepStalling(World world, SimNode node) {
    long startNanos = world.nanosBetween(0, 30_000);
    world.after(startNanos, node::freeze);
    world.after(
        startNanos + world.nanosBetween(200, 900),
        () -> {
          node.thaw();
          keepStalling(world, node);
        });
  }
}

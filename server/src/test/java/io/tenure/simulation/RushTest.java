package io.tenure.simulation;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every node starts in the same second. The first message to any peer takes up to two seconds more,
 * and the seeds are swamped for a while. {@code -Dtenure.scale.nodes=1000} makes it larger.
 */
class RushTest {
  private static final long RUSH_NANOS = Duration.ofSeconds(15).toNanos();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theFirstMeasurementsAreMostlyQueueing_everyShardStillGetsItsNearestNeighbour(long seed) {
    var cluster =
        new ScaleCluster(
            seed, Integer.getInteger("tenure.scale.nodes", 200), Duration.ofMinutes(5));
    World world = cluster.world;
    long calmNanos = world.nowNanos() + RUSH_NANOS;
    cluster.network.holdup =
        (receiver, isFirst) -> {
          boolean isSwamped =
              world.nowNanos() < calmNanos
                  && receiver.info.getRolesList().contains(Role.COORDINATOR);
          return world.nanosBetween(0, isFirst ? 2000 : isSwamped ? 600 : 2);
        };

    cluster.startAllAtOnce();
    world.runFor(40_000);

    Layout layout = cluster.newest();
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    assertThat(layout.map().getNodesCount()).isEqualTo(cluster.processes.size());
    assertThat(shards).hasSize(cluster.policy.initialStores()).allMatch(Group::getFounded);
    assertThat(shards.stream().map(it -> it.getHome() + layout.regionOf(it.getMembers(1))))
        .containsOnly("ab", "ba", "cd", "dc", "ed");
  }

  /** These limits hold for 703 nodes too: 60 edges, 48 hosts and 32 stores in each region. */
  @Test
  void aMinuteLaterWithNoLoad_everyNodeHasFewLinks() {
    List<List<Role>> inEachRegion = new ArrayList<>(nCopies(24, List.of(Role.EDGE)));
    inEachRegion.addAll(nCopies(20, List.of(Role.HOST)));
    inEachRegion.addAll(nCopies(12, List.of(Role.STORE)));
    var cluster = new ScaleCluster(1, inEachRegion);

    cluster.startAllAtOnce();
    cluster.world.runFor(60_000);

    assertThat(cluster.newest().groups(Group.Kind.SHARD)).isNotEmpty().allMatch(Group::getFounded);
    assertLinks(cluster, Role.EDGE, 20, 70);
    assertLinks(cluster, Role.HOST, 45, 100);
    assertLinks(cluster, Role.STORE, 65, 120);
  }

  private static void assertLinks(ScaleCluster cluster, Role role, int onAverage, int atMost) {
    Map<String, Set<String>> links = cluster.network.links(cluster.newest());
    IntSummaryStatistics counts =
        cluster.alive(role).stream()
            .mapToInt(process -> links.get(process.node.id()).size())
            .summaryStatistics();
    assertThat(counts.getAverage()).as("an average %s", role).isLessThan(onAverage);
    assertThat(counts.getMax()).as("the worst %s", role).isLessThan(atMost);
  }
}

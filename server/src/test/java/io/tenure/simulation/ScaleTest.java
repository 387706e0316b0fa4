package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.simulation.ScaleRun.Row;
import io.tenure.simulation.ScaleRun.Stage;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Role;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What no node may exceed, however large the cluster. The same limits hold for a thousand nodes,
 * which take a few minutes: {@code -Dtenure.scale.nodes=1000}.
 */
class ScaleTest {
  private static final ScaleRun RUN =
      new ScaleRun(1, Integer.getInteger("tenure.scale.nodes", 200));

  @Test
  void throughTheLossOfAHostARegionAndTheCoordinators_everyCallSucceedsInTime() {
    System.out.println(RUN);
    assertThat(RUN.cluster.refusals).isEmpty();
    assertThat(RUN.load.failures).isEmpty();
    assertThat(RUN.longestWaitsMillis).allMatch(millis -> millis < 5000);
  }

  @Test
  void whateverHappens_aCoordinatorHandlesFewPackets() {
    assertThat(rows(Role.COORDINATOR))
        .allMatch(row -> row.packetsPerSecond() < 200 && row.mostPacketsInASecond() < 500)
        .allMatch(row -> row.stage() != Stage.LOADED || row.peers() < 30);
  }

  @Test
  void whileIdle_everyNodeHasFewPeersAndPackets() {
    assertThat(RUN.rows)
        .filteredOn(row -> row.stage() == Stage.IDLE)
        .allMatch(row -> row.peers() < 60 && row.packetsPerSecond() < 150);
  }

  @Test
  void aNodeJoins_everyOtherKnowsWithinSeconds() {
    assertThat(RUN.welcomeMillis).isLessThan(5000);
  }

  @Test
  void duringFailovers_noNodeIsFloodedWithQuestions() {
    assertThat(RUN.rows)
        .allMatch(row -> row.mostPacketsInASecond() < 1000)
        .filteredOn(row -> row.stage() == Stage.HOST_LOST || row.stage() == Stage.REGION_LOST)
        .allMatch(row -> row.mostPacketsInASecond() < 450);
  }

  @Test
  void whileTheClusterForms_eachNodeGetsTheWholeMapAboutOnceAndTheLogHoldsOnlyChanges() {
    ScaleCluster cluster = RUN.cluster;
    assertThat(cluster.meters.counter("tenure.map.whole.copies").count())
        .isLessThan(1.5 * cluster.processes.size());
    ClusterMap map = cluster.newest().map();
    assertThat(cluster.coordinators().loggedBytes()).isLessThan(6L * map.getSerializedSize());
    assertThat(cluster.coordinators().loggedBytes() / map.getVersion())
        .isLessThan(map.getSerializedSize() / 5);
  }

  private static Stream<Row> rows(Role role) {
    return RUN.rows.stream().filter(row -> row.role() == role);
  }
}

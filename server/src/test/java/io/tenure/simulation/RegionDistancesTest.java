package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionDistancesTest {
  private final ScaleCluster cluster =
      new ScaleCluster(1, List.of(List.of(Role.EDGE), List.of(Role.HOST), List.of(Role.STORE)));

  @Test
  void aRegionIsSlowAsTheClusterIsFounded_itsDistancesAreCorrected_andTheMapComesToRest() {
    cluster.network.holdup =
        (receiver, _) -> receiver.info.getRegion().equals("d") ? MILLISECONDS.toNanos(200) : 0;
    cluster.startAllAtOnce();
    cluster.world.runFor(60_000);
    assertThat(cluster.newest().isLaidOut()).isTrue();
    assertThat(cluster.newest().roundTripMillis("c", "d")).isGreaterThan(200);
    assertThat(replicaRegionsOfShardIn("c")).doesNotContain("d");

    cluster.network.holdup = (_, _) -> 0;
    var load = new ScaleLoad(cluster);
    cluster.world.runFor(15_000);
    assertThat(cluster.newest().roundTripMillis("c", "d")).isBetween(40, 45);
    cluster.world.runFor(120_000);
    assertThat(replicaRegionsOfShardIn("c")).contains("d");
    assertThat(load.failures).isEmpty();

    Layout settled = cluster.newest();
    cluster.world.runFor(60_000);
    assertThat(cluster.newest().map().getDistancesList())
        .isEqualTo(settled.map().getDistancesList());
  }

  private List<String> replicaRegionsOfShardIn(String home) {
    Layout layout = cluster.newest();
    return layout.groups(Group.Kind.SHARD).stream()
        .filter(shard -> shard.getHome().equals(home))
        .flatMap(shard -> shard.getMembersList().stream())
        .map(layout::regionOf)
        .toList();
  }
}

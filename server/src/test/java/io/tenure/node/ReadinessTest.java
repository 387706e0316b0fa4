package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  @Test
  void fourthRegionsShardHasNoLeader_onlyThatRegionsEdgesWait() {
    assertThat(obstacleIn("a", List.of("a", "b", "c"), "d")).isEmpty();
    assertThat(obstacleIn("d", List.of("a", "b", "c"), "d")).isPresent();
  }

  @Test
  void oneOfTheFirstThreeRegionsHasNoShardYet_everyEdgeWaits() {
    assertThat(obstacleIn("a", List.of("a", "b"), "c")).isPresent();
  }

  @Test
  void nodeRunsNoReplicas_itWaitsOnlyIfAGroupStillNamesIt() {
    ClusterMap.Builder map = ClusterMap.newBuilder().setFormat(Formats.NEWEST).setVersion(1);
    map.addGroupsBuilder().setKind(Group.Kind.SHARD).addAllMembers(List.of("a", "b", "c"));
    var layout = new Layout(map.build());

    assertThat(Readiness.emptySeats(layout, "a")).isPresent();
    assertThat(Readiness.emptySeats(layout, "edge")).isEmpty();
  }

  private static Optional<String> obstacleIn(String region, List<String> open, String unfounded) {
    NodeInfo edge =
        NodeInfo.newBuilder().setId("edge").setRegion(region).addRoles(Role.EDGE).build();
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setFormat(Formats.NEWEST).setVersion(1).addNodes(edge);
    for (String home : open) {
      map.addGroupsBuilder().setKind(Group.Kind.SHARD).setHome(home).setFounded(true).addHosts("h");
    }
    map.addGroupsBuilder().setKind(Group.Kind.SHARD).setHome(unfounded);
    return Readiness.obstacle(new Layout(map.build()), edge);
  }
}

package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node's name is its region and its role. Shard 1 is at home in a, and shard 2 in b. */
class StandbysTest {
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .addAllNodes(
              List.of("a-edge", "a-host", "b-host", "a-store", "b-store", "b-store2", "c-store")
                  .stream()
                  .map(StandbysTest::node)
                  .toList())
          .addDistances(
              Distance.newBuilder().setFromRegion("a").setToRegion("b").setRoundTripMillis(30))
          .addGroups(Group.getDefaultInstance())
          .addGroups(shard(1, "a", "a-store", "b-store", "c-store"))
          .addGroups(shard(2, "b", "b-store2", "a-store", "c-store"));

  @Test
  void anEdgeUsesAHost_itKeepsTheHostsAndReplicasOfThatHostsOwnShard() {
    assertThat(standbysOf("a-edge", "a-host"))
        .containsOnly("a-host", "b-host", "a-store", "b-store", "c-store");
  }

  @Test
  void anEdgeIsIdle_itKeepsNone() {
    assertThat(standbysOf("a-edge")).isEmpty();
  }

  @Test
  void aHost_keepsTheReplicasEvenOfShardsThatItOnlyStandsByFor() {
    assertThat(standbysOf("a-host")).containsOnly("a-store", "b-store", "b-store2", "c-store");
  }

  @Test
  void aFollower_keepsTheOtherFollowerForAnElection() {
    assertThat(standbysOf("b-store")).containsOnly("a-store", "c-store");
  }

  @Test
  void aNodeIsRemoved_nobodyKeepsIt() {
    map.getNodesBuilder(6).setState(NodeInfo.State.REMOVED);

    assertThat(standbysOf("b-store")).containsOnly("a-store");
  }

  private Set<String> standbysOf(String id, String... inUse) {
    return Standbys.of(node(id), new Layout(map.build()), Set.of(inUse)::contains);
  }

  private static Group.Builder shard(int id, String home, String... members) {
    return Group.newBuilder()
        .setId(id)
        .setKind(Group.Kind.SHARD)
        .setHome(home)
        .addAllMembers(List.of(members))
        .addAllHosts(List.of("a-host", "b-host"));
  }

  private static NodeInfo node(String id) {
    Role role = id.contains("edge") ? Role.EDGE : id.contains("host") ? Role.HOST : Role.STORE;
    return NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).addRoles(role).build();
  }
}

package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each node is named after its region. */
class MappedGroupsTest {
  private static final List<String> NODES = List.of("home", "near", "far");

  private final ClusterMap.Builder map = ClusterMap.newBuilder().setFormat(Formats.SIXTH);
  private final Group.Builder shard =
      map.addGroupsBuilder()
          .setId(1)
          .setKind(Group.Kind.SHARD)
          .setHome("home")
          .setRefuge("far")
          .addAllMembers(NODES)
          .addAllHosts(NODES);

  MappedGroupsTest() {
    NODES.forEach(node -> map.addNodesBuilder().setId(node).setRegion(node));
    map.addDistancesBuilder().setFromRegion("home").setToRegion("near").setRoundTripMillis(30);
    map.addDistancesBuilder().setFromRegion("home").setToRegion("far").setRoundTripMillis(80);
  }

  @Test
  void aHostAtHomeStillServes_nobodyStandsIn() {
    assertThat(standInWith("far", "home")).isEmpty();
  }

  @Test
  void noHostAtHomeServes_theMemberInTheRefugeStandsIn() {
    assertThat(standInWith()).isEqualTo("far");
    assertThat(standInWith("near")).isEqualTo("far");
  }

  @Test
  void theRefugeHasRoomForOnlyAFewObjects_theMemberBesideTheRestStandsIn() {
    shard.addAllHeirWeights(List.of(0, 9, 2));

    assertThat(standInWith()).isEqualTo("near");
  }

  @Test
  void theMemberInTheRefugeIsDraining_itDoesNotStandIn() {
    map.getNodesBuilder(2).setState(NodeInfo.State.DRAINING);

    assertThat(standInWith()).isEqualTo("near");
  }

  @Test
  void anUpgradeIsUnderWay_theMapsOrderHolds() {
    map.setFormat(Formats.OLDEST_SERVED);

    assertThat(standInWith()).isEmpty();
  }

  private String standInWith(String... servingHosts) {
    var layout = new Layout(map.build());
    return new MappedGroups(() -> layout).standInOf(1, Stream.of(servingHosts));
  }
}

package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Role;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * A thousand nodes in five regions. Shard N is on the stores a-N, b-N and c-N, led by the first.
 */
class StatusTest {
  private static final int PER_REGION = 200;

  @Test
  void allAreAlive_nothingIsWrong() {
    assertThat(text(statusWith(_ -> true))).contains("1000 nodes", "Nothing is wrong.");
  }

  @Test
  void aRegionIsSilent_theWorstComesFirstAndAllFitsOnAScreenOrTwo() {
    Status status = statusWith(id -> !id.startsWith("a-") && !id.equals("b-7"));

    assertThat(status.problems())
        .containsExactly(
            "Group 7: out of service, with two replicas or all three silent.",
            "Groups 0, 1, 2, 3, 4 and 194 more: without a leader.",
            "Groups 0, 1, 2, 3, 4 and 194 more: down to two replicas, and unable to lose another.",
            "All of region a has been silent for 40 s.",
            "In region b, b-7 has been silent for 40 s.");
    assertThat(text(status).lines()).hasSizeLessThan(60);
    assertThat(new StatusText(status, /* all= */ true).text().lines()).hasSizeGreaterThan(1200);
  }

  @Test
  void noCoordinatorAnswers_saysSoAndCallsNobodyDead() {
    Status status = new Survey(Overview.newBuilder().setMap(map()).build()).status();

    assertThat(status.live()).isFalse();
    assertThat(text(status)).contains("No coordinator answers").doesNotContain("silent");
  }

  @Test
  void aNodeIsOnADetour_theCutIsReported() {
    Overview.Builder overview = Overview.newBuilder().setMap(map());
    for (NodeInfo node : overview.getMap().getNodesList()) {
      var sighting = overview.addSightingsBuilder().setNode(node.getId()).setAlive(true);
      sighting.getVitalsBuilder().setDetours(node.getId().equals("b-7") ? 2 : 0);
    }

    assertThat(new Survey(overview.build()).status().problems())
        .contains("The network has a cut. Some peers of b-7 can be reached only through other nodes.");
  }

  private static String text(Status status) {
    return new StatusText(status, /* all= */ false).text();
  }

  private static Status statusWith(Predicate<String> isAlive) {
    Overview.Builder overview = Overview.newBuilder().setMap(map());
    for (NodeInfo node : overview.getMap().getNodesList()) {
      var sighting = overview.addSightingsBuilder().setNode(node.getId());
      if (!isAlive.test(node.getId())) {
        sighting.setSilentMillis(40_000);
      } else if (sighting.setAlive(true).getNode().startsWith("a-")) {
        sighting.addLeads(Integer.parseInt(node.getId().substring(2)));
      }
    }
    return new Survey(overview.build()).status();
  }

  private static ClusterMap map() {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    for (int i = 0; i < PER_REGION; i++) {
      for (String region : List.of("a", "b", "c", "d", "e")) {
        Role role = region.compareTo("d") < 0 ? Role.STORE : Role.HOST;
        map.addNodesBuilder().setId(region + "-" + i).setRegion(region).addRoles(role);
      }
      map.addGroupsBuilder()
          .setId(i)
          .setKind(Group.Kind.SHARD)
          .addAllMembers(List.of("a-" + i, "b-" + i, "c-" + i))
          .addHosts("d-" + i);
    }
    return map.build();
  }
}

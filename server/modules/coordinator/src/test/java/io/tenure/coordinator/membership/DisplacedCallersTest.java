package io.tenure.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisplacedCallersTest {
  private final List<NodeInfo> edges = List.of(edge("a1"), edge("b1"), edge("b2"));
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder().addAllNodes(edges).addNodes(store("a")).addNodes(store("b"));
  private final Census census = new Census(0);
  private DisplacedCallers watch = new DisplacedCallers();

  @Test
  void oneOfARegionsEdgesIsSilent_nobodyIsDisplaced() {
    assertThat(isMarkedAfter(60, edges.subList(0, 2))).isFalse();
  }

  @Test
  void allOfARegionsEdgesAreSilent_theMarkOutlastsThatAndAChangeOfCoordinator() {
    assertThat(isMarkedAfter(7, edges.subList(0, 1))).isTrue();
    watch = new DisplacedCallers();

    assertThat(isMarkedAfter(290, edges)).isTrue();
    assertThat(isMarkedAfter(20, edges)).isFalse();
  }

  @Test
  void aSiteIsSilent_nobodyIsDisplaced() {
    map.addNodes(edge("s1"));

    assertThat(isMarkedAfter(60, edges)).isFalse();
  }

  private static NodeInfo store(String region) {
    return NodeInfo.newBuilder()
        .setId(region + "-store")
        .setRegion(region)
        .addRoles(Role.STORE)
        .build();
  }

  private boolean isMarkedAfter(int seconds, List<NodeInfo> reporting) {
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + 1_000_000_000);
      reporting.forEach(node -> census.note(Report.newBuilder().setNode(node).build()));
      watch.note(map, new Layout(map.build()), census);
    }
    return map.getAreCallersDisplaced();
  }

  private static NodeInfo edge(String id) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(id.substring(0, 1))
        .addRoles(Role.EDGE)
        .build();
  }
}

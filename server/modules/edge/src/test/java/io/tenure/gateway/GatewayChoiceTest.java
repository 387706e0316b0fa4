package io.tenure.gateway;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayChoiceTest {
  @Test
  void sixtySitesShareSixGateways_eachHasTen() {
    List<String> firsts = firstsOf(60, withSites(60));

    assertThat(firsts.stream().collect(groupingBy(it -> it, counting())).values())
        .hasSize(6)
        .containsOnly(10L);
  }

  @Test
  void aSiteJoins_fewOthersChangeTheirGateway() {
    for (int sites = 51; sites < 60; sites++) {
      List<String> before = firstsOf(sites, withSites(sites));
      List<String> after = firstsOf(sites, withSites(sites + 1));

      assertThat(IntStream.range(0, sites).filter(i -> !before.get(i).equals(after.get(i))))
          .hasSizeLessThan(8);
    }
  }

  @Test
  void aGatewayIsLost_itsSitesSpreadOverTheOthers() {
    Layout layout = withSites(60);
    List<List<String>> choices =
        IntStream.range(0, 60).mapToObj(i -> GatewayChoice.in("a", "s" + i, layout)).toList();

    assertThat(choices).allSatisfy(it -> assertThat(it).hasSize(3).doesNotHaveDuplicates());
    assertThat(choices.stream().collect(groupingBy(List::getFirst)).values())
        .allMatch(ofOne -> ofOne.stream().map(it -> it.get(1)).distinct().count() >= 3);
  }

  private static List<String> firstsOf(int sites, Layout layout) {
    return IntStream.range(0, sites)
        .mapToObj(i -> GatewayChoice.in("a", "s" + i, layout).getFirst())
        .toList();
  }

  private static Layout withSites(int count) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    map.addNodesBuilder().setId("a-store").setRegion("a").addRoles(Role.STORE);
    map.addGroupsBuilder()
        .setId(1)
        .setKind(Group.Kind.SHARD)
        .setHome("a")
        .setFounded(true)
        .addMembers("a-store")
        .addHosts("a-store");
    for (int i = 0; i < 8; i++) {
      map.addNodesBuilder().setId("a-edge-" + i).setRegion("a").addRoles(Role.EDGE);
    }
    for (int i = 0; i < count; i++) {
      map.addNodesBuilder().setId("s" + i).setRegion("s" + i).addRoles(Role.EDGE);
      map.addSitesBuilder().setName("s" + i).addNearestRegions("a");
    }
    return new Layout(map.build());
  }
}

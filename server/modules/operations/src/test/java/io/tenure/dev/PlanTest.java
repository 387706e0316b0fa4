package io.tenure.dev;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What dev decides before it starts anything. The system tests cover the processes. */
class PlanTest {
  @Test
  void noCountsGiven_eachRegionHasOneNodeWithEveryRole() throws CannotStart {
    List<DevNode> nodes = Layout.of(null, null, null).nodes(7400);

    assertThat(nodes).map(DevNode::id).containsExactly("a-node-1", "b-node-1", "c-node-1");
    assertThat(nodes).allMatch(node -> node.roles().size() == 4);
  }

  @Test
  void oneCountGiven_allRolesAreSeparateAndTheFirstStoresCoordinate() throws CannotStart {
    List<DevNode> nodes = Layout.of(null, null, 2).nodes(7400);

    assertThat(nodes)
        .filteredOn(node -> node.region().equals("b"))
        .map(node -> node.id() + node.roles())
        .containsExactly(
            "b-edge-1[edge]",
            "b-host-1[host]",
            "b-store-1[store, coordinator]",
            "b-store-2[store]");
  }

  @Test
  void largestLayout_portsAreDistinctAndWithin999OfTheFirstEdge() throws CannotStart {
    List<DevNode> nodes = Layout.of(100, 60, 6).nodes(7400);

    assertThat(nodes.getFirst().id()).isEqualTo("a-edge-1");
    assertThat(nodes.getFirst().httpPort()).isEqualTo(7400);
    assertThat(nodes.stream().flatMap(node -> Stream.of(node.httpPort(), node.peerPort())))
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 7400 && port <= 8399);
    assertThatThrownBy(() -> Layout.of(101, 60, 6)).hasMessageContaining("501 nodes");
  }

  @Test
  void sites_areEdgesBesideEachRegionInTurn_andFurtherFromTheOthers() throws CannotStart {
    List<DevNode> nodes = Layout.of(null, null, null).withSites(300).nodes(7400);

    assertThat(nodes.subList(3, nodes.size()))
        .hasSize(300)
        .allMatch(node -> node.roles().equals(List.of("edge")));
    assertThat(nodes.stream().flatMap(node -> Stream.of(node.httpPort(), node.peerPort())))
        .doesNotHaveDuplicates();
    assertThat(
            DevSites.names(300).stream().mapToInt(DevSites::millisOf).distinct().sorted().boxed())
        .hasSize(39)
        .startsWith(2)
        .endsWith(40);
    assertThat(RoundTrips.parse("30,80,150").withSites(List.of("s2")).asNodeOption())
        .endsWith("a-s2=48,b-s2=18,c-s2=168");
    assertThatThrownBy(() -> Layout.of(null, null, null).withSites(498))
        .hasMessageContaining("501 nodes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "30", "30,80", "30,80,150,1", "30,-80,150", "a,b,c", "30,,150"})
  void malformedRoundTrips_areRefused(String option) {
    assertThatThrownBy(() -> RoundTrips.parse(option)).hasMessageContaining("--rtt");
  }

  @Test
  void flagsPassedThrough_followAndReplaceTheDefaults() throws CannotStart {
    List<DevNode> nodes = Layout.of(null, null, 2).nodes(7400);
    var commands =
        new NodeCommands(
            Path.of("/repository"),
            new DevFolder(Path.of("/state")),
            nodes,
            RoundTrips.parse("30,80,150"),
            List.of(),
            List.of("-Xmx1g"),
            List.of("--partitions=5"));

    assertThat(commands.of(nodes.get(6)))
        .containsSequence("-Xmx1g", "-jar")
        .containsSequence("--data", "/state/a-store-1")
        .containsSequence("--seeds", "127.0.0.1:7418,127.0.0.1:7419,127.0.0.1:7420")
        .containsSequence("--rtt", "a-b=30,a-c=80,b-c=150")
        .containsSequence("--initial-stores", "6")
        .doesNotContain("--partitions")
        .endsWith("--partitions=5");
  }

  @Test
  void manyNodes_shareAThirdOfTheMachineWithinLimits() {
    assertThat(NodeCommands.heapMib(18_000, 1.0 / 12)).isEqualTo(500);
    assertThat(NodeCommands.heapMib(4_096, 1.0 / 30)).isEqualTo(256);
    assertThat(NodeCommands.heapMib(1 << 20, 1.0 / 3)).isEqualTo(10_240);
  }
}

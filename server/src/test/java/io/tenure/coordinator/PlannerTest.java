package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final Policy POLICY = new Policy(3, 5, 2, Duration.ofSeconds(60));
  private static final Map<String, Integer> ROUND_TRIPS =
      Map.of(
          "ab", 30, "ac", 80, "ad", 100, "ae", 150, "bc", 110, "bd", 125, "be", 130, "cd", 40, "ce",
          140, "de", 120);

  private final Planner planner = new Planner(POLICY);
  private final Census census = new Census(0);
  private final List<String> running = new ArrayList<>();
  private ClusterMap map =
      Planner.firstMap(
          "test", Stream.of("a-map", "b-map", "c-map").map(PlannerTest::node).toList());
  private boolean movesFinish = true;

  @Test
  void withStoresInTwoRegions_thereAreNoShards() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "b-store-2");

    assertThat(shards()).isEmpty();
  }

  @Test
  void inFiveRegions_eachShardHasItsHomeAndTheTwoNearest() {
    run(5, "a-store-1", "b-store-1", "c-store-1", "d-store-1", "e-store-1");

    assertThat(shards().stream().map(PlannerTest::regionsOf).distinct())
        .containsExactly("abc", "bac", "cda", "dca", "edb");
  }

  @Test
  void withOneRegionBetweenTheOthers_itLeadsTheWholeDirectory() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");

    assertThat(partitions().stream().map(partition -> partition.getMembers(0)))
        .containsOnly("a-store-1", "a-store-2");
  }

  @Test
  void withTwoRegionsAboutAsCentral_theyShareTheDirectory() {
    run(5, "a-store-1", "b-store-1", "c-store-1", "d-store-1", "e-store-1");

    // The longest waits are 180, 160, 180, 165 and 270 ms.
    assertThat(partitions().stream().map(Group::getHome)).containsOnly("b", "d");
  }

  @Test
  void whenHostsArrive_eachServesAShardAtHomeAndEachShardHasStandbys() {
    run(5, "a-store-1", "b-store-1", "c-store-1", "b-host-1", "c-host-1");
    List<String> hosts = Stream.iterate(1, i -> i + 1).limit(9).map(i -> "a-host-" + i).toList();
    hosts.forEach(host -> run(1, host));

    List<Group> atA = shards().stream().filter(shard -> shard.getHome().equals("a")).toList();
    assertThat(atA.stream().flatMap(shard -> shard.getHostsList().stream())).containsAll(hosts);
    assertThat(atA)
        .allSatisfy(
            shard ->
                assertThat(shard.getHostsList())
                    .contains("b-host-1", "c-host-1")
                    .hasSizeLessThan(9));
  }

  @Test
  void whenAStoreIsGoneForGood_itsReplicasMoveWithinItsRegionTwoAtATime() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");
    running.remove("a-store-1");
    movesFinish = false;

    run(55);
    assertThat(map.getGroupsList()).allMatch(group -> group.getLeaving().isEmpty());
    run(20);
    assertThat(map.getGroupsList())
        .filteredOn(group -> group.getLeaving().equals("a-store-1"))
        .hasSize(2);

    movesFinish = true;
    run(20);
    assertThat(shards())
        .allSatisfy(
            shard -> {
              assertThat(shard.getMembersList())
                  .containsExactlyInAnyOrder("a-store-2", "b-store-1", "c-store-1");
              assertThat(shard.getMembers(0)).startsWith(shard.getHome());
            });
  }

  @Test
  void whenARegionIsGoneAndNoFourthExists_noRegionGetsTwoVoters() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "b-store-2", "c-store-1");
    running.remove("c-store-1");

    run(200);

    assertThat(shards())
        .allSatisfy(shard -> assertThat(shard.getMembersList()).contains("c-store-1"));
  }

  private void run(int seconds, String... joining) {
    running.addAll(List.of(joining));
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + Duration.ofSeconds(1).toNanos());
      running.forEach(id -> census.note(report(id)));
      map = planner.plan(map, census);
    }
  }

  private Report report(String id) {
    Report.Builder report = Report.newBuilder().setNode(node(id));
    ROUND_TRIPS.forEach(
        (pair, millis) ->
            report.addDistances(
                Distance.newBuilder()
                    .setFromRegion(pair.substring(0, 1))
                    .setToRegion(pair.substring(1))
                    .setRoundTripMillis(millis)));
    for (Group group : movesFinish ? map.getGroupsList() : List.<Group>of()) {
      report.addLed(
          Report.Led.newBuilder().setGroup(group.getId()).addAllVoters(group.getMembersList()));
    }
    return report.build();
  }

  private List<Group> partitions() {
    return new Layout(map).groups(Group.Kind.PARTITION);
  }

  private List<Group> shards() {
    return new Layout(map).groups(Group.Kind.SHARD);
  }

  private static String regionsOf(Group group) {
    return String.join("", group.getMembersList().stream().map(id -> id.substring(0, 1)).toList());
  }

  private static NodeInfo node(String id) {
    Role role =
        id.contains("store") ? Role.STORE : id.contains("host") ? Role.HOST : Role.COORDINATOR;
    return NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).addRoles(role).build();
  }
}

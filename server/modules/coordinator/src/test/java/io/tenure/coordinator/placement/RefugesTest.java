package io.tenure.coordinator.placement;

import static io.tenure.wire.NodeInfo.State.DRAINING;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.Fleet;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.Spread;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the objects of a lost region, or of a lost node, would go. */
class RefugesTest {
  private static final int OBJECTS_PER_SHARD = 2000;
  private static final int REPAIR_SECONDS = 120;

  private Fleet fleet;

  @ParameterizedTest
  @CsvSource({"a b c, 2, 0.5", "a b c, 10, 0.5", "a b c d e, 10, 0.4", "a b c d e, 30, 0.37"})
  void whicheverRegionIsLost_theFirstMapSharesItsLoad(String regions, int nodes, double mostPart) {
    start(regions, nodes);

    for (String lost : regions.split(" ", -1)) {
      assertThat(refugesOf(lost).values()).allMatch(shards -> shards <= mostPart * nodes);
      assertThat(shardsOf(lost).stream().map(it -> it.getMembers(1))).doesNotHaveDuplicates();
      assertThat(mostAddedToAHost(host -> host.startsWith(lost))).isLessThan(1.2 * mostPart);
    }
  }

  @Test
  void whenANodeIsLost_noOtherGetsAQuarterOfItsLoad() {
    start("a b c d e", 10);

    assertThat(mostAddedToAHost("a-host-store-3"::equals)).isLessThan(0.25);
  }

  @Test
  void withOneShardInEachRegion_theNearestTakesItHoweverLargeTheOther() {
    start("a b c", 1);
    fleet.joinWithCores("c-host-big", 16);
    fleet.settle();

    assertThat(owners(host -> host.startsWith("a"))).containsOnlyKeys("b-host-store-0");
  }

  @Test
  void whenARegionHasMoreCores_itTakesMore() {
    start("a b c", 9);
    fleet.joinWithCores("c-host-big", 9);
    fleet.settle();

    assertThat(refugesOf("a")).isEqualTo(Map.of("b", 3L, "c", 6L));
  }

  @Test
  void whenARefugeHasVeryManyHosts_aShardUsesOnlySome() {
    start("a b c", 2);
    IntStream.range(0, 40).forEach(i -> fleet.join("b-host-" + i, "c-host-" + i));
    fleet.settle();

    assertThat(shardsOf("a")).allMatch(it -> Spread.weights(it, it.getRefuge()).size() == 16);
  }

  @Test
  void whenAllOfARegionsHostsDrain_itsObjectsGoToTheNearest() {
    start("a b c", 0);
    fleet.join("a-store-1", "a-store-2", "b-host-store-1", "c-host-store-1", "a-host-1");
    fleet.settle();
    assertThat(refugesOf("a")).containsOnlyKeys("b", "c");

    fleet.mark("a-host-1", DRAINING);
    fleet.settle();

    assertThat(shardsOf("a")).allMatch(shard -> shard.getHosts(0).startsWith("b"));
  }

  @Test
  void whenOnlyALeaderDies_theNearestMemberStaysNextInLine() {
    start("a b c", 4);
    fleet.running.remove("a-host-store-0");

    fleet.run(REPAIR_SECONDS - 10);

    assertThat(shardsOf("a")).allMatch(shard -> shard.getMembers(1).startsWith("b"));
  }

  @Test
  void whileARegionIsAway_noObjectMovesAgainAndTheLeadFollowsThemUntilItReturns() {
    start("a b c", 4);
    List<String> lost = fleet.running.keySet().stream().filter(it -> it.startsWith("a")).toList();
    Map<String, Long> owners = owners(lost::contains);
    lost.forEach(fleet.running::remove);

    fleet.run(10);
    assertThat(shardsOf("a")).allMatch(shard -> shard.getMembers(1).startsWith("b"));
    fleet.run(10);
    assertThat(shardsOf("a")).allMatch(it -> it.getMembers(1).startsWith(it.getRefuge()));
    fleet.changeCoordinator();
    assertThat(shardsOf("a")).allMatch(it -> it.getMembers(1).startsWith(it.getRefuge()));
    fleet.run(2 * REPAIR_SECONDS);
    assertThat(owners(lost::contains)).isEqualTo(owners);

    lost.forEach(fleet::join);
    fleet.run(2);
    assertThat(shardsOf("a")).allMatch(shard -> shard.getMembers(1).startsWith("b"));
  }

  @Test
  void whenARegionIsGoneForGood_itsShardsAreLedWhereTheyAreHosted() {
    start("a b c d e", 10);
    fleet.running.keySet().removeIf(node -> node.startsWith("c-host"));

    fleet.run(REPAIR_SECONDS);
    fleet.settle();

    assertThat(refugesOf("c").values()).allMatch(shards -> shards <= 4);
    assertThat(shardsOf("c"))
        .allMatch(shard -> shard.getMembers(0).startsWith(shard.getRefuge()))
        .allMatch(shard -> shard.getHosts(0).startsWith(shard.getRefuge()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 9})
  void whileARegionIsAwayAndTheOthersAreEquallyFar_noRefugeChanges(int nodes) {
    start("a b c", nodes, Map.of("ab", 30, "ac", 30));
    List<String> refuges = shardsOf("a").stream().map(Group::getRefuge).toList();
    fleet.running.keySet().removeIf(node -> node.startsWith("a"));

    for (int second = 0; second < 60; second++) {
      fleet.run(1);
      assertThat(shardsOf("a")).map(Group::getRefuge).as("at %d s", second).isEqualTo(refuges);
    }
  }

  @Test
  void whenARegionWithOnlyStoresIsBrieflySilent_itsObjectsStayInTheNearest() {
    start("a b c", 0);
    fleet.join("a-store-1", "a-store-2", "b-host-store-1", "c-host-store-1");
    fleet.settle();
    assertThat(shardsOf("a")).hasSize(2).allMatch(shard -> shard.getHosts(0).startsWith("b"));

    fleet.running.keySet().removeIf(node -> node.startsWith("a-store"));
    fleet.run(5);

    assertThat(shardsOf("a")).allMatch(shard -> shard.getHosts(0).startsWith("b"));
  }

  private void start(String regions, int nodesInEach) {
    start(regions, nodesInEach, Map.of());
  }

  private void start(String regions, int nodesInEach, Map<String, Integer> roundTripsMillis) {
    int stores = regions.split(" ", -1).length * nodesInEach;
    fleet = new Fleet(new Policy(stores, 6, 1, Duration.ofSeconds(REPAIR_SECONDS)));
    fleet.roundTripsMillis.putAll(roundTripsMillis);
    for (String region : regions.split(" ", -1)) {
      IntStream.range(0, nodesInEach).forEach(i -> fleet.join(region + "-host-store-" + i));
    }
    while (stores > 0 && fleet.shards().isEmpty()) {
      fleet.run(1);
    }
    // The first map that gives shards hosts is the first in which the directory has had leaders.
    for (int second = 0; Layout.awaitsDirectory(fleet.layout().map()); second++) {
      assertThat(second).isLessThan(10);
      fleet.run(1);
    }
  }

  private List<Group> shardsOf(String home) {
    return fleet.shards().stream().filter(shard -> shard.getHome().equals(home)).toList();
  }

  private Map<String, Long> refugesOf(String home) {
    return shardsOf(home).stream().collect(groupingBy(Group::getRefuge, counting()));
  }

  /** As a part of what a host has while all is well. */
  private double mostAddedToAHost(Predicate<String> isLost) {
    return owners(isLost).values().stream().mapToDouble(it -> it).max().orElseThrow()
        / OBJECTS_PER_SHARD;
  }

  /** How many objects each host gets of the shards whose home is with a lost leader. */
  private Map<String, Long> owners(Predicate<String> isLost) {
    return fleet.shards().stream()
        .filter(shard -> isLost.test(shard.getMembers(0)))
        .map(shard -> fleet.layout().crew(shard.getId()))
        .flatMap(
            crew ->
                IntStream.range(0, OBJECTS_PER_SHARD)
                    .mapToObj(i -> crew.choose("counter/" + i, isLost.negate()).orElseThrow()))
        .collect(groupingBy(host -> host, counting()));
  }
}

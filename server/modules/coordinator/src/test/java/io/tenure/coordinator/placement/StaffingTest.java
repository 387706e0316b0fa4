package io.tenure.coordinator.placement;

import static io.tenure.wire.NodeInfo.State.DRAINING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.coordinator.Fleet;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.Spread;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StaffingTest {
  private final Fleet fleet = new Fleet(new Policy(3, 3, 1, Duration.ofSeconds(60)));
  private final Spread spread = new Spread(fleet);

  @Test
  void whenNodesAreHostAndStoreAtOnce_eachServesJustTheShardThatItLeads() {
    startWithEach(4, "host-store");

    assertThat(fleet.shards())
        .allSatisfy(
            shard -> {
              assertThat(Spread.weights(shard, shard.getHome()))
                  .containsOnlyKeys(shard.getMembers(0));
              assertThat(shard.getHostsList())
                  .filteredOn(host -> host.startsWith(shard.getHome()))
                  .hasSize(4);
            });
  }

  @Test
  void whenHostsArrive_eachServesAShardAtHomeAndEachShardHasStandbys() {
    fleet.join("a-store-1", "a-store-2", "b-store-1", "c-store-1", "b-host-1", "c-host-1");
    fleet.run(5);
    List<String> hosts = IntStream.rangeClosed(1, 9).mapToObj(i -> "a-host-" + i).toList();
    for (String host : hosts) {
      fleet.join(host);
      fleet.run(1);
    }

    List<Group> atA = fleet.shards().stream().filter(it -> it.getHome().equals("a")).toList();
    assertThat(atA.stream().flatMap(shard -> Spread.weights(shard, "a").keySet().stream()))
        .containsAll(hosts);
    assertThat(atA)
        .allSatisfy(
            shard ->
                assertThat(shard.getHostsList())
                    .contains("b-host-1", "c-host-1")
                    .hasSizeLessThan(9));
  }

  @Test
  void whenHostsDifferInCores_theirSharesDiffer() {
    startWithEach(2, "store");
    fleet.joinWithCores("a-host-1", 2);
    fleet.joinWithCores("a-host-2", 8);
    fleet.settle();

    assertThat(spread.peakOverMean("a", "a")).isLessThan(1.1);
  }

  @Test
  void whenOneShardStaysBusy_otherHostsHelpWithIt() {
    startWithEach(4, "host-store");
    int busy = fleet.shards().getFirst().getId();
    fleet.traffic = shard -> shard.getId() == busy ? 30_000 : 10_000;

    fleet.settle();

    assertThat(spread.peakOverMean("a", "a")).isLessThan(1.2);
  }

  @Test
  void whenTrafficRisesForAllAndWobbles_theMapStandsStill() {
    startWithEach(4, "host-store");
    var random = new Random(1);
    fleet.traffic = _ -> random.nextInt(8_000, 12_000);

    assertStandsStillFor(600);
  }

  @Test
  void whenOneShardIsBusierButNoHostIsBusy_theMapStandsStill() {
    startWithEach(4, "host-store");
    fleet.cpuPercent = 20;
    fleet.traffic = shard -> shard.getId() % 4 == 0 ? 30_000 : 10_000;

    assertStandsStillFor(600);
  }

  @Test
  void whenOneShardIsBusierForAMoment_theMapStandsStill() {
    startWithEach(4, "host-store");
    fleet.traffic = _ -> 10_000;
    fleet.run(60);
    fleet.traffic = shard -> shard.getId() % 4 == 0 ? 20_000 : 10_000;

    assertStandsStillFor(20);
    fleet.traffic = _ -> 10_000;
    assertStandsStillFor(100);
  }

  @Test
  void whenAHostDies_itLeavesTheListsButNotAtOnce() {
    startWithEach(2, "host-store");
    fleet.join("a-host-9");
    fleet.run(5);
    List<List<Integer>> before = weights();
    fleet.running.remove("a-host-9");

    fleet.run(55);
    assertThat(weights()).isEqualTo(before);
    fleet.run(10);
    assertThat(fleet.shards()).noneMatch(shard -> shard.getHostsList().contains("a-host-9"));
  }

  @Test
  void whenTheLastHostDrains_itStaysAndTheMapSaysWhy() {
    startWithEach(1, "store");
    fleet.join("d-host-1");
    fleet.run(5);
    fleet.mark("d-host-1", DRAINING);

    fleet.run(5);

    assertThat(fleet.shards())
        .allMatch(shard -> shard.getHostsList().equals(List.of("d-host-1")))
        .allMatch(shard -> shard.getHindrance().contains("no other host"));
  }

  @Test
  void whenTheLastLivingHostDrains_itStaysUntilTheSilentOneIsBack() {
    startWithEach(1, "store");
    fleet.join("a-host-1", "b-host-1");
    fleet.run(5);
    fleet.running.remove("b-host-1");
    fleet.run(10);
    fleet.mark("a-host-1", DRAINING);

    fleet.run(5);
    assertThat(fleet.shards())
        .allMatch(shard -> shard.getHostsList().contains("a-host-1"))
        .allMatch(shard -> shard.getHindrance().contains("no other host"));

    fleet.join("b-host-1");
    fleet.run(5);
    assertThat(fleet.shards()).allMatch(shard -> shard.getHostsList().equals(List.of("b-host-1")));
  }

  @Test
  void whenTheLastServingHostDies_aDrainedOneServesUntilItIsBack() {
    startWithEach(1, "store");
    fleet.join("a-host-1", "b-host-1");
    fleet.run(5);
    fleet.mark("a-host-1", DRAINING);
    fleet.run(5);
    assertThat(fleet.shards()).allMatch(shard -> shard.getHostsList().equals(List.of("b-host-1")));

    fleet.running.remove("b-host-1");
    fleet.run(6);
    assertThat(fleet.shards())
        .allMatch(shard -> shard.getHostsList().contains("a-host-1"))
        .allMatch(shard -> shard.getHindrance().contains("no other host"));

    fleet.join("b-host-1");
    fleet.run(5);
    assertThat(fleet.shards()).allMatch(shard -> shard.getHostsList().equals(List.of("b-host-1")));
  }

  @Test
  void whenTheOnlyOtherHostIsInARegionWithoutAReplica_itStandsByFromTheStart() {
    startWithEach(1, "store");
    fleet.join("a-host-1", "d-host-1");

    fleet.run(5);

    assertThat(fleet.shards())
        .allSatisfy(it -> assertThat(it.getHostsList()).contains("a-host-1", "d-host-1"));
  }

  @Test
  void whenAllHostsBesideTheReplicasDie_oneInAFurtherRegionServesUntilOneIsBack() {
    startWithEach(1, "store");
    fleet.join("a-host-1", "b-host-1", "c-host-1", "d-host-1");
    fleet.run(5);
    List.of("a-host-1", "b-host-1", "c-host-1").forEach(fleet.running::remove);

    fleet.run(6);
    assertThat(fleet.shards()).allMatch(shard -> shard.getHostsList().contains("d-host-1"));

    fleet.join("a-host-1", "b-host-1", "c-host-1");
    fleet.run(5);
    assertThat(fleet.shards()).noneMatch(shard -> shard.getHostsList().contains("d-host-1"));
  }

  private void assertStandsStillFor(int seconds) {
    fleet.quietSeconds = 0;
    fleet.run(seconds);
    assertThat(fleet.quietSeconds).isEqualTo(seconds);
  }

  private void startWithEach(int count, String roles) {
    for (String region : List.of("a", "b", "c")) {
      for (int i = 0; i < count; i++) {
        fleet.join("%s-%s-%d".formatted(region, roles, i));
      }
    }
    fleet.settle();
  }

  private List<List<Integer>> weights() {
    return fleet.shards().stream().map(Group::getWeightsList).toList();
  }
}

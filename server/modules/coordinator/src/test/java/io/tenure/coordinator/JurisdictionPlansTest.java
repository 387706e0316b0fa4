package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.coordinator.membership.JurisdictionRules;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Region b is nearest to a, and outside. {@link Fleet} checks the border after every step. */
class JurisdictionPlansTest {
  private static final Jurisdiction EU = wish("eu", "eu/", "a", "c", "d");

  private final Fleet fleet = new Fleet(new Policy(3, 6, 1, Duration.ofSeconds(30)));

  @BeforeEach
  void start() {
    "abcde".chars().forEach(it -> fleet.join((char) it + "-host-1", (char) it + "-store-1"));
    fleet.settle();
  }

  private static Jurisdiction wish(String name, String prefix, String... regions) {
    return Jurisdiction.newBuilder()
        .setName(name)
        .setPrefix(prefix)
        .addAllRegions(List.of(regions))
        .build();
  }

  @Test
  void declared_itGetsShardsOfItsOwn_andNoOtherGroupChanges() {
    List<Group> before = fleet.groups();
    fleet.declare(EU);
    fleet.settle();

    assertThat(fleet.groups()).startsWith(before.toArray(Group[]::new));
    assertThat(shardsOfEu().map(Group::getHome)).containsExactly("a", "c", "d");
    Layout layout = fleet.layout();
    assertThat(layout.poolOf(layout.shardForNew("chat/eu/x", "b"))).isEqualTo(new Pool("eu", "a"));
    assertThat(layout.poolOf(layout.shardForNew("chat/x/eu/", "a"))).isEqualTo(new Pool("", "a"));
  }

  @Test
  void aRestoreHasBegun_itIsRefusedUntilThatIsComplete() {
    ClusterMap.Builder map = fleet.layout().map().toBuilder().setGeneration(1);
    assertThat(objectionToEuIn(map)).isEmpty();

    map.getRestoreBuilder().setBackup("monday");
    assertThat(objectionToEuIn(map)).get().asString().contains("a restore has begun");

    map.getRestoreBuilder().setIsComplete(true);
    assertThat(objectionToEuIn(map)).isEmpty();
  }

  private static Optional<String> objectionToEuIn(ClusterMap.Builder map) {
    return new JurisdictionRules(new Layout(map.build())).objectionTo(EU);
  }

  @Test
  void aRegionAndAllHostsAreLost_nothingSpills_untilItIsExtended() {
    fleet.declare(EU);
    fleet.settle();
    List.of("d-store-1", "a-host-1", "c-host-1", "d-host-1").forEach(fleet.running::remove);
    fleet.settle();
    assertThat(shardsOfEu()).allMatch(it -> it.getMembersList().contains("d-store-1"));

    fleet.declare(wish("eu", "", "e"));
    fleet.settle();
    assertThat(shardsOfEu())
        .allMatch(it -> it.getMembersList().contains("e-store-1"))
        .allMatch(it -> it.getHostsList().equals(List.of("e-host-1")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void nodesJoinRestartAndDrain_noReplicaOrHostIsEverOutside(int seed) {
    var random = new Random(seed);
    fleet.declare(EU);
    for (int step = 0; step < 40; step++) {
      List<String> workers =
          fleet.running.keySet().stream().filter(it -> !it.contains("map")).toList();
      String id = workers.get(random.nextInt(workers.size()));
      switch (random.nextInt(4)) {
        case 0, 1 -> fleet.join(id.replaceAll("[0-9]", "") + (2 + step));
        case 2 -> fleet.mark(id, NodeInfo.State.DRAINING);
        default -> {
          fleet.running.remove(id);
          fleet.run(random.nextInt(45));
          fleet.join(id);
        }
      }
      fleet.run(1 + random.nextInt(10));
    }
    fleet.settle();
    assertThat(shardsOfEu()).hasSizeGreaterThanOrEqualTo(3).allMatch(Group::getFounded);
  }

  @ParameterizedTest
  @CsvSource({
    "us, us/, a b, fewer than three regions",
    "us, us/, a a b, fewer than three regions",
    "us, us/, a b x, must be one of",
    "us, eu/x, a b c, in two jurisdictions",
    "us, e, a b c, in two jurisdictions",
    "us, ~, a b c, generated names",
    "US, us/, a b c, small letters",
    "us, '', e, there is no jurisdiction",
    "eu, eu/, a b c d, can only be extended",
    "eu, fr/, a c d, can only be extended"
  })
  void aWishThatIsUnsound_isRefused(String name, String prefix, String regions, String why) {
    fleet.declare(EU);
    var rules = new JurisdictionRules(fleet.layout());
    Jurisdiction wish = wish(name, prefix, regions.split(" "));

    assertThat(rules.isGranted(EU)).isTrue();
    assertThat(rules.isGranted(wish)).isFalse();
    assertThat(rules.objectionTo(wish).orElseThrow()).contains(why);
  }

  @Test
  void aDrain_isRefusedOnlyIfTheJurisdictionNeedsThatNode() {
    fleet.declare(EU);
    assertThat(objectionToDrainOf("d-store-1").orElseThrow()).contains("fewer than three regions");
    assertThat(objectionToDrainOf("b-store-1")).isEmpty();
    assertThat(objectionToDrainOf("a-host-1")).isEmpty();

    fleet.join("d-store-2");
    fleet.run(2);
    List.of("c-host-1", "d-host-1").forEach(it -> fleet.mark(it, NodeInfo.State.DRAINING));
    assertThat(objectionToDrainOf("d-store-1")).isEmpty();
    assertThat(objectionToDrainOf("a-host-1").orElseThrow()).contains("no host");
  }

  @Test
  void itsLastServingHostDies_aDrainedOneInsideServes_althoughOthersRunOutside() {
    fleet.declare(EU);
    fleet.settle();
    List.of("c-host-1", "d-host-1").forEach(it -> fleet.mark(it, NodeInfo.State.DRAINING));
    fleet.run(5);
    assertThat(shardsOfEu()).allMatch(it -> it.getHostsList().equals(List.of("a-host-1")));

    fleet.running.remove("a-host-1");
    fleet.run(6);

    assertThat(shardsOfEu()).allMatch(it -> it.getHostsList().contains("c-host-1"));
  }

  private Optional<String> objectionToDrainOf(String node) {
    return new JurisdictionRules(fleet.layout())
        .objectionToDrainOf(fleet.layout().node(node).orElseThrow());
  }

  private Stream<Group> shardsOfEu() {
    return fleet.shards().stream().filter(it -> it.getJurisdiction().equals("eu"));
  }
}

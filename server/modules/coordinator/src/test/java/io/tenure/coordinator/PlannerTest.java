package io.tenure.coordinator;

import static io.tenure.wire.NodeInfo.State.DRAINING;
import static io.tenure.wire.NodeInfo.State.REMOVED;
import static io.tenure.wire.NodeInfo.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Group;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where replicas go. */
class PlannerTest {
  private final Fleet fleet = new Fleet(new Policy(3, 5, 2, Duration.ofSeconds(60)));

  @Test
  void withStoresInTwoRegions_thereAreNoShards() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "b-store-2");

    assertThat(fleet.shards()).isEmpty();
  }

  @Test
  void inFiveRegions_eachShardHasItsHomeAndTheNearestAndAllStoresHoldAlike() {
    run(5, "a-store-1", "b-store-1", "c-store-1", "d-store-1", "e-store-1");
    fleet.settle();

    assertThat(fleet.shards().stream().map(shard -> regionsOf(shard).substring(0, 2)).distinct())
        .containsExactly("ab", "ba", "cd", "dc", "ed");
    assertThat(new Spread(fleet).replicas(_ -> true).getMax()).isLessThanOrEqualTo(7);
  }

  /**
   * The wanted outcome is a part for each other region, so that no store grows more than others.
   */
  @Test
  void inFiveRegions_aHomesSecondReplicasAreSpread_expectedToFail() {
    var large = new Fleet(new Policy(20, 6, 1, Duration.ofSeconds(60)));
    for (int i = 0; i < 20; i++) {
      large.join("%c-store-%d".formatted("abcde".charAt(i % 5), i));
    }
    large.settle();

    assertThat(large.shards().stream().filter(shard -> shard.getHome().equals("a")))
        .hasSizeGreaterThanOrEqualTo(4)
        .allMatch(shard -> regionsOf(shard).startsWith("ab"));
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

    assertThat(partitions().stream().map(Group::getHome)).containsOnly("b", "d");
  }

  @Test
  void whenTwoMoreRegionsCome_theDirectoryMovesToTheTwoMostCentral() {
    run(5, "a-store-1", "b-store-1", "c-store-1");
    run(100, "d-store-1", "e-store-1");

    // The longest waits are 180, 160, 180, 165 and 270 ms.
    assertThat(partitions().stream().map(partition -> partition.getMembers(0)))
        .containsOnly("b-store-1", "d-store-1");
  }

  @Test
  void whenAStoreIsGoneForGood_itsReplicasMoveWithinItsRegionTwoAtATime() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");
    fleet.running.remove("a-store-1");
    fleet.movesFinish = false;

    run(55);
    assertThat(moving()).isEmpty();
    run(20);
    assertThat(moving()).extracting(Group::getLeaving).containsExactly("a-store-1", "a-store-1");

    fleet.movesFinish = true;
    run(30);
    assertThat(fleet.shards())
        .allSatisfy(
            shard -> {
              assertThat(shard.getMembersList())
                  .containsExactlyInAnyOrder("a-store-2", "b-store-1", "c-store-1");
              assertThat(shard.getMembers(0)).startsWith(shard.getHome());
            });
  }

  @Test
  void whenTheLeadKeepsMoving_aStoreThatIsGoneIsStillReplaced() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");
    fleet.running.remove("a-store-1");
    fleet.movesFinish = false;

    runUnderLeaders(3);
    assertThat(moving()).isEmpty();
    runUnderLeaders(2);
    assertThat(moving()).extracting(Group::getLeaving).contains("a-store-1");
  }

  @Test
  void whenASilentStoreReturnsForAMoment_theNextLeaderCountsAfresh() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");
    fleet.running.remove("a-store-1");
    run(50);
    run(2, "a-store-1");
    fleet.running.remove("a-store-1");

    runUnderLeaders(3);

    assertThat(fleet.shards()).allMatch(it -> !it.getLeaving().equals("a-store-1"));
    assertThat(fleet.shards()).anyMatch(it -> it.getMembersList().contains("a-store-1"));
  }

  private void runUnderLeaders(int count) {
    for (int i = 0; i < count; i++) {
      fleet.changeCoordinator();
      run(19);
    }
  }

  @Test
  void whenAStoreIsRemoved_itsRepairDoesNotWait() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "c-store-1");
    fleet.running.remove("a-store-1");
    fleet.mark("a-store-1", REMOVED);

    run(1);

    assertThat(moving()).hasSize(2);
  }

  @Test
  void whenARegionIsGoneAndNoFourthExists_noRegionGetsTwoVoters() {
    run(5, "a-store-1", "a-store-2", "b-store-1", "b-store-2", "c-store-1");
    fleet.running.remove("c-store-1");

    run(200);

    assertThat(fleet.shards())
        .allSatisfy(shard -> assertThat(shard.getMembersList()).contains("c-store-1"));
  }

  @Test
  void whileAMemberIsSilentOrCatchingUp_itsGroupsAreNotLevelled() {
    run(5, "a-store-1", "b-store-1", "c-store-1");
    fleet.running.remove("c-store-1");
    run(5);

    run(30, "b-store-2");
    assertThat(fleet.movesStarted).isZero();
    fleet.groups().forEach(group -> fleet.catchingUp.add(group.getId()));
    run(30, "c-store-1");
    assertThat(fleet.movesStarted).isZero();
    fleet.catchingUp.clear();
    run(30);
    assertThat(fleet.movesStarted).isPositive();
  }

  @Test
  void whenACoordinatorDrains_anotherTakesItsSeat() {
    run(5, "a-map-2");
    fleet.mark("a-map", DRAINING);

    run(10);

    assertThat(fleet.groups().getFirst().getMembersList())
        .containsExactly("a-map-2", "b-map", "c-map");
  }

  @Test
  void whenARegionsOnlyStoreDrains_itGivesUpTheLeadAndTheMapSaysWhyItKeepsTheRest() {
    run(5, "a-store-1", "b-store-1", "c-store-1");
    fleet.mark("a-store-1", DRAINING);

    run(5);
    assertThat(fleet.shards())
        .allMatch(shard -> shard.getMembersList().indexOf("a-store-1") > 0)
        .allMatch(shard -> shard.getHindrance().contains("no other store in its region"));

    fleet.mark("a-store-1", SERVING);
    run(5);
    assertThat(fleet.shards())
        .allMatch(it -> it.getMembers(0).startsWith(it.getHome()) && it.getHindrance().isEmpty());
  }

  @Test
  void whenAReplacedLeaderWakesAndItsSeatMovesBack_itsOldWordDoesNotEndTheMove() {
    run(5, "a-store-1", "b-store-1", "c-store-1");
    Report beforeFreezing = fleet.lastReportOf("a-store-1");
    fleet.running.remove("a-store-1");
    run(200, "a-store-2");
    fleet.mark("a-store-2", DRAINING);
    fleet.movesFinish = false;

    fleet.staleReports.put("a-store-1", beforeFreezing);
    run(3, "a-store-1");

    // Otherwise a-store-2 would delete replicas that still vote.
    assertThat(fleet.groups())
        .filteredOn(group -> group.getMembersList().contains("a-store-1"))
        .isNotEmpty()
        .allSatisfy(group -> assertThat(group.getLeaving()).isEqualTo("a-store-2"));
  }

  @Test
  void whenAMovesNewcomerAndAMemberThatStaysAreBothGone_theTwoVotersLeftRepairTheGroup() {
    run(5, "a-store-1", "b-store-1", "c-store-1");
    fleet.movesFinish = false;
    fleet.mark("a-store-1", DRAINING);
    run(1, "a-store-2");
    assertThat(moving()).isNotEmpty();

    fleet.running.remove("a-store-2");
    fleet.running.remove("b-store-1");
    fleet.movesFinish = true;
    run(300, "a-store-3", "b-store-2");

    assertThat(moving()).isEmpty();
    assertThat(fleet.groups().stream().skip(1).flatMap(group -> group.getMembersList().stream()))
        .containsOnly("a-store-3", "b-store-2", "c-store-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7, 30})
  void whenAllStoresAreThereFromTheStart_noReplicaMoves(int storesPerRegion) {
    var whole = new Fleet(new Policy(5 * storesPerRegion, 6, 1, Duration.ofSeconds(60)));
    // Measured a little long, so that e is no longer nearer to d than b is.
    whole.roundTripsMillis.put("de", 126);
    for (int i = 0; i < 5 * storesPerRegion; i++) {
      whole.join("%c-store-%d".formatted("abcde".charAt(i % 5), i));
    }

    whole.settle();

    assertThat(whole.movesStarted).isZero();
  }

  private void run(int seconds, String... joining) {
    fleet.join(joining);
    fleet.run(seconds);
  }

  private List<Group> moving() {
    return fleet.groups().stream().filter(group -> !group.getLeaving().isEmpty()).toList();
  }

  private List<Group> partitions() {
    return fleet.layout().groups(Group.Kind.PARTITION);
  }

  private static String regionsOf(Group group) {
    return String.join("", group.getMembersList().stream().map(id -> id.substring(0, 1)).toList());
  }
}

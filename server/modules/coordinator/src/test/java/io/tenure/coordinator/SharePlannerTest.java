package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharePlannerTest {
  private final ModelShards shards = new ModelShards();
  private final SplittableRandom random = new SplittableRandom(1);
  private Fleet fleet;

  @AfterEach
  void everyNameIsStillReachable() {
    shards.assertThatTheMapLeadsToEveryPart(fleet.layout());
  }

  @Test
  void fromThreeStoresToTwelve_everyStoreIsNearTheMean_andNothingMovesTwice() {
    foundEmpty(1);
    int imported = inA().getFirst().getId();
    shards.bytes = part -> part.home() == imported ? 1e6 : 0;
    shards.calls = part -> part.home() == imported ? 10 : 0;

    growTo(4);

    assertNearMean(byStore(shards::bytesOf), 0.1);
    assertNearMean(byStore(shards::callsOf), 0.1);
    assertThat(shards.partsMoved).isCloseTo(768, withinPercentage(5));
  }

  @Test
  void storesJoinOneByOneAndOneRegionHasAllTheData_storesOfEveryRegionEndNearTheMean() {
    foundEmpty(1);
    int imported = inA().getFirst().getId();
    shards.bytes = part -> part.home() == imported ? 1e6 : 0;

    for (String store : stores(1, 4).sorted().toList()) {
      fleet.join(store);
      fleet.settle();
    }

    assertNearMean(byStore(shards::bytesOf), 0.15);
  }

  @Test
  void fromThreeStoresToNinetyNineAndBack_neitherTakesAStepForEachShard() {
    int perRegion = Integer.getInteger("storesPerRegion", 33);
    found(1);
    int lastFounder = fleet.shards().getLast().getId();
    double mean = shards.bytesOf(inA().getFirst()) / perRegion;

    stores(1, perRegion).forEach(fleet::join);
    int growing =
        secondsUntil(
            () -> fleet.shards().stream().allMatch(it -> shards.bytesOf(it) < 1.25 * mean + 1e6));
    shards.bytes = part -> part.home() <= lastFounder ? 1e6 : 1e3;
    stores(1, perRegion).forEach(store -> fleet.mark(store, NodeInfo.State.DRAINING));
    int shrinking = secondsUntil(() -> fleet.shards().size() == 3);

    System.out.printf("Level after %d s, and back after %d s.%n", growing, shrinking);
    assertThat(growing).isLessThan(75);
    assertThat(shrinking).isLessThan(180);
  }

  private int secondsUntil(BooleanSupplier isReached) {
    int seconds = 0;
    for (; seconds < 1200 && !isReached.getAsBoolean(); seconds++) {
      fleet.run(1);
    }
    return seconds;
  }

  @Test
  void anEmptyClusterGrows_newNamesGoToEveryShard_andNothingMoves() {
    foundEmpty(1);

    growTo(4);

    assertThat(homesOfSomeNames()).containsAll(inA().stream().map(Group::getId).toList());
    assertThat(shards.partsMoved).isZero();
  }

  @Test
  void backToThreeStores_threeShardsAreLeft_andLaterOnesGetNewIds() {
    found(1);
    growTo(4);
    shrinkTo(1);
    assertThat(fleet.shards()).hasSize(3);
    List<Integer> retired =
        fleet.layout().map().getRetiredShardsList().stream().map(Group::getId).toList();

    stores(1, 2).forEach(store -> fleet.mark(store, NodeInfo.State.SERVING));
    fleet.settle();

    assertThat(retired).hasSize(9);
    assertThat(fleet.shards()).hasSize(6).noneMatch(shard -> retired.contains(shard.getId()));
    assertNearMean(inA().stream().map(shards::bytesOf).toList(), 0.1);
  }

  @Test
  void storesAreDrainedOneAfterAnother_noShareMovesTwice() {
    found(1);
    growTo(4);
    int movedOut = shards.partsMoved;

    for (String store : stores(1, 4).toList()) {
      fleet.mark(store, NodeInfo.State.DRAINING);
      fleet.run(1);
    }
    fleet.settle();

    assertThat(fleet.shards()).hasSize(3);
    int ofAddedShards = 9 * Shares.COUNT;
    assertThat(shards.partsMoved).isLessThanOrEqualTo(2 * movedOut + ofAddedShards);
  }

  @Test
  void foundedWithTwelveStores_homesRetireToo_andNewNamesKeepTheirHomes() {
    found(4);
    assertThat(shards.partsMoved).isZero();
    List<Integer> homesBefore = homesOfSomeNames();
    shards.aborts = () -> random.nextInt(3) == 0;

    shrinkTo(3);
    assertNearMean(inA().stream().map(shards::bytesOf).toList(), 0.15);
    shrinkTo(1);

    assertThat(fleet.shards()).hasSize(3);
    assertThat(homesOfSomeNames()).isEqualTo(homesBefore);
  }

  @Test
  void oneHomeHasAllTheData_asAfterGrowingUnderAnEarlierRelease_itSheds() {
    found(4);
    int founder = inA().getFirst().getId();
    shards.bytes = part -> part.home() == founder ? 1e6 : 0;
    shards.calls = part -> part.home() == founder ? 10 : 0;

    fleet.settle();

    assertNearMean(inA().stream().map(shards::bytesOf).toList(), 0.15);
  }

  @Test
  void severalHotObjectsInOneShard_areSpread() {
    found(4);
    IntStream.range(0, 8).forEach(i -> shards.hotObjects.put("chat/" + i, 2000.0));

    fleet.settle();

    assertNearMean(inA().stream().map(shards::callsOf).toList(), 0.15);
    assertThat(shards.partsMoved).isLessThan(20);
  }

  @Test
  void oneObjectHasMostOfTheCalls_itIsNotPassedRound() {
    found(4);
    int home = inA().getFirst().getId();
    shards.hotObjects.put("chat/lobby", 50_000.0);

    fleet.settle();
    int moved = shards.partsMoved;
    fleet.run(700);

    assertThat(fleet.layout().shardOf(home, "chat/lobby")).isEqualTo(home);
    assertThat(shards.partsMoved).isEqualTo(moved);
  }

  @Test
  void callsComeInShortBurstsAtOneShardAfterAnother_nothingMoves() {
    found(2);
    for (int burst = 0; burst < 40; burst++) {
      int busy = inA().get(burst % 2).getId();
      shards.calls = part -> part.home() == busy ? 10 : 2;
      fleet.run(15);
    }

    assertThat(shards.partsMoved).isZero();
  }

  @Test
  void someShardAlwaysHasABurst_butNoneForLong_nothingMoves() {
    found(4);
    for (int burst = 0; burst < 60; burst++) {
      int busy = inA().get(burst % inA().size()).getId();
      shards.calls = part -> part.home() == busy ? 10 : 4;
      fleet.run(10);
    }

    assertThat(shards.partsMoved).isZero();
  }

  @Test
  void aBurstComesJustAfterAShardHasLongHadNoLeader_nothingMoves() {
    found(2);
    int busy = inA().getFirst().getId();
    shards.isSilent = shard -> shard == busy;
    fleet.run(40);
    shards.calls = part -> part.home() == busy ? 4 : 1;
    fleet.run(10);
    shards.isSilent = _ -> false;
    fleet.run(5);
    shards.calls = _ -> 1;
    fleet.run(100);

    assertThat(shards.partsMoved).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShardServesFewerCallsThanItDid_itGetsMoreShares_unlessTheRestAreRefused(boolean refuses) {
    found(4);
    int slow = inA().getFirst().getId();
    shards.calls = _ -> 10;
    fleet.run(100);

    shards.calls = part -> part.home() == slow ? 4 : 10;
    fleet.refusedPerSecond = refuses ? 6 * Shares.COUNT : 0;
    fleet.run(200);

    assertThat(shards.partsMoved == 0).isEqualTo(refuses);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void anImportBeginsAndAShardsLeaderKeepsChangingInASurvey_nothingMoves(int changes) {
    foundEmpty(4);
    int restless = inA().getFirst().getId();
    shards.surveySeconds = _ -> 2;
    while (!shards.isBeingRead(restless)) {
      fleet.run(1);
    }

    for (int second = 1; second <= 300; second++) {
      double bytes = 1000.0 * second;
      shards.bytes = _ -> bytes;
      if (second <= changes) {
        shards.changeLeader(restless);
      }
      fleet.run(1);
    }

    assertThat(shards.partsMoved).isZero();
  }

  @Test
  void largeShardsAreLevel_noSurveyIsUrgent_evenUnderANewCoordinator() {
    found(4);
    shards.surveySeconds = _ -> 320;
    shards.secondsOfUrgentReading = 0;

    fleet.run(1500);
    fleet.changeCoordinator();
    fleet.run(1500);

    assertThat(shards.secondsOfUrgentReading).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreJoinsLargeShards_levellingWaitsForNoSurveyAtLeisure(boolean coordinatorChanges) {
    found(1);
    shards.surveySeconds = shard -> shards.bytesOf(shard) / 2e6;

    stores(1, 2).forEach(fleet::join);
    fleet.run(3);
    if (coordinatorChanges) {
      fleet.changeCoordinator();
    }
    fleet.run(80);

    assertThat(shards.partsMoved).isPositive();
  }

  @Test
  void objectsBecomeHotDuringALongSurvey_theyAreSpreadWithoutWaitingForIt() {
    found(4);
    shards.surveySeconds = _ -> 5000;
    fleet.run(60);
    IntStream.range(0, 8).forEach(i -> shards.hotObjects.put("chat/" + i, 2000.0));

    fleet.run(300);

    assertNearMean(inA().stream().map(shards::callsOf).toList(), 0.15);
  }

  @Test
  void oneShardReallyOutgrowsTheOthers_itSheds() {
    found(4);
    int growing = inA().getFirst().getId();
    shards.surveySeconds = _ -> 20;
    shards.bytes = part -> part.home() == growing ? 2e6 : 1e6;

    fleet.run(400);

    assertNearMean(inA().stream().map(shards::bytesOf).toList(), 0.15);
  }

  @Test
  void storesAreSilentForLong_noShardRetires() {
    found(2);
    fleet.running.remove("a-store-host-1");

    fleet.run(400);

    assertThat(fleet.shards()).hasSize(6).noneMatch(Group::getIsRetiring);
    assertThat(shards.partsMoved).isZero();
  }

  @Test
  void coordinatorsKeepChangingAndTransfersAbort_theShardsStillEndLevel() {
    found(1);
    shards.aborts = () -> random.nextInt(3) == 0;
    stores(1, 4).forEach(fleet::join);
    for (int i = 0; i < 10; i++) {
      fleet.run(random.nextInt(10, 50));
      fleet.changeCoordinator();
    }

    fleet.settle();

    assertNearMean(fleet.shards().stream().map(shards::bytesOf).toList(), 0.15);
  }

  @Test
  void anOperatorMovesShares_theyStayThere_andOthersLevelTheShards() {
    found(1);
    growTo(2);
    fleet.run(300);
    int from = inA().getFirst().getId();
    int to = inA().getLast().getId();
    Wish wish = wish(from, to, 700, 1000);

    for (int seconds = 0; seconds < 60 && fleet.wish(wish).isEmpty(); seconds++) {
      fleet.run(1);
    }
    fleet.settle();

    assertThat(fleet.wish(wish)).contains(WishAnswer.getDefaultInstance());
    assertThat(IntStream.range(700, 1000))
        .allMatch(it -> fleet.layout().shardOfShare(from, it) == to);
    assertNearMean(inA().stream().map(shards::bytesOf).toList(), 0.1);
  }

  @Test
  void aWishThatCannotBeMet_isRefusedWithItsReason() {
    found(3);
    List<Integer> ids = inA().stream().map(Group::getId).toList();
    for (int seconds = 0; seconds < 20; seconds++) {
      var _ = fleet.wish(wish(ids.get(0), ids.get(1), 5, 6));
      fleet.run(1);
    }

    assertThat(refusalOf(wish(ids.get(2), ids.get(0), 5, 6)))
        .contains("only from shard " + ids.get(1));
    assertThat(refusalOf(wish(ids.get(0), 999, 0, 1))).contains("no shard 999");
    assertThat(refusalOf(wish(ids.get(0), fleet.shards().getLast().getId(), 0, 1)))
        .contains("one region");
  }

  private String refusalOf(Wish wish) {
    return fleet.wish(wish).orElseThrow().getRefusal();
  }

  private static Wish wish(int from, int to, int firstShare, int endShare) {
    var shares = new BitSet();
    shares.set(firstShare, endShare);
    return Wish.newBuilder()
        .setFromShard(from)
        .setTransfer(TransferOrder.newBuilder().setToShard(to).setShares(ShareTables.bytes(shares)))
        .build();
  }

  private void found(int storesPerRegion) {
    foundEmpty(storesPerRegion);
    // Later shards begin empty.
    int lastFounder = fleet.shards().getLast().getId();
    shards.bytes = part -> part.home() <= lastFounder ? 1e6 : 0;
    shards.calls = part -> part.home() <= lastFounder ? 1 : 0;
    fleet.settle();
  }

  private void foundEmpty(int storesPerRegion) {
    fleet = new Fleet(new Policy(3 * storesPerRegion, 6, 1, Duration.ofMinutes(5)));
    fleet.modelShards = Optional.of(shards);
    fleet.traffic = shard -> (int) shards.callsOf(shard);
    fleet.cpuPercent = 10;
    growTo(storesPerRegion);
  }

  private void growTo(int storesPerRegion) {
    stores(0, storesPerRegion).forEach(fleet::join);
    fleet.settle();
  }

  private void shrinkTo(int storesPerRegion) {
    stores(storesPerRegion, 4).forEach(store -> fleet.mark(store, NodeInfo.State.DRAINING));
    fleet.settle();
  }

  private static Stream<String> stores(int first, int end) {
    return IntStream.range(first, end)
        .boxed()
        .flatMap(i -> Stream.of("a", "b", "c").map(region -> region + "-store-host-" + i));
  }

  private List<Group> inA() {
    return fleet.shards().stream().filter(shard -> shard.getHome().equals("a")).toList();
  }

  private List<Integer> homesOfSomeNames() {
    return IntStream.range(0, 100)
        .mapToObj(i -> fleet.layout().shardForNew("chat/" + i, "a"))
        .toList();
  }

  private List<Double> byStore(ToDoubleFunction<Group> measure) {
    return stores(0, 4)
        .map(
            store ->
                fleet.shards().stream()
                    .filter(shard -> shard.getMembersList().contains(store))
                    .mapToDouble(measure)
                    .sum())
        .toList();
  }

  private static void assertNearMean(List<Double> values, double tolerance) {
    double mean = values.stream().mapToDouble(it -> it).average().orElseThrow();
    assertThat(values).allMatch(value -> Math.abs(value / mean - 1) <= tolerance, "near " + mean);
  }
}

package io.tenure.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Crew;
import io.tenure.cluster.Layout;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five hosts of four cores serve 16,000 calls a second each, for five shards. */
class ReliefTest {
  private static final List<String> HOSTS = List.of("a1", "a2", "a3", "a4", "a5");
  private static final int SHARDS = 5;
  private static final Policy POLICY = new Policy(3, 3, 1, Duration.ofSeconds(60));

  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private final Map<String, Report.Builder> reports = new HashMap<>();
  private final Census census = new Census(0);
  private final Relief relief = new Relief();

  @BeforeEach
  void layOut() {
    for (String host : HOSTS) {
      var node = NodeInfo.newBuilder().setId(host).setRegion("a").setCores(4).addRoles(Role.HOST);
      map.addNodes(node);
      reports.put(host, Report.newBuilder().setNode(node));
      keepsUp(host);
    }
    for (int shard = 1; shard <= SHARDS; shard++) {
      map.addGroupsBuilder().setId(shard).setKind(Group.Kind.SHARD).setHome("a");
    }
    pass(1);
  }

  @Test
  void hostServesTwoThirdsOfItsCalls_itsNeighboursGetTheRestEvenly() {
    isBehind("a3", 10_600);

    pass(5);

    assertThat(percentOf("a3")).isBetween(8L, 13L);
    for (String neighbour : List.of("a1", "a2", "a4", "a5")) {
      assertThat(percentOf(neighbour)).isBetween(18L, 27L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7000, 8500, 12_000, 14_000, 15_500})
  void hostIsBehind_itKeepsClearlyLessThanItServes(int callsPerSecond) {
    isBehind("a3", callsPerSecond);

    pass(5);

    long callsKept = percentOf("a3") * HOSTS.size() * 16_000 / 100;
    assertThat(callsKept).isLessThan(callsPerSecond * 9L / 10);
  }

  @Test
  void itsNeighboursHaveLittleRoom_theyGetOnlyAQuarterAtATime() {
    reports.values().forEach(it -> it.getVitalsBuilder().setCpuPercent(350).setRoomPercent(45));
    isBehind("a3", 8500);

    pass(5);

    assertThat(relief.partOf("a3")).isEqualTo(0.75);
  }

  @Test
  void hostIsBehindForFourSecondsAtATime_nothingMoves() {
    ClusterMap before = map.build();
    for (int i = 0; i < 10; i++) {
      isBehind("a3", 8000);
      pass(4);
      keepsUp("a3");
      pass(1);
      assertThat(map.build()).isEqualTo(before);
    }
  }

  @Test
  void mostHostsAreBehindOrFull_nothingMoves() {
    ClusterMap before = map.build();
    isBehind("a1", 8000);
    isBehind("a2", 8000);
    reports.get("a3").getVitalsBuilder().setRoomPercent(20);

    pass(60);

    assertThat(map.build()).isEqualTo(before);
  }

  @Test
  void hostIsFlooded_theFloodIsNotPassedOn() {
    ClusterMap before = map.build();
    isBehind("a3", 60_000);

    pass(60);

    assertThat(map.build()).isEqualTo(before);
  }

  @Test
  void hostStaysBehind_itLosesAQuarterAtATime_butNeverAll() {
    isBehind("a3", 15_000);
    pass(19);
    assertThat(relief.partOf("a3")).isEqualTo(0.75);

    pass(1);
    assertThat(relief.partOf("a3")).isEqualTo(0.5);

    isBehind("a3", 100);
    pass(60);
    assertThat(relief.partOf("a3")).isEqualTo(0.25);
  }

  @Test
  void hostIsWellAgain_itGetsAQuarterBackEachMinute_andMoreSlowlyAfterARelapse() {
    isBehind("a3", 10_600);
    pass(5);
    keepsUp("a3");
    pass(59);
    assertThat(relief.partOf("a3")).isEqualTo(0.5);
    pass(1);
    assertThat(relief.partOf("a3")).isEqualTo(0.75);

    isBehind("a3", 10_600);
    pass(5);
    keepsUp("a3");
    pass(119);
    assertThat(relief.partOf("a3")).isEqualTo(0.5);
    pass(121);
    assertThat(percentOf("a3")).isBetween(17L, 23L);
  }

  @Test
  void hostKeepsUpButHasNoRoom_itGetsNothingBack() {
    isBehind("a3", 10_600);
    pass(5);
    reports.get("a3").getVitalsBuilder().setIsBehind(false);

    pass(600);

    assertThat(relief.partOf("a3")).isEqualTo(0.5);
  }

  @Test
  void hostKeepsUpButIsPausedOften_itsObjectsGoWithinTenSeconds_andReturnOnceItIsWell() {
    isPaused("a3", 6000);
    pass(10);
    assertThat(percentOf("a3")).isZero();

    isPaused("a3", 0);
    pass(10);

    assertThat(percentOf("a3")).isBetween(17L, 23L);
  }

  @Test
  void pausedHostsNeighboursHaveLittleRoom_theyGetOnlyWhatFits() {
    reports.values().forEach(it -> it.getVitalsBuilder().setCpuPercent(200).setRoomPercent(50));
    isPaused("a3", 6000);

    pass(60);

    assertThat(relief.partOf("a3")).isEqualTo(0.5);
  }

  @Test
  void allHostsArePausedAlike_orOneOnlyNowAndThen_nothingMoves() {
    ClusterMap before = map.build();
    var random = new SplittableRandom(1);
    for (int second = 0; second < 600; second++) {
      boolean isEven = second < 300;
      HOSTS.forEach(host -> isPaused(host, random.nextInt(isEven ? 20_000 : 1500)));
      if (!isEven && second % 30 < 5) {
        isPaused("a3", 300_000);
      }
      pass(1);
      assertThat(map.build()).isEqualTo(before);
    }
  }

  @Test
  void hostIsPausedByItsOwnWork_theWorkIsNotPassedOn() {
    ClusterMap before = map.build();
    isPaused("a2", 20_000);
    reports.get("a2").getVitalsBuilder().setCpuPercent(380);
    isPaused("a3", 20_000);
    reports.get("a3").getVitalsBuilder().setServedPerSecond(60_000);

    pass(60);

    assertThat(map.build()).isEqualTo(before);
  }

  @Test
  void pausedHostLeadsAShard_itKeepsItsObjects() {
    map.getGroupsBuilder(0).addMembers("a3");
    isPaused("a3", 20_000);

    pass(60);

    assertThat(relief.partOf("a3")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 30, 45})
  void pausesWanderFromHostToHost_movesSoonStop(int seconds) {
    int moves = 0;
    for (int spell = 0; spell < 800 / seconds; spell++) {
      String host = HOSTS.get(spell % HOSTS.size());
      isPaused(host, 6000);
      pass(seconds);
      moves += relief.partOf(host) < 1 ? 1 : 0;
      isPaused(host, 0);
    }

    assertThat(moves).isLessThanOrEqualTo(4);
  }

  @Test
  void pausedHostsNeighboursAreGone_itGetsEverything() {
    isPaused("a3", 6000);
    pass(10);

    reports.keySet().retainAll(Set.of("a3"));
    pass(90);

    assertThat(percentOf("a3")).isEqualTo(100);
  }

  private void isPaused(String host, int micros) {
    reports.get(host).getVitalsBuilder().setPausedMicros(micros);
  }

  private void keepsUp(String host) {
    reports
        .get(host)
        .getVitalsBuilder()
        .setServedPerSecond(16_000)
        .setIsBehind(false)
        .setRoomPercent(120);
  }

  private void isBehind(String host, int callsPerSecond) {
    reports
        .get(host)
        .getVitalsBuilder()
        .setServedPerSecond(callsPerSecond)
        .setIsBehind(true)
        .setRoomPercent(0);
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      census.advanceTo(census.nowNanos() + Duration.ofSeconds(1).toNanos());
      reports.values().forEach(report -> census.note(report.build()));
      var workforce = new Workforce(new Layout(map.build()), census, POLICY, Set.of());
      relief.note(census, workforce);
      new Staffing(workforce, relief).assignHosts(map);
    }
  }

  private long percentOf(String host) {
    var layout = new Layout(map.build());
    long owned = 0;
    for (int shard = 1; shard <= SHARDS; shard++) {
      Crew crew = layout.crew(shard);
      owned +=
          IntStream.range(0, Shares.COUNT)
              .filter(share -> crew.chooseForShare(share, _ -> true).orElseThrow().equals(host))
              .count();
    }
    return 100 * owned / (SHARDS * Shares.COUNT);
  }
}

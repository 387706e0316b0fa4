package io.tenure.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Crew;
import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each host at home in a uses one core for the shard, and every host has seven to spare. */
class HeirWeightsTest {
  private static final int SHARD = 1;
  private static final List<String> HOSTS = List.of("a1", "a2", "a3", "b1", "c1");
  private static final Predicate<String> REGION_LOST = Set.of("b1", "c1")::contains;
  private static final Predicate<String> HOST_LOST = Predicate.not("a1"::equals);

  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private final Map<String, Report.Builder> reports = new HashMap<>();
  private final Census census = new Census(0);
  private final HeirWeights weights = new HeirWeights();

  @BeforeEach
  void layOut() {
    for (String host : HOSTS) {
      var node = NodeInfo.newBuilder().setId(host).setRegion(host.substring(0, 1)).setCores(8);
      map.addNodes(node);
      Report.Builder report = Report.newBuilder().setNode(node);
      report.getVitalsBuilder().setCpuPercent(100).setRoomPercent(700);
      reports.put(host, host.startsWith("a") ? report.putTraffic(SHARD, 10_000) : report);
    }
    map.addGroupsBuilder()
        .setId(SHARD)
        .setKind(Group.Kind.SHARD)
        .setHome("a")
        .setRefuge("b")
        .addAllHosts(HOSTS)
        .addAllWeights(List.of(1, 1, 1, 1, 0));
  }

  @Test
  void everyHeirHasRoom_theMapSaysNothing_andTheRefugeTakesAll() {
    pass(10);

    assertThat(map.getGroups(0).getHeirWeightsList()).isEmpty();
    assertThat(percentOf("b1", REGION_LOST)).isEqualTo(100);
  }

  @Test
  void refugeHasRoomForHalf_theRestGoesBeyond_andNoOwnerChanges() {
    List<String> owners = choices(_ -> true);
    setRoom("b1", 284);

    pass(3);

    assertThat(percentOf("b1", REGION_LOST)).isBetween(44L, 56L);
    assertThat(choices(_ -> true)).isEqualTo(owners);
    assertThat(choices(HOST_LOST)).containsOnly("a2", "a3");
  }

  @Test
  void callsAreFewButCostly_aFullRefugeStillTakesNextToNothing() {
    setCallsAtHome(150);
    setRoom("b1", 0);

    pass(3);

    assertThat(percentOf("b1", REGION_LOST)).isLessThan(10);
  }

  @Test
  void thereAreHardlyAnyCalls_theRefugeTakesAllHoweverFull() {
    setCallsAtHome(2);
    setRoom("b1", 0);

    pass(10);

    assertThat(percentOf("b1", REGION_LOST)).isEqualTo(100);
  }

  @Test
  void neighbourIsFull_theOtherTakesALostHostsObjects() {
    long ownPercent = percentOf("a2", _ -> true);
    setRoom("a2", 0);

    pass(3);

    assertThat(percentOf("a2", HOST_LOST)).isBetween(ownPercent, ownPercent + 3);
  }

  @Test
  void refugeIsWarmingUp_itTakesNextToNothing_unlessNobodyElseIsLeft() {
    reports.get("b1").getVitalsBuilder().setObstacle("this node is warming up");

    pass(3);

    assertThat(percentOf("b1", REGION_LOST)).isLessThan(5);
    assertThat(percentOf("b1", "b1"::equals)).isEqualTo(100);
  }

  @Test
  void eachShare_hasOneStandbyNextInLine_whichIsTheOneThatEdgesChoose() {
    setRoom("b1", 284);
    pass(3);

    List<String> chosen = choices(REGION_LOST);
    Crew crew = crew();
    for (int share = 0; share < Shares.COUNT; share++) {
      for (String host : List.of("b1", "c1")) {
        assertThat(crew.isNextInLine(host, share)).isEqualTo(chosen.get(share).equals(host));
      }
    }
  }

  @Test
  void roomDipsForTwoSecondsAtATime_theMapStaysAsItIs() {
    for (int i = 0; i < 5; i++) {
      setRoom("b1", 0);
      pass(2);
      assertThat(map.getGroups(0).getHeirWeightsList()).isEmpty();
      setRoom("b1", 700);
      pass(1);
    }
  }

  @Test
  void standbyFillsUpInAFailover_theWeightsStandStillUntilTheObjectsAreHome() {
    Report.Builder lost = reports.remove("a1");
    pass(2);
    setRoom("b1", 0);
    pass(10);
    reports.put("a1", lost);
    reports.get("b1").putTraffic(SHARD, 10_000);
    pass(10);
    assertThat(percentOf("b1", REGION_LOST)).isEqualTo(100);

    reports.get("b1").clearTraffic();
    pass(3);
    assertThat(percentOf("b1", REGION_LOST)).isLessThan(5);
  }

  @Test
  void roomComesBack_soDoesTheUsualLine() {
    setRoom("b1", 0);
    pass(3);
    setRoom("b1", 700);
    pass(3);

    assertThat(map.getGroups(0).getHeirWeightsList()).isEmpty();
  }

  private void setCallsAtHome(int perSecond) {
    List.of("a1", "a2", "a3").forEach(host -> reports.get(host).putTraffic(SHARD, perSecond));
  }

  private void setRoom(String host, int percent) {
    reports.get(host).getVitalsBuilder().setRoomPercent(percent);
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      census.advanceTo(census.nowNanos() + Duration.ofSeconds(1).toNanos());
      reports.values().forEach(report -> census.note(report.build()));
      weights.note(map, census, new Layout(map.build()));
    }
  }

  private Crew crew() {
    return new Layout(map.build()).crew(SHARD);
  }

  private List<String> choices(Predicate<String> isUsable) {
    Crew crew = crew();
    return IntStream.range(0, Shares.COUNT)
        .mapToObj(share -> crew.chooseForShare(share, isUsable).orElseThrow())
        .toList();
  }

  private long percentOf(String host, Predicate<String> isUsable) {
    return 100 * choices(isUsable).stream().filter(host::equals).count() / Shares.COUNT;
  }
}

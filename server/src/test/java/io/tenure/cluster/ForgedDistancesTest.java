package io.tenure.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.Distances;
import io.tenure.coordinator.membership.Sites;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Echo;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Whoever has the key of the edge and host in region b lies about the distance to region a. */
class ForgedDistancesTest {
  private static final NodeInfo STORE_A = node("a-store", Role.STORE);
  private static final NodeInfo STORE_B = node("b-store", Role.STORE);
  private static final NodeInfo EDGE_B =
      node("b-edge", Role.EDGE).toBuilder().addRoles(Role.HOST).build();

  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .addAllNodes(List.of(STORE_A, EDGE_B))
          .addGroups(Group.newBuilder().setKind(Group.Kind.PARTITION));
  private final Distances distances = new Distances(new Policy(3, 1, 1, Duration.ofMinutes(1)));
  private final Census census = new Census(0);
  private final ManualLoop loop = new ManualLoop();
  private final Surveyor surveyor =
      new Surveyor(
          new Context(
              STORE_A,
              Address.member(STORE_A.getId()),
              loop,
              (_, _) -> {},
              new Random(1),
              this::layout,
              new SimpleMeterRegistry()));

  @Test
  void inAReport_onlyTheStoresWordCounts() {
    map.addNodes(STORE_B);

    report(EDGE_B, List.of(fromBToA(60_000)));
    report(STORE_B, List.of(fromBToA(30)));

    assertThat(layout().roundTripMillis("a", "b")).isEqualTo(30);
  }

  @Test
  void inAReportFromARegionWithoutAStore_noTimerIsRaisedAndAStoreMeasuresAgain() {
    report(EDGE_B, List.of(fromBToA(60_000)));
    assertThat(layout().roundTripMillis("a", "b")).isEqualTo(60_000);
    assertThat(layout().timeouts()).isEqualTo(Timeouts.DEFAULT);

    map.addNodes(STORE_B);
    report(STORE_B, List.of(fromBToA(30)));

    assertThat(layout().roundTripMillis("a", "b")).isEqualTo(30);
  }

  @Test
  void inLateEchoes_noTimerIsRaisedAndAStoreMeasuresAgain() {
    echoThrice(EDGE_B, Duration.ofSeconds(5));
    report(STORE_A, surveyor.findings());
    assertThat(layout().timeouts()).isEqualTo(Timeouts.DEFAULT);

    map.addNodes(STORE_B);
    report(STORE_B, List.of());
    echoThrice(EDGE_B, Duration.ZERO);
    echoThrice(STORE_B, Duration.ofMillis(30));
    report(STORE_A, surveyor.findings());

    assertThat(layout().roundTripMillis("a", "b")).isEqualTo(30);
  }

  @Test
  void inAReportFromASite_noDistanceCountsAtAll() {
    NodeInfo site = node("s-edge", Role.EDGE);
    map.addNodes(site);

    report(site, List.of(fromBToA(60_000).toBuilder().setFromRegion("s").build()));

    assertThat(map.getDistancesList()).isEmpty();
  }

  @Test
  void inASitesOrder_onlyRegionsCount_eachOnce() {
    NodeInfo site = node("s-edge", Role.EDGE);
    map.addNodes(site);
    Report.Builder said = Report.newBuilder().setNode(site);
    said.addAllNearestRegions(List.of("nowhere", "b", "s", "b", "a"));

    census.note(ReportCheck.crediblePartOf(said.build(), layout()));
    Sites.note(map, layout(), census);

    assertThat(layout().regionsNear("s")).containsExactly("b", "a");
  }

  @Test
  void anEarlierReleaseHasMeasuredASite_itsDistancesGo() {
    map.addNodes(node("s-edge", Role.EDGE));
    map.addDistances(fromBToA(5).toBuilder().setFromRegion("s").setIsUnverified(true));

    report(STORE_A, List.of());

    assertThat(map.getDistancesList()).isEmpty();
  }

  private void echoThrice(NodeInfo from, Duration roundTrip) {
    long sentNanos = loop.nanoTime() - roundTrip.toNanos();
    for (int i = 0; i < 3; i++) {
      surveyor.receive(
          Address.member(from.getId()),
          Echo.newBuilder().setReturning(true).setSentNanos(sentNanos).build());
    }
  }

  private void report(NodeInfo from, List<Distance> found) {
    Report report = Report.newBuilder().setNode(from).addAllDistances(found).build();
    census.note(ReportCheck.crediblePartOf(report, layout()));
    distances.note(map, census);
  }

  private Layout layout() {
    return new Layout(map.build());
  }

  private static Distance fromBToA(int millis) {
    return Distance.newBuilder()
        .setFromRegion("b")
        .setToRegion("a")
        .setRoundTripMillis(millis)
        .build();
  }

  private static NodeInfo node(String id, Role role) {
    return NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).addRoles(role).build();
  }
}

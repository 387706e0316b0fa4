package io.tenure.simulation;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reports and the map when those who pass them on fail. Any silence of 4 s would move replicas. */
class RelayTest {
  private final ScaleCluster cluster = new ScaleCluster(1, 100, Duration.ofSeconds(4));
  private final World world = cluster.world;

  @BeforeEach
  void form() {
    cluster.form();
    cluster.settle();
    cluster.network.resetMeters();
    world.runFor(3000);
  }

  /** It still reaches the coordinators, so its own replicas have no reason to move either. */
  @Test
  void aRelayIsDeadToAllWhoReportThroughIt_nothingMovesAndChangesStillReachEveryNode() {
    ClusterMap before = cluster.newest().map();
    String relay = busiestStore().node.id();

    cluster.network.drops =
        (from, to) ->
            (from.equals(relay) && !isTrusted(to)) || (to.equals(relay) && !isTrusted(from));
    world.runFor(15_000);

    assertThat(cluster.newest().map()).isEqualTo(before);
    assertNewcomerIsKnownEverywhere();
  }

  @Test
  void aRelayAnswersButPassesNoReportOn_nothingMoves() {
    ClusterMap before = cluster.newest().map();
    String relay = busiestStore().node.id();
    var omitted = new AtomicInteger();

    cluster.network.omits =
        (from, message) -> {
          boolean isRelayed =
              from.equals(relay)
                  && message instanceof Reports bundle
                  && bundle.getReportsList().stream()
                      .anyMatch(report -> !report.getNode().getId().equals(relay));
          omitted.addAndGet(isRelayed ? 1 : 0);
          return isRelayed;
        };
    world.runFor(40_000);

    assertThat(omitted).hasPositiveValue();
    assertThat(cluster.newest().map()).isEqualTo(before);
  }

  @Test
  void aRelayDies_nobodyElseIsTakenForDeadAndChangesStillReachEveryNode() {
    SimNode relay = busiestStore().node;

    relay.kill();

    assertOthersKeepTheirDuties(relay.id(), 15_000);
    assertNewcomerIsKnownEverywhere();
  }

  @Test
  void aRelayAnswersButReachesNoCoordinator_nobodyElseIsTakenForDead() {
    String relay = busiestStore().node.id();

    cluster.network.drops = (from, to) -> from.equals(relay) && to.contains("coordinator");

    assertOthersKeepTheirDuties(relay, 40_000);
  }

  @Test
  void onlyDirectQuestionsGetThrough_nothingMoves() {
    ClusterMap before = cluster.newest().map();
    String leader = cluster.coordinators().leader().id();

    cluster.network.drops = (from, to) -> !from.equals(leader) && !to.equals(leader);
    world.runFor(30_000);

    assertThat(cluster.newest().map()).isEqualTo(before);
  }

  @Test
  void everyCoordinatorFreezesForAWhile_nothingMoves() {
    ClusterMap before = cluster.newest().map();

    cluster.alive(Role.COORDINATOR).forEach(coordinator -> coordinator.node.freeze());
    world.runFor(20_000);
    cluster.alive(Role.COORDINATOR).forEach(coordinator -> coordinator.node.thaw());
    world.runFor(15_000);

    assertThat(cluster.newest().map()).isEqualTo(before);
    assertNewcomerIsKnownEverywhere();
  }

  @Test
  void aStoreReallyDies_itsReplicasMove() {
    SimNode store = cluster.alive(Role.STORE).getLast().node;

    store.kill();
    world.runFor(40_000);

    assertThat(cluster.newest().map().getGroupsList())
        .noneMatch(group -> group.getMembersList().contains(store.id()));
  }

  @Test
  void aNodeRestartsWithAMapThatDiffers_itNoticesAtTheNextChangeAndGetsTheRightOne() {
    ScaleProcess odd = cluster.alive(Role.EDGE).getLast();
    odd.node.kill();
    odd.layout = new Layout(odd.layout.map().toBuilder().removeNodes(0).build());
    odd.node.start();

    assertNewcomerIsKnownEverywhere();
    assertThat(cluster.meters.counter("tenure.map.divergences").count()).isEqualTo(1);
  }

  @Test
  void theCoordinatorsAreDownWhenANodeRestartsWithAnOldMap_itCatchesUpFromItsRegion() {
    ScaleProcess late = cluster.alive(Role.EDGE).getLast();
    late.node.kill();
    assertNewcomerIsKnownEverywhere();
    cluster.alive(Role.COORDINATOR).forEach(coordinator -> coordinator.node.kill());

    late.node.start();
    world.runFor(3000);

    assertThat(late.layout.map())
        .isEqualTo(
            cluster.newest().map().toBuilder().clearIdSecret().setHidesIdSecret(true).build());
  }

  @Test
  void aNodeTakesTheIdOfOneInAnotherRegion_theRefusalFindsItThroughTheRelays() {
    SimNode first = cluster.alive(Role.EDGE).getFirst().node;
    first.kill();

    cluster.add(first.info.toBuilder().setRegion("e").build()).node.start();
    world.runFor(3000);

    assertThat(cluster.refusals).isNotEmpty().allMatch(why -> why.contains("belongs to a node in"));
  }

  /** The relay is a store, so its own replicas move. Whoever is taken for dead loses every duty. */
  private void assertOthersKeepTheirDuties(String relay, int millis) {
    Set<String> others = nodesWithDuties();
    others.remove(relay);
    for (int passed = 0; passed < millis; passed += 100) {
      world.runFor(100);
      assertThat(nodesWithDuties()).containsAll(others);
    }
  }

  private static boolean isTrusted(String node) {
    return node.contains("store") || node.contains("coordinator");
  }

  private Set<String> nodesWithDuties() {
    Set<String> nodes = new HashSet<>();
    for (Group group : cluster.newest().map().getGroupsList()) {
      nodes.addAll(group.getMembersList());
      nodes.addAll(group.getHostsList());
    }
    return nodes;
  }

  private void assertNewcomerIsKnownEverywhere() {
    assertThat(cluster.welcomeMillis()).isLessThan(5000);
  }

  /** Relays are stores. */
  private ScaleProcess busiestStore() {
    List<ScaleProcess> stores = cluster.alive(Role.STORE);
    ScaleProcess busiest = stores.stream().max(comparingInt(this::peersOf)).orElseThrow();
    assertThat(peersOf(busiest)).isGreaterThan(5);
    return busiest;
  }

  private int peersOf(ScaleProcess process) {
    return cluster.network.meters.get(process.node.id()).peers();
  }
}

package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.EarlierFormats;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.IdSecret;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.Wish;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The coordinator a leads, and all that it proposes commits. */
class CoordinatorTest {
  private static final ClusterMap FIRST =
      Planner.firstMap("ours", Stream.of("a", "b", "c").map(CoordinatorTest::info).toList());

  private final ManualLoop loop = new ManualLoop();
  private MemoryTable table = new MemoryTable();

  /** The maps of the nodes that run. */
  private final Map<String, ClusterMap> maps = new TreeMap<>();

  private final List<ClusterMap> published = new ArrayList<>();
  private Coordinator coordinator;

  @Test
  void groupIsEmptyButNodesHaveMaps_itGoesOnFromTheNewest_aboveItsVersion() {
    maps.putAll(Map.of("a", version(20), "b", version(20)));
    lead(version(20));
    run(5);
    assertThat(published).as("c has not been heard").isEmpty();

    maps.put("c", withNewcomer(version(21)));
    run(2);

    assertThat(published.getFirst().getVersion()).isGreaterThan(21);
    assertThat(new Layout(published.getLast()).node("d")).isPresent();
  }

  @Test
  void nodeStaysSilent_itGoesOnWithoutIt_aboveAnyVersionThatItMayHave() {
    maps.putAll(Map.of("a", version(20), "b", version(20)));
    lead(version(20));

    run(12);

    assertThat(published.getFirst().getVersion()).isGreaterThan(100_000);
  }

  @Test
  void groupHasAnOlderMapThanANode_itGoesOnFromTheNodes() {
    lead(FIRST);
    run(2);
    assertThat(published.getFirst().getVersion()).isEqualTo(1);

    maps.putAll(Map.of("a", version(1), "b", version(1), "c", withNewcomer(version(50))));
    run(3);

    assertThat(published.getLast().getVersion()).isGreaterThan(50);
    assertThat(new Layout(published.getLast()).node("d")).isPresent();
  }

  @Test
  void nodeHasJoinedAClusterSinceItBeganToFoundOne_itProposesThatClustersMap() {
    List.of("a", "b", "c").forEach(node -> maps.put(node, version(20)));

    lead(FIRST.toBuilder().setCluster("second").build());
    run(2);

    assertThat(published).extracting(ClusterMap::getCluster).containsOnly("ours");
  }

  @Test
  void groupIsEmpty_aNodeThatWasRemovedEarlierIsStillRefused() {
    lead(withNewcomer(FIRST));
    run(1);
    List.of("a", "b", "c").forEach(node -> maps.put(node, version(1)));
    run(20);
    var wish = Wish.newBuilder().setNode("d").setState(NodeInfo.State.REMOVED);
    coordinator.receive(Address.admin("b"), Question.newBuilder().setWish(wish).build());
    run(3);
    ClusterMap withoutD = published.getLast();
    assertThat(new Layout(withoutD).node("d")).isEmpty();

    List.of("a", "b", "c").forEach(node -> maps.put(node, withoutD));
    maps.put("d", withNewcomer(version(1)));
    coordinator.leaderChanged("", 2);
    table = new MemoryTable();
    lead(withoutD);
    run(5);

    assertThat(published.getLast().getVersion()).isGreaterThan(withoutD.getVersion());
    assertThat(new Layout(published.getLast()).node("d")).isEmpty();
  }

  @Test
  void leaderOfAGroupHasSkippedTerms_theMapKeepsTheFirstTermAfterTheSkip() {
    lead(FIRST);
    run(1);

    for (long term : List.of(1_250_123L, 1_250_124L)) {
      var led = Report.Led.newBuilder().setGroup(Layout.MAP_GROUP).setVouchedTerm(term);
      var report = Report.newBuilder().setNode(info("a")).addLed(led.addVoters("a"));
      coordinator.receive(Address.member("a"), Reports.newBuilder().addReports(report).build());
      run(1);
    }
    maps.put("a", version(1));
    run(2);

    assertThat(published.getLast().getGroups(0).getRoundedTerm()).isEqualTo(1_250_123);
  }

  @Test
  void leaderIsDeposedWithAWishInHand_itDoesNotCarryItOutWhenItNextLeads() {
    lead(FIRST);
    run(2);

    wish(NodeInfo.State.DRAINING);
    coordinator.leaderChanged("b", 2);
    coordinator.leaderChanged("a", 3);
    run(2);

    assertThat(new Layout(published.getLast()).isServing("c")).isTrue();
  }

  @Test
  void drainIsCancelledBeforeItIsPlanned_itNeverBegins() {
    lead(FIRST);
    run(2);

    wish(NodeInfo.State.DRAINING);
    wish(NodeInfo.State.SERVING);
    run(2);

    assertThat(new Layout(published.getLast()).isServing("c")).isTrue();
  }

  /** Edges and read-only operators could read it before. */
  @Test
  void formatRisesToTheOneThatHidesTheSecretOfIds_theSecretGetsANewHalf() {
    ByteString known = ByteString.fromHex("c0".repeat(IdSecret.HALF_BYTES));
    ByteString fresh = ByteString.fromHex("de".repeat(IdSecret.HALF_BYTES));
    ClusterMap.Builder old = FIRST.toBuilder().setIdSecret(known);
    old.setVersion(1).setFormat(EarlierFormats.THIRD).setRequiredFormat(EarlierFormats.THIRD);
    table.put(Coordinator.mapRow(), old.build().toByteArray());
    table.commit(1);
    lead(FIRST.toBuilder().setIdSecret(fresh).build());

    for (int second = 0; second < 10; second++) {
      for (NodeInfo node : FIRST.getNodesList()) {
        Report.Builder report =
            Report.newBuilder()
                .setNode(node.toBuilder().setNewestFormat(Formats.NEWEST))
                .setMapVersion(published.getLast().getVersion());
        coordinator.receive(
            Address.member(node.getId()), Reports.newBuilder().addReports(report).build());
      }
      run(1);
    }

    assertThat(published.getLast().getFormat()).isEqualTo(Formats.NEWEST);
    assertThat(IdSecret.oldHalf(published.getLast())).isEqualTo(known);
    assertThat(IdSecret.newHalf(published.getLast())).isEqualTo(fresh);
    assertThat(published)
        .noneMatch(it -> it.getFormat() < Formats.SIXTH && IdSecret.hasNewHalf(it));
  }

  @Test
  void clusterHasAnEarlierFormat_nothingIsPlannedUntilItHasRisen() {
    lead(FIRST.toBuilder().clearFormat().clearRequiredFormat().build());

    run(5);

    assertThat(published).singleElement().matches(it -> it.getIdSecret().isEmpty());
  }

  private void wish(NodeInfo.State state) {
    var wish = Wish.newBuilder().setNode("c").setState(state);
    coordinator.receive(Address.admin("b"), Question.newBuilder().setWish(wish).build());
  }

  private void lead(ClusterMap firstMap) {
    var parts =
        new Machine.Parts(
            Layout.MAP_GROUP,
            "a",
            table,
            entry -> loop.execute(() -> coordinator.apply(table.appliedIndex() + 1, entry)),
            loop,
            this::deliver);
    coordinator = new Coordinator(parts, new Policy(9, 1, 1, Duration.ofMinutes(5)), firstMap);
    coordinator.leaderChanged("a", 1);
  }

  private void deliver(Address to, Message message) {
    if (message instanceof MapOffered offer && offer.hasMap()) {
      published.add(offer.getMap());
    } else if (message instanceof MapWanted) {
      ClusterMap map = maps.getOrDefault(to.node(), ClusterMap.getDefaultInstance());
      loop.execute(() -> coordinator.receive(to, MapOffered.newBuilder().setMap(map).build()));
    }
  }

  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      loop.runFor(500);
      maps.forEach(
          (node, map) -> {
            var report = Report.newBuilder().setNode(info(node)).setMapVersion(map.getVersion());
            coordinator.receive(
                Address.member(node), Reports.newBuilder().addReports(report).build());
          });
      loop.runFor(500);
    }
  }

  private static ClusterMap version(long version) {
    return FIRST.toBuilder().setVersion(version).build();
  }

  private static ClusterMap withNewcomer(ClusterMap map) {
    return map.toBuilder().addNodes(info("d").toBuilder().setRoles(0, Role.EDGE)).build();
  }

  private static NodeInfo info(String id) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(id)
        .setAddress(id + ":7500")
        .addRoles(Role.COORDINATOR)
        .build();
  }
}

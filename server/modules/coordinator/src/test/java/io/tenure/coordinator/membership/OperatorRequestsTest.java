package io.tenure.coordinator.membership;

import static io.tenure.wire.NodeInfo.State.DRAINING;
import static io.tenure.wire.NodeInfo.State.REMOVED;
import static io.tenure.wire.NodeInfo.State.SERVING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Member;
import io.tenure.kv.MemoryTable;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import io.tenure.wire.Restore;
import io.tenure.wire.Role;
import io.tenure.wire.Timeouts;
import io.tenure.wire.Wish;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard on a1, b1 and c1, and a spare store a2. */
class OperatorRequestsTest {
  private static final String GRANTED = "";

  private final MemoryTable table = new MemoryTable();
  private final OperatorRequests operatorRequests = new OperatorRequests(table);
  private final Census census = new Census(0);
  private long index;
  private ClusterMap map =
      ClusterMap.newBuilder()
          .addAllNodes(Stream.of("a1", "a2", "b1", "c1").map(OperatorRequestsTest::store).toList())
          .addGroups(
              Group.newBuilder().setKind(Group.Kind.SHARD).addAllMembers(List.of("a1", "b1", "c1")))
          .build();

  @Test
  void nodeIsRunning_isRemovedOnlyOnceDrained() {
    hearOnly("b1", "a1", "a2", "c1");

    assertThat(wish("a1", REMOVED)).isEqualTo("a1 is running; drain it first");
    assertThat(wish("a1", DRAINING)).isEqualTo(GRANTED);
    assertThat(wish("a1", REMOVED)).isEqualTo("a1 has not finished draining");
    changeGroup(Group.newBuilder().addAllMembers(List.of("a2", "b1", "c1")).setLeaving("a1"));
    assertThat(wish("a1", REMOVED)).isEqualTo("a1 has not finished draining");
    changeGroup(map.getGroups(0).toBuilder().clearLeaving());
    assertThat(wish("a1", REMOVED)).isEqualTo(GRANTED);
  }

  @Test
  void twoDrainsAreAskedForAtOnce_onlyOnePassesAJurisdictionThatNeedsEitherNode() {
    Jurisdiction.Builder eu =
        Jurisdiction.newBuilder().setName("eu").setPrefix("eu/").setStage(Jurisdiction.Stage.HOLDS);
    map = map.toBuilder().addJurisdictions(eu.addAllRegions(List.of("a", "b", "c"))).build();
    hearOnly("b1", "a1", "a2", "c1");

    assertThat(ask("a1", DRAINING)).isEmpty();
    assertThat(ask("a2", DRAINING)).isEmpty();
    plan();

    assertThat(map.getNodesList()).filteredOn(it -> it.getState() == DRAINING).hasSize(1);
    assertThat(wish("a1", DRAINING) + wish("a2", DRAINING)).contains("fewer than three regions");
  }

  @Test
  void nodeIsDead_staysInTheMapUntilReplaced_andIsRefusedForEver() {
    hearOnly("b1", "a2", "c1");

    assertThat(wish("a1", REMOVED)).isEqualTo(GRANTED);
    plan();
    assertThat(new Layout(map).node("a1")).isPresent();
    changeGroup(Group.newBuilder().addAllMembers(List.of("a2", "b1", "c1")));
    plan();

    assertThat(new Layout(map).node("a1")).isEmpty();
    assertThat(new OperatorRequests(table).objectionToReturnOf("a1", new Layout(map))).isPresent();
    assertThat(operatorRequests.objectionToReturnOf("a3", new Layout(map))).isEmpty();
    assertThat(wish("a1", SERVING)).isEqualTo("a1 has been removed");
  }

  @Test
  void anEarlierVersionRemovedANode_theMapComesToListIt(@TempDir Path folder) {
    try (var rocks = new Rocks(folder, 8 << 20);
        var old = RocksTable.open(rocks, folder.resolve("table"))) {
      old.put(new byte[] {'m'}, map.toByteArray());
      old.put("ra3".getBytes(UTF_8), new byte[] {1});
      old.commit(1);
      var upgraded = new OperatorRequests(old);

      await()
          .atMost(Duration.ofSeconds(30))
          .pollInSameThread()
          .until(() -> upgraded.amend(new Layout(map), census).getRemovedCount() > 0);
      map = upgraded.amend(new Layout(map), census);

      assertThat(upgraded.amend(new Layout(map), census).getRemovedList()).containsExactly("a3");
    }
    assertThat(operatorRequests.objectionToReturnOf("a3", new Layout(map))).isPresent();
  }

  @Test
  void anotherReplicaIsSilentToo_theDeadNodeIsKept() {
    hearOnly("b1", "a2");

    assertThat(wish("a1", REMOVED)).contains("its replica on c1 is silent too");
  }

  /** As when b1 has restarted, and waits at the gate for the very node that is to be removed. */
  @Test
  void groupHasNoLeader_theDeadNodeIsKept() {
    hearOnly("a2", "b1", "c1");
    census.note(Report.newBuilder().setNode(store("a2")).build());

    assertThat(wish("a1", REMOVED)).contains("it has no leader");
  }

  /** Its other follower waits at the gate, or is cut off from it, so that it needed a1. */
  @Test
  void theLeaderHasYetToNoticeThatItLostItsQuorum_theDeadNodeIsKeptAtEveryMoment() {
    census.note(Report.newBuilder().setNode(store("a1")).build());
    long stepsDownMillis =
        Member.REPORT_INTERVAL.plusNanos(Timeouts.DEFAULT.leaderWithoutQuorumNanos()).toMillis();

    for (long millis = 0; millis < 20_000; millis += 100) {
      census.advanceTo(MILLISECONDS.toNanos(millis));
      Stream.of("a2", "c1")
          .forEach(id -> census.note(Report.newBuilder().setNode(store(id)).build()));
      // At worst, the reports that it no longer leads are lost.
      if (millis <= stepsDownMillis) {
        census.note(
            Report.newBuilder().setNode(store("b1")).addLed(Report.Led.newBuilder()).build());
      }
      assertThat(wish("a1", REMOVED)).as("after %d ms", millis).isNotEqualTo(GRANTED);
    }
  }

  /** Then b1 and the dead node may have the only copies of what was acknowledged. */
  @Test
  void anotherReplicaIsCatchingUp_theDeadNodeIsKept() {
    hearOnly("b1", "a2", "c1");
    census.note(Report.newBuilder().setNode(store("c1")).addCatchingUp(0).build());

    assertThat(wish("a1", REMOVED)).contains("its replica on c1 is still catching up");
  }

  @Test
  void onlyItsSuccessorIsCatchingUp_theDeadNodeIsRemoved() {
    hearOnly("b1", "a2", "c1");
    changeGroup(Group.newBuilder().addAllMembers(List.of("a2", "b1", "c1")).setLeaving("a1"));
    census.note(Report.newBuilder().setNode(store("a2")).addCatchingUp(0).build());

    assertThat(wish("a1", REMOVED)).isEqualTo(GRANTED);
  }

  @Test
  void onlySpareIsInAnotherReplicasRegion_theDeadNodeIsKept() {
    hearOnly("b1", "a1", "a2");

    assertThat(wish("c1", REMOVED)).contains("Start a store in region c, or in a fourth");
  }

  @Test
  void theLeaderStillHasTheSilentNodeAsOneOfTwoVoters_itIsKept() {
    hearOnly("b1", "a2", "c1");
    var led = Report.Led.newBuilder().addAllVoters(List.of("a1", "b1"));
    census.note(Report.newBuilder().setNode(store("b1")).addLed(led).build());

    assertThat(wish("a1", REMOVED)).contains("one of only two voters");
  }

  @Test
  void nodeReturnsBeforeItsRemovalIsPlanned_itStays() {
    hearOnly("b1", "a2", "c1");
    assertThat(ask("a1", REMOVED)).isEmpty();

    census.note(Report.newBuilder().setNode(store("a1")).build());
    plan();

    assertThat(new Layout(map).isServing("a1")).isTrue();
  }

  @Test
  void shardNeverHadALeaderAndWaitsInVain_theDeadFounderIsRemoved() {
    hearOnly("a2");
    for (String node : List.of("b1", "c1")) {
      Report.Builder report = Report.newBuilder().setNode(store(node)).addCatchingUp(0);
      report.getVitalsBuilder().addTroubledReplicasBuilder().setStuck(true);
      census.note(report.build());
    }

    changeGroup(map.getGroups(0).toBuilder().setFounded(true));
    assertThat(wish("a1", REMOVED)).contains("it has no leader");
    changeGroup(map.getGroups(0).toBuilder().setFounded(false));
    assertThat(wish("a1", REMOVED)).isEqualTo(GRANTED);
  }

  /** Such a partition may yet begin again, and would lose the names that were restored into it. */
  @Test
  void aPartitionIsNotKnownToHaveHadALeader_aRestoreBeginsOnlyOnceItIs() {
    map = map.toBuilder().setGeneration(1).build();
    changeGroup(map.getGroups(0).toBuilder().setKind(Group.Kind.PARTITION));
    Question begin =
        Question.newBuilder().setRestore(Restore.newBuilder().setBackup("monday")).build();

    assertThat(operatorRequests.answer(begin, new Layout(map), census)).isPresent();
    plan();
    assertThat(map.getRestore().getBackup()).isEmpty();

    changeGroup(map.getGroups(0).toBuilder().setFounded(true));
    assertThat(operatorRequests.answer(begin, new Layout(map), census)).isPresent();
    plan();
    assertThat(map.getRestore().getBackup()).isEqualTo("monday");
  }

  @Test
  void aRestoreBringsASecretForIds_onlyAClusterThatAwaitsItTakesThat() {
    ByteString own = ByteString.copyFromUtf8("own");
    ByteString saved = ByteString.copyFromUtf8("saved");
    Question begin =
        Question.newBuilder()
            .setRestore(Restore.newBuilder().setBackup("monday").setIdSecret(saved))
            .build();

    map = map.toBuilder().setIdSecret(own).build();
    changeGroup(map.getGroups(0).toBuilder().setKind(Group.Kind.PARTITION).setFounded(true));
    assertThat(operatorRequests.answer(begin, new Layout(map), census)).isPresent();
    plan();
    assertThat(map.getIdSecret()).isEqualTo(own);

    map = map.toBuilder().setGeneration(1).build();
    assertThat(operatorRequests.answer(begin, new Layout(map), census)).isPresent();
    plan();
    assertThat(map.getIdSecret()).isEqualTo(saved);
    assertThat(map.getRestore().getIdSecret()).isEmpty();
  }

  /** Ten seconds on, and the first of them says that it leads. */
  private void hearOnly(String leader, String... others) {
    census.advanceTo(SECONDS.toNanos(10));
    census.note(Report.newBuilder().setNode(store(leader)).addLed(Report.Led.newBuilder()).build());
    Stream.of(others).forEach(id -> census.note(Report.newBuilder().setNode(store(id)).build()));
  }

  private String wish(String node, NodeInfo.State state) {
    ask(node, state);
    plan();
    return ask(node, state).orElseThrow().getWish().getRefusal();
  }

  private Optional<Answer.Builder> ask(String node, NodeInfo.State state) {
    Wish wish = Wish.newBuilder().setNode(node).setState(state).build();
    return operatorRequests.answer(
        Question.newBuilder().setWish(wish).build(), new Layout(map), census);
  }

  private void plan() {
    map = operatorRequests.amend(new Layout(map), census);
    operatorRequests.noteRemovals(map, census);
    table.commit(++index);
  }

  private void changeGroup(Group.Builder group) {
    map = map.toBuilder().setGroups(0, group).build();
  }

  private static NodeInfo store(String id) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(id.substring(0, 1))
        .addRoles(Role.STORE)
        .build();
  }
}

package io.tenure.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard on a1, b1 and c1, some of whose replicas are stuck. c2 is spare, and a9 is a host. */
class StuckStoreTest {
  private static final List<String> MEMBERS = List.of("a1", "b1", "c1");
  private static final Policy POLICY = new Policy(3, 1, 1, Duration.ofSeconds(60));

  private Planner planner = new Planner(POLICY);
  private Census census = new Census(0);
  private final List<String> running = new ArrayList<>(List.of("a1", "b1", "c1", "c2"));
  private boolean isLed = true;
  private ClusterMap map =
      ClusterMap.newBuilder()
          .setFormat(Formats.NEWEST)
          .setRequiredFormat(Formats.NEWEST)
          .addAllNodes(running.stream().map(StuckStoreTest::store).toList())
          .addGroups(
              Group.newBuilder()
                  .setKind(Group.Kind.SHARD)
                  .setHome("a")
                  .setFounded(true)
                  .addAllMembers(MEMBERS))
          .build();

  @Test
  void oneReplicaIsStuck_aDrainMovesItAtOnce() {
    drainC1();

    run(2, "c1");

    assertThat(group().getArriving()).isEqualTo("c2");
  }

  @Test
  void oneReplicaIsStuck_itIsReplacedWhenASilentOneWouldBe() {
    run(55, "c1");
    assertThat(group().getRevision()).isZero();

    run(10, "c1");

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "c2");
  }

  @Test
  void theLeadKeepsMoving_aStuckReplicaIsStillReplaced() {
    runUnderLeaders(3);
    assertThat(group().getRevision()).isZero();

    runUnderLeaders(2);

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "c2");
  }

  @Test
  void aStuckReplicaHasRecovered_theNextLeaderCountsAfresh() {
    run(50, "c1");
    run(205);
    assertThat(map.getStuckReplicasList()).isEmpty();

    runUnderLeaders(3);

    assertThat(group().getRevision()).isZero();
  }

  private void runUnderLeaders(int count) {
    for (int i = 0; i < count; i++) {
      planner = new Planner(POLICY);
      census = new Census(census.nowNanos());
      run(19, "c1");
    }
  }

  @Test
  void noStoreCanTakeItsPlace_theMapSaysSo() {
    running.remove("c2");

    run(65, "c1");

    assertThat(group().getMembersList()).containsExactlyInAnyOrderElementsOf(MEMBERS);
    assertThat(group().getHindrance()).contains("c1 cannot be replaced");
  }

  @Test
  void twoReplicasAreStuck_neitherIsMoved() {
    drainC1();

    run(90, "b1", "c1");

    assertThat(group().getRevision()).isZero();
  }

  @Test
  void founderIsGoneBeforeTheFirstElection_theShardBeginsAgainWithNewReplicas() {
    beUnfounded();
    running.remove("c1");

    run(65, "a1", "b1");

    assertThat(ReplicaNumbers.of(group()))
        .containsOnlyKeys("a1", "b1", "c2")
        .doesNotContainValue(0);
    assertThat(group().getLeaving()).isEmpty();
  }

  @Test
  void founderDrainsWhileTheFirstElectionMayYetSucceed_theShardKeepsItsReplicas() {
    beUnfounded();
    drainC1();

    run(10);

    assertThat(group().getRevision()).isZero();
  }

  @Test
  void founderOfAPartitionIsGone_itIsReplaced() {
    beUnfoundedPartition();
    running.remove("c1");

    run(65, "a1", "b1");

    assertThat(ReplicaNumbers.of(group()))
        .containsOnlyKeys("a1", "b1", "c2")
        .doesNotContainValue(0);
  }

  @Test
  void anEarlierVersionHasGivenAShardHosts_thePartitionMayHoldNamesAndKeepsItsReplicas() {
    beUnfoundedPartition();
    addHostAndShard();
    map = map.toBuilder().setGroups(1, map.getGroups(1).toBuilder().addHosts("a9")).build();
    running.remove("c1");

    run(65, "a1", "b1");

    assertThat(group().getRevision()).isZero();
  }

  /** Expected to fail: see journal/bugs/store-that-dies-as-it-joins-fails-every-edge.md. */
  @Test
  void founderOfAPartitionIsGoneAfterAnEarlierVersionGaveAShardHosts_itIsReplaced_expectedToFail() {
    beUnfoundedPartition();
    addHostAndShard();
    map = map.toBuilder().setGroups(1, map.getGroups(1).toBuilder().addHosts("a9")).build();
    running.remove("c1");

    run(600, "a1", "b1");

    assertThat(group().getMembersList()).containsExactly("a1", "b1", "c1");
  }

  @Test
  void aPartitionHasHadNoLeader_noShardGetsHostsUntilItHas() {
    beUnfoundedPartition();
    addHostAndShard();

    run(20);
    assertThat(map.getGroups(1).getHostsList()).isEmpty();

    isLed = true;
    run(2);
    assertThat(map.getGroups(1).getHostsList()).containsExactly("a9");
  }

  @Test
  void replicaWorksNowAndThen_itIsReplaced() {
    for (int round = 1; round <= 10; round++) {
      run(30, "c1");
      run(2);
      if (round >= 3) {
        assertThat(group().getMembersList()).as("after round %d", round).contains("c2");
      }
    }
  }

  @Test
  void replicaIsStuckOnceInAWhile_itStays() {
    for (int round = 0; round < 10; round++) {
      run(30, "c1");
      run(150);
    }

    assertThat(group().getRevision()).isZero();
  }

  private void beUnfoundedPartition() {
    beUnfounded();
    map = map.toBuilder().setGroups(0, group().toBuilder().setKind(Group.Kind.PARTITION)).build();
  }

  private void addHostAndShard() {
    running.add("a9");
    Group.Builder shard = group().toBuilder().setId(1).setKind(Group.Kind.SHARD).setFounded(true);
    map = map.toBuilder().addNodes(store("a9")).addGroups(shard).build();
  }

  private void beUnfounded() {
    isLed = false;
    map = map.toBuilder().setGroups(0, group().toBuilder().setFounded(false)).build();
  }

  private void drainC1() {
    map =
        map.toBuilder()
            .setNodes(2, store("c1").toBuilder().setState(NodeInfo.State.DRAINING))
            .build();
  }

  private void run(int seconds, String... stuck) {
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + SECONDS.toNanos(1));
      for (String node : running) {
        Report.Builder report = Report.newBuilder().setNode(store(node));
        if (List.of(stuck).contains(node)) {
          report.addCatchingUp(0).getVitalsBuilder().addTroubledReplicasBuilder().setStuck(true);
        } else if (node.equals("a1") && isLed) {
          report.addLedBuilder().addVoters("a1").addVoters("b1");
        }
        census.note(report.build());
      }
      map = planner.plan(map, census);
    }
  }

  private Group group() {
    return map.getGroups(0);
  }

  private static NodeInfo store(String id) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(id.substring(0, 1))
        .addRoles(id.endsWith("9") ? Role.HOST : Role.STORE)
        .build();
  }
}

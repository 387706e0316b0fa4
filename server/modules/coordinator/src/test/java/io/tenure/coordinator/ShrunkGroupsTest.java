package io.tenure.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard on a1, b1 and c1 whose leader has only a1 and b1 as voters. b2 and d1 are spare. */
class ShrunkGroupsTest {
  private final Planner planner = new Planner(new Policy(3, 1, 1, Duration.ofSeconds(60)));
  private final Census census = new Census(0);
  private Optional<ReplicaTrouble> troubleOfTheThird = Optional.empty();
  private ClusterMap map =
      ClusterMap.newBuilder()
          .setFormat(Formats.NEWEST)
          .setRequiredFormat(Formats.NEWEST)
          .addAllNodes(
              Stream.of("a1", "b1", "b2", "c1", "d1").map(ShrunkGroupsTest::store).toList())
          .addGroups(
              Group.newBuilder()
                  .setKind(Group.Kind.SHARD)
                  .setHome("a")
                  .setFounded(true)
                  .addAllMembers(List.of("a1", "b1", "c1")))
          .build();

  @Test
  void theThirdIsGone_aFourthRegionTakesItsSeat_andTheOldReplicaIsKeptUntilThatVotes() {
    run(90, "b1", "b2", "d1");

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "d1");
    assertThat(ReplicaNumbers.of(group())).containsKey("c1");
  }

  @Test
  void theThirdRunsWithoutTheStoreRole_anotherStoreTakesItsSeat() {
    NodeInfo host = store("c1").toBuilder().clearRoles().addRoles(Role.HOST).build();
    map = map.toBuilder().setNodes(3, host).build();

    for (int i = 0; i < 10; i++) {
      census.note(Report.newBuilder().setNode(host).build());
      run(1, "b1", "b2", "d1");
    }

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "d1");
  }

  @Test
  void theThirdDrains_andItsOnlySuccessorIsGone_itGetsItsSeatBack() {
    drainTheThird();

    run(90, "b1", "c1");

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "c1");
  }

  @Test
  void theDrainingThirdIsStuckForWantOfALeader_itGetsItsSeatBack_andKeepsIt() {
    drainTheThird();
    troubleOfTheThird = Optional.of(ReplicaTrouble.newBuilder().setStuck(true).build());

    run(90, "b1", "c1");
    Group restored = group();
    run(300, "b1", "c1");

    assertThat(restored.getMembersList()).containsExactlyInAnyOrder("a1", "b1", "c1");
    assertThat(group().getRevision()).isEqualTo(restored.getRevision());
  }

  /** A replica on a full disk looks well again once no leader sends it anything. */
  @Test
  void theDrainingThirdKeptFailing_itGetsItsSeatBackOnlyAnHourLater() {
    drainTheThird();
    troubleOfTheThird =
        Optional.of(ReplicaTrouble.newBuilder().setStuck(true).setIsFailing(true).build());
    run(20, "b1", "c1");
    troubleOfTheThird = Optional.of(ReplicaTrouble.newBuilder().setStuck(true).build());

    run(3500, "b1", "c1");
    assertThat(group().getMembersList()).doesNotContain("c1");

    run(200, "b1", "c1");
    assertThat(group().getMembersList()).contains("c1");
  }

  @Test
  void aMoveWouldReplaceOneOfTheTwo_itIsCalledOff_andEndsWithoutTheThird() {
    Group.Builder moving = group().toBuilder();
    ReplicaNumbers.update(moving);
    moving.setMembers(1, "b2").setLeaving("b1").setArriving("b2").setRevision(1);
    map = map.toBuilder().setGroups(0, moving).build();

    run(3, "b1", "b2");

    assertThat(group().getLeaving()).isEmpty();
    assertThat(ReplicaNumbers.of(group())).containsOnlyKeys("a1", "b1", "c1");
  }

  @Test
  void onlyTheCoordinatorMissesOneOfTheTwo_thatOneKeepsItsSeat() {
    run(90, "b2", "c1");

    assertThat(group().getRevision()).isZero();
    assertThat(group().getHindrance()).contains("b1", "one of only two voters");
  }

  @Test
  void oneOfTheTwoIsGone_soThatNobodyLeads_itKeepsItsSeat() {
    run(3, "b1", "b2", "c1");

    for (int i = 0; i < 90; i++) {
      census.advanceTo(census.nowNanos() + SECONDS.toNanos(1));
      Stream.of("a1", "b2", "c1")
          .forEach(id -> census.note(Report.newBuilder().setNode(store(id)).build()));
      map = planner.plan(map, census);
    }

    assertThat(group().getMembersList()).containsExactlyInAnyOrder("a1", "b1", "c1");
  }

  private void drainTheThird() {
    map =
        map.toBuilder()
            .setNodes(3, store("c1").toBuilder().setState(NodeInfo.State.DRAINING))
            .build();
    run(10, "b1", "c1", "d1");
    assertThat(group().getArriving()).isEqualTo("d1");
  }

  private Report reportOf(String id) {
    Report.Builder report = Report.newBuilder().setNode(store(id));
    troubleOfTheThird
        .filter(_ -> id.equals("c1"))
        .ifPresent(report.getVitalsBuilder()::addTroubledReplicas);
    return report.build();
  }

  private void run(int seconds, String... othersAlive) {
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + SECONDS.toNanos(1));
      var led =
          Report.Led.newBuilder()
              .addVoters("a1")
              .addVoters("b1")
              .setRevision(group().getRevision());
      census.note(Report.newBuilder().setNode(store("a1")).addLed(led).build());
      Stream.of(othersAlive).map(this::reportOf).forEach(census::note);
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
        .addRoles(Role.STORE)
        .build();
  }
}

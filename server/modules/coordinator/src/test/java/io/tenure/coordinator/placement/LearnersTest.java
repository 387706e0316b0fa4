package io.tenure.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve partitions have their members on a1, b1 and c1. A store's region is its first letter. */
class LearnersTest {
  private static final int PARTITIONS = 12;

  private final Learners learners = new Learners();
  private final Census census = new Census(0);
  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private final List<NodeInfo> running = new ArrayList<>();
  private boolean areLed = true;

  @BeforeEach
  void found() {
    for (int id = 0; id < PARTITIONS; id++) {
      map.addGroupsBuilder()
          .setId(id)
          .setKind(Group.Kind.PARTITION)
          .setFounded(true)
          .addAllMembers(List.of("a1", "b1", "c1"));
    }
    join("a1", "a2", "b1", "c1", "d1", "e1", "e2");
    run(1);
  }

  @Test
  void regionsWithNoMember_getOneLearnerOfEachPartition_spreadOverTheirStores() {
    assertThat(map.getGroupsList()).allMatch(partition -> partition.getLearnersCount() == 2);
    assertThat(List.of("a2", "d1", "e1", "e2"))
        .map(this::copiesOn)
        .containsExactly(0L, 12L, 6L, 6L);
  }

  @Test
  void storesJoinARegion_theyRelieveTheFirstAFewAtATime_andThenNothingChanges() {
    join("d2", "d3", "d4");

    run(1);
    assertThat(copiesOn("d1")).isEqualTo(12);
    assertThat(copiesOn("d2") + copiesOn("d3") + copiesOn("d4")).isEqualTo(8);

    run(30);
    assertThat(List.of("d1", "d2", "d3", "d4")).map(this::copiesOn).containsOnly(3L);
    ClusterMap settled = map.build();
    run(1);
    assertThat(map.build()).isEqualTo(settled);
  }

  @Test
  void aLearnerDrains_itIsAskedUntilItsSuccessorHasHadTimeToCatchUp() {
    drain("e1");

    run(5);
    assertThat(map.getGroups(0).getLearnersList()).containsExactly("d1", "e1", "e2");

    run(10);
    assertThat(List.of("e1", "e2")).map(this::copiesOn).containsExactly(0L, 12L);
  }

  @Test
  void theLastStoreOfARegionDrains_itIsLetGo() {
    drain("d1");

    run(1);

    assertThat(copiesOn("d1")).isZero();
  }

  @Test
  void learnersFallSilent_theyAreReplacedOnlyWhereTheirRegionHasAnotherStore() {
    running.removeIf(node -> List.of("d1", "e1").contains(node.getId()));

    run(25);
    assertThat(copiesOn("e1")).isEqualTo(6);

    run(10);
    assertThat(List.of("d1", "e1", "e2")).map(this::copiesOn).containsExactly(12L, 0L, 12L);
  }

  @Test
  void aMemberFallsSilent_aLearnerStandsInUntilItIsBack() {
    NodeInfo member = running.removeFirst();

    run(35);
    assertThat(copiesOn("a2")).isEqualTo(12);

    running.add(member);
    run(1);
    assertThat(copiesOn("a2")).isZero();
  }

  @Test
  void aMemberIsBackWhileNobodyLeads_theLearnerThatStoodInKeepsItsCopyUntilSomebodyDoes() {
    NodeInfo member = running.removeFirst();
    run(35);
    areLed = false;

    running.add(member);
    run(60);
    assertThat(copiesOn("a2")).isEqualTo(12);

    areLed = true;
    run(1);
    assertThat(copiesOn("a2")).isZero();
  }

  @Test
  void nobodyLeads_onlyALearnerThatDrainsIsLetGo() {
    areLed = false;
    join("d2");
    running.removeIf(node -> node.getId().equals("e1"));

    run(60);
    assertThat(List.of("d1", "e1")).map(this::copiesOn).containsExactly(12L, 6L);

    drain("d1");
    run(60);
    assertThat(copiesOn("d1")).isZero();
  }

  @Test
  void aLearnerIsMadeAMember_itIsALearnerNoMore_andTheRegionThatLostOneGetsOne() {
    map.getGroupsBuilder(0).setMembers(2, "d1");

    run(1);

    assertThat(map.getGroups(0).getLearnersList()).containsExactly("c1", "e1");
  }

  private void join(String... stores) {
    for (String id : stores) {
      running.add(
          NodeInfo.newBuilder()
              .setId(id)
              .setRegion(id.substring(0, 1))
              .addRoles(Role.STORE)
              .build());
      map.addNodes(running.getLast());
    }
  }

  private void drain(String store) {
    map.getNodesBuilderList().stream()
        .filter(node -> node.getId().equals(store))
        .forEach(node -> node.setState(NodeInfo.State.DRAINING));
  }

  private void run(int seconds) {
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + Duration.ofSeconds(1).toNanos());
      running.forEach(node -> census.note(reportOf(node)));
      learners.place(map, census);
    }
  }

  private Report reportOf(NodeInfo node) {
    Report.Builder report = Report.newBuilder().setNode(node);
    if (areLed && node.getId().equals("b1")) {
      map.getGroupsList().forEach(partition -> report.addLedBuilder().setGroup(partition.getId()));
    }
    return report.build();
  }

  private long copiesOn(String store) {
    return map.getGroupsList().stream().filter(g -> g.getLearnersList().contains(store)).count();
  }
}

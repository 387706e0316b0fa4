package io.tenure.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Duties;
import io.tenure.cluster.Layout;
import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What must hold of every step from one map to the next. */
record Invariants(
    Layout before,
    Layout after,
    Census census,
    Policy policy,
    Map<Integer, Long> arrivingSinceNanos,
    Map<String, Long> lastReportNanos) {
  /** Returns how many moves the step starts. */
  int check() {
    int started = 0;
    int levelling = 0;
    for (Group group : after.map().getGroupsList()) {
      Group old = before.group(group.getId());
      assertThat(group.getMembersList().stream().map(after::regionOf).distinct()).hasSize(3);
      assertThat(Stream.concat(Duties.votersOf(group).stream(), group.getHostsList().stream()))
          .as("the nodes of group %d, in its jurisdiction", group.getId())
          .allMatch(node -> isWithin(group.getJurisdiction(), node));
      checkHosts(old, group);
      checkReplicas(old, group);
      if (old.getMembersCount() > 0 && !old.getMembersList().equals(group.getMembersList())) {
        assertThat(group.getRevision()).isGreaterThan(old.getRevision());
        for (String left : lacking(old.getMembersList(), group.getMembersList())) {
          checkMove(old, group, left);
          started++;
          levelling += isGone(left) || !after.isServing(left) ? 0 : 1;
        }
      }
    }
    long stores =
        after.map().getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.STORE))
            .count();
    long limit = Math.max(2, stores / 10);
    long copying =
        after.map().getGroupsList().stream()
            .filter(it -> !it.getLeaving().isEmpty())
            .filter(it -> it.getMembersList().stream().allMatch(census::isAlive))
            .count();
    assertThat((long) started).isLessThanOrEqualTo(limit);
    assertThat(levelling == 0 || copying <= limit).as("few moves at a time").isTrue();
    return started;
  }

  private boolean isWithin(String jurisdiction, String node) {
    return after.map().getJurisdictionsList().stream()
        .filter(it -> it.getName().equals(jurisdiction))
        .allMatch(it -> it.getRegionsList().contains(after.regionOf(node)));
  }

  private void checkMove(Group old, Group group, String left) {
    assertThat(lacking(group.getMembersList(), old.getMembersList()))
        .containsExactly(group.getArriving());
    if (hasStalled(old, group)) {
      return;
    }
    assertThat(census.isAlive(group.getArriving())).isTrue();
    boolean isCalledOff =
        group.getArriving().equals(old.getLeaving())
            && isGone(left)
            && group.getMembersList().stream().anyMatch(this::isGone);
    if (!isCalledOff) {
      assertThat(after.isServing(group.getArriving())).isTrue();
      assertThat(group.getMembersList()).allMatch(census::isAlive);
    }
    assertThat(group.getLeaving()).isNotEmpty().isNotIn(group.getMembersList());
    if (!isGone(left)) {
      assertThat(group.getLeaving()).isEqualTo(left);
      assertThat(census.isAlive(left) || !after.isServing(left)).as("a sound group").isTrue();
    }
  }

  /** After ten minutes, a living newcomer has changed places with the member it was to replace. */
  private boolean hasStalled(Group old, Group group) {
    return census.isAlive(old.getArriving())
        && census.nowNanos() - arrivingSinceNanos.get(old.getId())
            >= Duration.ofMinutes(10).toNanos()
        && group.getLeaving().equals(old.getArriving())
        && group.getArriving().equals(old.getLeaving());
  }

  /** A replica keeps its number while it exists, and no number is given out twice. */
  private static void checkReplicas(Group old, Group group) {
    Map<String, Integer> numbers = ReplicaNumbers.of(group);
    assertThat(numbers).containsKeys(Duties.votersOf(group).toArray(String[]::new));
    if (old.getMembersCount() == 0) {
      return;
    }
    Map<String, Integer> oldNumbers = ReplicaNumbers.of(old);
    numbers.forEach(
        (node, number) -> {
          if (!number.equals(oldNumbers.get(node))) {
            assertThat(number)
                .isBetween(old.getLastReplicaNumber() + 1, group.getLastReplicaNumber());
          }
        });
    old.getMembersList()
        .forEach(member -> assertThat(numbers).containsEntry(member, oldNumbers.get(member)));
  }

  private void checkHosts(Group old, Group group) {
    assertThat(group.getWeightsCount()).isEqualTo(group.getHostsCount());
    assertThat(group.getHostsCount() > 0 || old.getHostsCount() == 0).isTrue();
    assertThat(group.getHostsList()).doesNotHaveDuplicates();
    if (group.getHindrance().isEmpty()) {
      assertThat(group.getHostsList())
          .allMatch(host -> after.isServing(host) && !isKnownToBeGone(host));
    }
  }

  /** Its silence under earlier coordinators counts too, once it has had time to find this one. */
  private boolean isGone(String node) {
    long silenceNanos = census.nowNanos() - lastReportNanos.getOrDefault(node, census.nowNanos());
    return (silenceNanos > policy.repairAfter().toNanos()
            && census.isSilentFor(node, Duration.ofSeconds(9)))
        || isKnownToBeGone(node);
  }

  private boolean isKnownToBeGone(String node) {
    return census.isSilentFor(node, policy.repairAfter())
        || after.node(node).orElseThrow().getState() == NodeInfo.State.REMOVED;
  }

  private static List<String> lacking(List<String> these, List<String> in) {
    return these.stream().filter(it -> !in.contains(it)).toList();
  }
}

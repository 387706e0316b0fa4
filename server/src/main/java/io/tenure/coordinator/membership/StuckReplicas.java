package io.tenure.coordinator.membership;

import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The replicas whose nodes are alive and say that they are getting nowhere, as on a full or failed
 * disk. One that is alone in this within its group is no better than a dead one.
 */
public final class StuckReplicas {
  private record Replica(int group, String node) {}

  private final Duration repairAfter;
  private Map<Replica, Long> stuckSinceNanos = Map.of();
  private Census census;

  public StuckReplicas(Duration repairAfter) {
    this.repairAfter = repairAfter;
  }

  /** To be called before each plan. A new census begins the count afresh. */
  public void note(Census latest) {
    Map<Replica, Long> before = latest.equals(census) ? stuckSinceNanos : Map.of();
    census = latest;
    stuckSinceNanos = new HashMap<>();
    for (Report report : census.reports()) {
      String node = report.getNode().getId();
      for (ReplicaTrouble trouble : report.getVitals().getTroubledReplicasList()) {
        if (trouble.getStuck() && census.isAlive(node)) {
          var replica = new Replica(trouble.getGroup(), node);
          stuckSinceNanos.put(replica, before.getOrDefault(replica, census.nowNanos()));
        }
      }
    }
  }

  public boolean isStuck(GroupOrBuilder group, String member) {
    return stuckSinceNanos.containsKey(new Replica(group.getId(), member));
  }

  /** Whether this member is stuck, while the others are sound and one of them leads. */
  public boolean isStuckAlone(GroupOrBuilder group, String member) {
    if (!isStuck(group, member)) {
      return false;
    }
    List<String> others = group.getMembersList().stream().filter(it -> !it.equals(member)).toList();
    return others.stream().allMatch(other -> isSound(group, other))
        && others.stream().anyMatch(other -> leads(group, other));
  }

  /** Whether it is stuck alone, and has been stuck for as long as a silent node is waited for. */
  public boolean hasFailed(GroupOrBuilder group, String member) {
    return isStuckAlone(group, member)
        && census.nowNanos() - stuckSinceNanos.get(new Replica(group.getId(), member))
            > repairAfter.toNanos();
  }

  public Set<String> nodesWithFailed(List<Group> groups) {
    return groups.stream()
        .flatMap(group -> group.getMembersList().stream().filter(it -> hasFailed(group, it)))
        .collect(Collectors.toSet());
  }

  private boolean isSound(GroupOrBuilder group, String member) {
    return !isStuck(group, member)
        && census
            .freshReportOf(member)
            .filter(report -> !report.getCatchingUpList().contains(group.getId()))
            .isPresent();
  }

  private boolean leads(GroupOrBuilder group, String member) {
    return census.freshReportOf(member).stream()
        .flatMap(report -> report.getLedList().stream())
        .anyMatch(led -> led.getGroup() == group.getId());
  }
}

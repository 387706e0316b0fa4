package io.tenure.coordinator.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Report;
import io.tenure.wire.StuckReplica;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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

  /** A replica has to work for this many seconds to make up for one in which it was stuck. */
  private static final int RECOVERY_FACTOR = 4;

  /** A replica on a full disk looks well again once no leader sends it anything to write. */
  private static final long FAILURE_MEMORY_NANOS = Duration.ofHours(1).toNanos();

  private final Duration repairAfter;
  private Set<Replica> stuck = Set.of();

  /** For how long each has been stuck, less what it has made up for since. */
  private final Map<Replica, Long> stuckNanos = new HashMap<>();

  /** When each was last stuck and failing, rather than waiting for others. */
  private final Map<Replica, Long> failingAtNanos = new HashMap<>();

  private Census census;
  private long notedNanos;

  public StuckReplicas(Duration repairAfter) {
    this.repairAfter = repairAfter;
  }

  /** To be called before each plan. A new census goes on from the counts in the map. */
  public void note(ClusterMap.Builder map, Census latest) {
    Map<Replica, Long> mappedNanos = new HashMap<>();
    for (StuckReplica it : map.getStuckReplicasList()) {
      mappedNanos.put(new Replica(it.getGroup(), it.getNode()), SECONDS.toNanos(it.getSeconds()));
    }
    if (latest.equals(census)) {
      count(latest.nowNanos() - notedNanos);
    } else {
      stuckNanos.clear();
      stuckNanos.putAll(mappedNanos);
    }
    if (map.getFormat() >= Formats.SIXTH && isStepDue(mappedNanos)) {
      saveCounts(map);
    }
    census = latest;
    notedNanos = census.nowNanos();
    failingAtNanos.values().removeIf(nanos -> notedNanos - nanos > FAILURE_MEMORY_NANOS);
    stuck = new HashSet<>();
    for (Report report : census.reports()) {
      String node = report.getNode().getId();
      for (ReplicaTrouble trouble : report.getVitals().getTroubledReplicasList()) {
        if (trouble.getStuck() && census.isAlive(node)) {
          var replica = new Replica(trouble.getGroup(), node);
          stuck.add(replica);
          if (trouble.getIsFailing()) {
            failingAtNanos.put(replica, notedNanos);
          }
        }
      }
    }
  }

  private boolean isStepDue(Map<Replica, Long> mappedNanos) {
    return !stuckNanos.keySet().containsAll(mappedNanos.keySet())
        || stuckNanos.entrySet().stream()
            .map(it -> it.getValue() - mappedNanos.getOrDefault(it.getKey(), 0L))
            .anyMatch(change -> Math.abs(change) >= SECONDS.toNanos(Silences.STEP_SECONDS));
  }

  private void saveCounts(ClusterMap.Builder map) {
    map.clearStuckReplicas();
    stuckNanos.keySet().stream()
        .filter(it -> stuckNanos.get(it) >= SECONDS.toNanos(Silences.STEP_SECONDS))
        .sorted(Comparator.comparingInt(Replica::group).thenComparing(Replica::node))
        .forEach(
            it ->
                map.addStuckReplicasBuilder()
                    .setGroup(it.group())
                    .setNode(it.node())
                    .setSeconds(NANOSECONDS.toSeconds(stuckNanos.get(it))));
  }

  /** The count is capped, so that a long outage is not held against a replica for even longer. */
  private void count(long elapsedNanos) {
    stuck.forEach(replica -> stuckNanos.putIfAbsent(replica, 0L));
    stuckNanos.replaceAll(
        (replica, nanos) ->
            stuck.contains(replica)
                ? Math.min(nanos + elapsedNanos, repairAfter.toNanos())
                : nanos - elapsedNanos / RECOVERY_FACTOR);
    stuckNanos.values().removeIf(nanos -> nanos <= 0);
  }

  public boolean isStuck(GroupOrBuilder group, String member) {
    return stuck.contains(new Replica(group.getId(), member));
  }

  /** Whether it has lately been stuck through a fault of its own, such as its disk. */
  public boolean wasFailing(GroupOrBuilder group, String member) {
    return failingAtNanos.containsKey(new Replica(group.getId(), member));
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

  /**
   * Whether it is stuck alone, and has been stuck in all for as long as a silent node is awaited.
   */
  public boolean hasFailed(GroupOrBuilder group, String member) {
    return isStuckAlone(group, member)
        && stuckNanos.getOrDefault(new Replica(group.getId(), member), 0L) >= repairAfter.toNanos();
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

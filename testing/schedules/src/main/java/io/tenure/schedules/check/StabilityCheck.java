package io.tenure.schedules.check;

import io.tenure.raft.ReplicaId;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Load alone deposes no leader, even if it fills the links. While all of a group's voters are up
 * and connected and no replica is moving, its leader changes only by handing over.
 */
public final class StabilityCheck {
  /** Time for what earlier faults set in motion to play out. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

  private record Seen(long term, long calmSinceNanos) {}

  private final Cluster cluster;
  private final Observer observer;
  private final Map<GroupHistory, Seen> seen = new HashMap<>();

  public StabilityCheck(Cluster cluster, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
  }

  /** Call this several times a second. */
  public void check() {
    observer.groups().forEach(this::check);
  }

  private void check(GroupHistory group) {
    long nowNanos = Clock.nowNanos();
    Seen before = seen.getOrDefault(group, new Seen(0, nowNanos));
    long calmSinceNanos = Math.max(before.calmSinceNanos, lastDisturbedNanos(group));
    if (nowNanos - calmSinceNanos <= SETTLING_TIME.toNanos() && lacksOpenQuorum(group)) {
      calmSinceNanos = nowNanos;
    }
    if (group.leaderTerm() != before.term) {
      if (nowNanos - calmSinceNanos > SETTLING_TIME.toNanos()) {
        group.violated(
            Violation.LEADER_DEPOSED,
            "term %d has ended, though all voters have been up and connected since %s s; %s"
                .formatted(before.term, Trace.seconds(calmSinceNanos), group.describe()));
      }
      calmSinceNanos = nowNanos;
    }
    seen.put(group, new Seen(group.leaderTerm(), calmSinceNanos));
  }

  /**
   * A replica may raise its term just as it is cut off, and then lose its vote. Raft deposes the
   * leader that adds it again, as it would if the replica had come back as a voter.
   */
  private static boolean hasOutsiderAhead(GroupHistory group) {
    return group.running.stream()
        .anyMatch(it -> !group.voters.all().contains(it.peer) && it.term() > group.leaderTerm());
  }

  /** Such a quorum may wait for the coordinators, and its leader has then stepped down. */
  private static boolean hasQuorumAtTheGate(GroupHistory group) {
    return !group.voters.areInEveryQuorum(group.letInNanos.keySet());
  }

  /**
   * A store with an empty disk opens no replica until it has a map from the coordinators. If every
   * quorum needs it, its fault lasts until then. This excuses no group that has already settled.
   */
  private static boolean lacksOpenQuorum(GroupHistory group) {
    Set<ReplicaId> unopened = new HashSet<>(group.voters.all());
    group.running.forEach(replica -> unopened.remove(replica.peer));
    return !unopened.isEmpty() && group.voters.areInEveryQuorum(unopened);
  }

  private long lastDisturbedNanos(GroupHistory group) {
    if (observer.map.isMoving(group.id)
        || !group.hasLeaderRunning()
        || hasOutsiderAhead(group)
        || hasQuorumAtTheGate(group)) {
      return Clock.nowNanos();
    }
    long nanos = Math.max(group.handOverNanos, group.voters.changedNanos());
    List<Node> nodes = group.voters.all().stream().map(ReplicaId::node).map(cluster::node).toList();
    for (Node node : nodes) {
      nanos = Math.max(nanos, node.steadySinceNanos());
      for (Node other : nodes) {
        nanos = Math.max(nanos, cluster.route(node, other).openSinceNanos());
      }
    }
    return nanos;
  }
}

package io.tenure.schedules.check;

import io.tenure.raft.ReplicaId;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.net.Route;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No replica refills for ever. Once a group that takes writes has had all its voters up and
 * connected for a minute, each of them has applied something that was sent in that minute. Brief
 * pauses are no excuse, and nor are slow links, unless the writes alone fill half of one. The
 * minute is extended only if the other half could not carry in that time what the voters have
 * stored, at the lowest speed that the link has had since the replica fell behind.
 */
public final class CatchUpCheck {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final Duration KEEPING_UP = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Observer observer;
  private final Map<GroupHistory, Long> excusedUntilNanos = new HashMap<>();

  public CatchUpCheck(Cluster cluster, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
  }

  /** Call this several times a second. */
  public void check() {
    observer.groups().forEach(this::check);
  }

  private void check(GroupHistory group) {
    long nowNanos = Clock.nowNanos();
    if (!group.hasCommittedSince(nowNanos - Duration.ofSeconds(10).toNanos())) {
      excusedUntilNanos.put(group, nowNanos);
    }
    long sinceNanos = excusedUntilNanos.merge(group, wholeSinceNanos(group), Math::max);
    for (Replica replica : group.running) {
      if (nowNanos - Math.max(sinceNanos, replica.appliedSentNanos) < KEEPING_UP.toNanos()) {
        replica.slowestBytesPerSecond.clear();
      }
      for (Node peer : peersOf(group, replica)) {
        long speed = cluster.route(peer, replica.node).bytesPerSecond();
        replica.slowestBytesPerSecond.merge(peer, speed, Math::min);
      }
    }
    if (nowNanos - sinceNanos < LIMIT.toNanos()) {
      return;
    }
    for (Replica replica : group.running) {
      if (group.voters.newest().contains(replica.peer)
          && nowNanos - replica.appliedSentNanos > LIMIT.toNanos()
          && nowNanos - sinceNanos > transferNanos(group, replica)) {
        group.violated(
            Violation.NO_CATCH_UP,
            "%s is still behind, though all voters have been up and connected since %s s; %s"
                .formatted(replica, Trace.seconds(sinceNanos), group.describe()));
      }
    }
  }

  /** A node fetches all its groups at once, so every log and checkpoint of a peer counts. */
  private long transferNanos(GroupHistory group, Replica replica) {
    return peersOf(group, replica).stream()
        .mapToLong(
            peer ->
                Duration.ofSeconds(2 * peer.disk().replicatedBytes())
                    .dividedBy(replica.slowestBytesPerSecond.get(peer))
                    .toNanos())
        .max()
        .orElse(0);
  }

  private List<Node> peersOf(GroupHistory group, Replica replica) {
    return group.votingNodes().stream()
        .map(cluster::node)
        .filter(peer -> !peer.equals(replica.node))
        .toList();
  }

  private long wholeSinceNanos(GroupHistory group) {
    List<Node> nodes = group.voters.all().stream().map(ReplicaId::node).map(cluster::node).toList();
    long sinceNanos = group.voters.changedNanos();
    for (Node node : nodes) {
      sinceNanos = Math.max(sinceNanos, node.mostlySteadySinceNanos());
      for (Node other : nodes) {
        Route route = cluster.route(node, other);
        boolean isFull = 2 * observer.workload.burstBytesPerSecond() > route.bytesPerSecond();
        sinceNanos = Math.max(sinceNanos, isFull ? Clock.nowNanos() : route.openSinceNanos());
      }
    }
    for (Replica replica : group.running) {
      sinceNanos = Math.max(sinceNanos, replica.openedNanos);
    }
    return sinceNanos;
  }
}

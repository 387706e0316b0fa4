package io.tenure.schedules.check;

import io.tenure.raft.ReplicaId;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.Violation;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * With no fault left and no operator's help, the cluster must come to rest: every group has the
 * voters that the map names, all of them have applied a new write, no move is under way, no other
 * node still runs a replica, and every node says that it is ready.
 */
public final class ConvergenceCheck {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** The map's own, a directory partition, and a shard in each of three regions. */
  private static final int FEWEST_GROUPS = 5;

  private final Cluster cluster;
  private final Observer observer;

  public ConvergenceCheck(Cluster cluster, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
  }

  /** Blocks until the cluster is at rest, and returns whether it came to be. */
  public boolean await() {
    long sinceNanos = Clock.nowNanos();
    while (!observer.trace.isSafetyBroken()) {
      Scheduler.sleep(INTERVAL);
      Map<String, String> obstacles = obstacles(sinceNanos);
      if (obstacles.isEmpty()) {
        return true;
      }
      if (Clock.nowNanos() - sinceNanos > LIMIT.toNanos()) {
        obstacles.forEach(
            (who, what) -> observer.trace.violation(Violation.NO_CONVERGENCE, who, what));
        cluster.nodes(Node::isRunning).forEach(this::traceReadiness);
        return false;
      }
    }
    return false;
  }

  private Map<String, String> obstacles(long sinceNanos) {
    Map<String, String> obstacles = new LinkedHashMap<>();
    if (observer.map.groups().size() < FEWEST_GROUPS) {
      obstacles.put("the map", "its groups have not been laid out");
    }
    for (Group mapped : observer.map.groups()) {
      GroupHistory group = observer.group(mapped.getId());
      obstacle(group, mapped, sinceNanos)
          .map(
              why ->
                  "%s; %s; the map has %s"
                      .formatted(why, group.describe(), MapHistory.describe(mapped)))
          .ifPresent(why -> obstacles.put(group.toString(), why));
    }
    if (obstacles.isEmpty()) {
      for (Node node : cluster.nodes(this::shouldBeReady)) {
        var response = cluster.adminOf(node).request("GET", "/readyz");
        if (!response.isOk()) {
          obstacles.put(node.id(), "it is not ready: " + response);
        }
      }
    }
    return obstacles;
  }

  private Optional<String> obstacle(GroupHistory group, Group mapped, long sinceNanos) {
    List<String> voters = group.voters.newest().stream().map(ReplicaId::node).toList();
    if (!group.hasCommittedSince(sinceNanos)) {
      return Optional.of("it takes no writes");
    }
    if (!mapped.getLeaving().isEmpty() || group.voters.areChanging()) {
      return Optional.of("its move does not end");
    }
    if (mapped.hasTransfer()) {
      return Optional.of("its transfer of shares does not end");
    }
    if (mapped.getIsRetiring() && mapped.getHostsCount() > 0 && mapped.getHindrance().isEmpty()) {
      return Optional.of("it does not retire");
    }
    if (!Set.copyOf(voters).equals(Set.copyOf(mapped.getMembersList()))) {
      return Optional.of("its voters are not those of the map");
    }
    for (ReplicaId voter : group.voters.newest()) {
      Node node = cluster.node(voter.node());
      boolean mustLeave = cluster.isRemoved(node) || observer.map.isDraining(node);
      if (mustLeave && mapped.getHindrance().isEmpty()) {
        return Optional.of(node + " is not relieved, and the map does not say why");
      }
      if (!cluster.isRemoved(node)
          && group.running.stream()
              .noneMatch(it -> it.peer.equals(voter) && it.appliedSentNanos > sinceNanos)) {
        return Optional.of(voter + " does not catch up");
      }
    }
    return group.running.stream()
        .filter(it -> !cluster.isRemoved(it.node) && !observer.map.names(group.id, it.node))
        .findFirst()
        .map(replica -> replica + " still runs");
  }

  private boolean shouldBeReady(Node node) {
    return node.wasEverStarted() && !cluster.isRemoved(node) && !observer.map.isDraining(node);
  }

  private void traceReadiness(Node node) {
    observer.trace.event(
        "/readyz of %s: %s", node, cluster.adminOf(node).request("GET", "/readyz"));
  }
}

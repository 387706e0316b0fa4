package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a schedule within what {@code docs/guarantees.md} assumes, and no further within.
 *
 * <p>At most one disk may forget a write before it has been copied again. So once a disk that holds
 * a group has forgotten, no other disk of that group may, until the group has committed an entry
 * that was proposed afterwards. That commit shows that a quorum's disks hold the whole log again.
 * The same disk may forget again at once, and so may any that holds nothing of the group.
 *
 * <p>The price of P6 is that while a voter is gone for good, another that restarts waits for an
 * operator. A schedule has no such operator, so it restarts no peer of a removed voter.
 */
final class FaultModel {
  /** A request whose answer was lost may still be carried out for so long. */
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(30);

  private record Amnesia(Node node, long sinceNanos) {}

  private final Cluster cluster;
  private final Observer observer;
  private final boolean isEnforced;
  private final Map<GroupHistory, Amnesia> latestAmnesias = new HashMap<>();
  private final Map<Node, Long> removalAskedNanos = new HashMap<>();

  FaultModel(Cluster cluster, Observer observer, boolean isEnforced) {
    this.cluster = cluster;
    this.observer = observer;
    this.isEnforced = isEnforced;
  }

  boolean mayForget(Node node) {
    return !isEnforced || groupsOn(node).stream().noneMatch(group -> isAtRisk(group, node));
  }

  void forgot(Node node) {
    groupsOn(node).forEach(group -> latestAmnesias.put(group, new Amnesia(node, Clock.nowNanos())));
    observer.diskReplaced(node);
  }

  boolean mayRestart(Node node) {
    return groupsOn(node).stream()
        .flatMap(group -> group.votingNodes().stream())
        .map(cluster::node)
        .noneMatch(voter -> !voter.equals(node) && mayBeRemoved(voter));
  }

  /** Removal is for good, so it counts as a disk that forgets everything. */
  boolean mayRemove(Node node) {
    return mayForget(node)
        && groupsOn(node).stream()
            .allMatch(
                group ->
                    group.votingNodes().stream()
                        .allMatch(voter -> voter.equals(node.id()) || staysLetIn(group, voter)));
  }

  void removalAsked(Node node) {
    removalAskedNanos.put(node, Clock.nowNanos());
  }

  void removalRefused(Node node) {
    removalAskedNanos.remove(node);
  }

  private boolean staysLetIn(GroupHistory group, String voter) {
    Node node = cluster.node(voter);
    return group.isLetIn(voter) && !node.wasToldToStop() && !mayBeRemoved(node);
  }

  private boolean mayBeRemoved(Node node) {
    Long askedNanos = removalAskedNanos.get(node);
    return cluster.isRemoved(node)
        || (askedNanos != null && Clock.nowNanos() - askedNanos < REQUEST_LIFETIME.toNanos());
  }

  private boolean isAtRisk(GroupHistory group, Node next) {
    Amnesia latest = latestAmnesias.get(group);
    return latest != null
        && !latest.node.equals(next)
        && !group.hasCommittedSince(latest.sinceNanos);
  }

  private List<GroupHistory> groupsOn(Node node) {
    return observer.groups().stream().filter(group -> group.isHeldBy(node)).toList();
  }
}

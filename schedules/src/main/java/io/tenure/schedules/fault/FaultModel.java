package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Disk.Backup;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a schedule within what {@code docs/guarantees.md} assumes, and restricts it no further.
 *
 * <p>At most one disk may forget a write before it has been copied again. So once a disk that holds
 * a group has forgotten, no other disk of that group may, until the group has committed an entry
 * that was proposed afterwards, and the first disk has applied such an entry too or has been
 * replaced. A replica that two voters merely go on without has not been replaced. The same disk may
 * forget again at once, and so may any that holds nothing of the group.
 *
 * <p>An old disk also counts for the groups that it held when it was copied. It has forgotten that
 * its replicas were retired, until its node hears the current map and deletes them again.
 *
 * <p>The price of P6 is that while a voter is gone for good, another that restarts waits for an
 * operator. A schedule has no such operator, so it restarts no peer of a removed voter.
 */
public final class FaultModel {
  /** A request whose answer was lost may still be carried out for so long. */
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(30);

  /** An old disk may revive a replica, with a map that still lists it. An empty one cannot. */
  private record Amnesia(Node node, long sinceNanos, boolean revivesReplica) {}

  private final Cluster cluster;
  private final Observer observer;
  private final DiskRule rule;
  private final Map<GroupHistory, Amnesia> latestAmnesias = new HashMap<>();
  private final Map<Backup, List<GroupHistory>> groupsInBackups = new HashMap<>();
  private final Map<Node, Long> removalAskedNanos = new HashMap<>();

  public FaultModel(Cluster cluster, Observer observer, DiskRule rule) {
    this.cluster = cluster;
    this.observer = observer;
    this.rule = rule;
  }

  void backedUp(Node node, Backup backup) {
    groupsInBackups.put(backup, observer.groupsKnownTo(node));
  }

  /** Whether the node's disk may go back to this backup, or be emptied if there is none. */
  boolean mayForget(Node node, Optional<Backup> backup) {
    return Stream.concat(groupsOn(node).stream(), groupsIn(backup).stream())
        .noneMatch(group -> isAtRisk(group, node));
  }

  void forgot(Node node, Optional<Backup> backup) {
    long nowNanos = Clock.nowNanos();
    latestAmnesias.replaceAll(
        (_, it) -> it.node.equals(node) ? new Amnesia(node, it.sinceNanos, false) : it);
    groupsOn(node).forEach(group -> latestAmnesias.put(group, new Amnesia(node, nowNanos, false)));
    groupsIn(backup).forEach(group -> latestAmnesias.put(group, new Amnesia(node, nowNanos, true)));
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
    return mayForget(node, Optional.empty())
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
    if (rule == DiskRule.NONE || latest == null || latest.node.equals(next)) {
      return false;
    }
    if (!group.hasCommittedSince(latest.sinceNanos)) {
      return true;
    }
    if (group.hasCaughtUpSince(latest.node, latest.sinceNanos)) {
      return false;
    }
    return group.hasSeatFor(latest.node)
        ? rule == DiskRule.REFILLED
        : latest.revivesReplica && !group.hasClosedSince(latest.node, latest.sinceNanos);
  }

  private List<GroupHistory> groupsIn(Optional<Backup> backup) {
    return backup.map(groupsInBackups::get).orElse(List.of());
  }

  private List<GroupHistory> groupsOn(Node node) {
    return observer.groups().stream().filter(group -> group.isHeldBy(node)).toList();
  }
}

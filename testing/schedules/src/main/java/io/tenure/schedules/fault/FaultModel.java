package io.tenure.schedules.fault;

import io.tenure.schedules.check.GroupHistory;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Disk.Backup;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a schedule within what {@code docs/guarantees.md} assumes, and restricts it no further.
 *
 * <p>A disk may forget as long as a good copy is left. That is plainly so if no other disk of the
 * group has forgotten, or if each that has is over it: the group has committed an entry that was
 * proposed afterwards, and that disk has applied such an entry too or has been replaced. Otherwise
 * some other voter must be seen to have every committed entry on its disk.
 *
 * <p>An old disk also counts for the groups that it held when it was copied. It has forgotten that
 * its replicas were retired, until its node hears the current map and deletes them again. The
 * coordinators have nobody to tell them that, so no two of their disks go back beyond a move.
 *
 * <p>The price of P6 is that while a member is gone for good, a restart may wait for an operator
 * who knows that the disk is current. A schedule has no such operator. So it restarts no peer of a
 * removed voter, and only one at a time of two voters whose third has been removed.
 */
public final class FaultModel {
  /** A request whose answer was lost may still be carried out for so long. */
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(30);

  /** For the entries that are on their way to arrive, and then for them to be synced. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(1500);

  /** An old disk may revive a replica, with a map that still lists it. An empty one cannot. */
  private record Amnesia(Node node, long sinceNanos, boolean revivesReplica) {}

  private final Cluster cluster;
  private final Observer observer;
  private final DiskRule rule;
  private final Map<GroupHistory, Map<Node, Amnesia>> amnesias = new HashMap<>();
  private final Map<Backup, List<GroupHistory>> groupsInBackups = new HashMap<>();
  private final Map<Backup, Runnable> onRollback = new HashMap<>();
  private final Map<Node, Long> removalAskedNanos = new HashMap<>();

  public FaultModel(Cluster cluster, Observer observer, DiskRule rule) {
    this.cluster = cluster;
    this.observer = observer;
    this.rule = rule;
  }

  void backedUp(Node node, Backup backup) {
    groupsInBackups.put(backup, observer.groupsKnownTo(node));
    onRollback.put(backup, observer.diskCopied(node));
  }

  /**
   * Whether the node's disk may go back to this backup, or be emptied if there is none, with no
   * further look at the other disks.
   */
  boolean mayForget(Node node, Optional<Backup> backup) {
    return groupsAtRisk(node, backup).isEmpty();
  }

  boolean looksForGoodCopies() {
    return rule == DiskRule.GOOD_COPY;
  }

  /** Blocks for a few seconds, and returns whether the disk of this dead node may forget now. */
  boolean awaitGoodCopies(Node node, Optional<Backup> backup) {
    Scheduler.sleep(SETTLING_TIME);
    long sinceNanos = Clock.nowNanos();
    Map<GroupHistory, List<Node>> keepers = new HashMap<>();
    observer.groups().forEach(group -> keepers.put(group, group.votersWithEveryCommit()));
    Scheduler.sleep(SETTLING_TIME);
    return looksForGoodCopies()
        && groupsAtRisk(node, backup).stream()
            .allMatch(
                group ->
                    !group.hasCommittedSince(sinceNanos)
                        && !mayReviveCoordinator(group, backup)
                        && group.votersWithEveryCommit().stream()
                            .filter(keepers.getOrDefault(group, List.of())::contains)
                            .anyMatch(
                                it -> it.steadySinceNanos() < sinceNanos && !mayBeRemoved(it)));
  }

  /** Whether any nodes at all may be restarted together. */
  boolean mayRestartAll() {
    return observer.groups().stream().flatMap(this::seated).noneMatch(this::mayBeRemoved);
  }

  void forgot(Node node, Optional<Backup> backup) {
    long nowNanos = Clock.nowNanos();
    for (Map<Node, Amnesia> byNode : amnesias.values()) {
      byNode.computeIfPresent(node, (_, it) -> new Amnesia(node, it.sinceNanos, false));
    }
    groupsOn(node).forEach(it -> amnesiasOf(it).put(node, new Amnesia(node, nowNanos, false)));
    groupsIn(backup).forEach(it -> amnesiasOf(it).put(node, new Amnesia(node, nowNanos, true)));
    observer.diskReplaced(node);
    backup.map(onRollback::get).ifPresent(Runnable::run);
  }

  boolean mayRestart(Node node) {
    return groupsOn(node).stream()
        .allMatch(
            group ->
                seated(group).noneMatch(it -> !it.equals(node) && mayBeRemoved(it))
                    || othersStayLetIn(group, node));
  }

  /** Removal is for good, so it counts as a disk that forgets everything. */
  boolean mayRemove(Node node) {
    return mayForget(node, Optional.empty())
        && groupsOn(node).stream().allMatch(group -> othersStayLetIn(group, node));
  }

  void removalAsked(Node node) {
    removalAskedNanos.put(node, Clock.nowNanos());
  }

  void removalRefused(Node node) {
    removalAskedNanos.remove(node);
  }

  /** The voters, and those whom the map would let vote. */
  private Stream<Node> seated(GroupHistory group) {
    return Stream.concat(group.votingNodes().stream(), observer.map().seatsOf(group).stream())
        .map(cluster::node);
  }

  private boolean othersStayLetIn(GroupHistory group, Node node) {
    return group.votingNodes().stream()
        .allMatch(voter -> voter.equals(node.id()) || staysLetIn(group, voter));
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

  private static boolean mayReviveCoordinator(GroupHistory group, Optional<Backup> backup) {
    return group.isOfTheMap()
        && backup.filter(it -> group.hasMovedSince(it.takenNanos())).isPresent();
  }

  /** The groups of which another disk has forgotten, and is not over that yet. */
  private List<GroupHistory> groupsAtRisk(Node node, Optional<Backup> backup) {
    return Stream.concat(groupsOn(node).stream(), groupsIn(backup).stream())
        .filter(group -> amnesiasOf(group).keySet().stream().anyMatch(it -> !it.equals(node)))
        .toList();
  }

  private Map<Node, Amnesia> amnesiasOf(GroupHistory group) {
    Map<Node, Amnesia> byNode = amnesias.computeIfAbsent(group, _ -> new LinkedHashMap<>());
    byNode.values().removeIf(it -> !isAtRisk(group, it));
    return byNode;
  }

  private boolean isAtRisk(GroupHistory group, Amnesia amnesia) {
    if (rule == DiskRule.NONE) {
      return false;
    }
    if (!group.hasCommittedSince(amnesia.sinceNanos)) {
      return true;
    }
    if (group.hasCaughtUpSince(amnesia.node, amnesia.sinceNanos)) {
      return false;
    }
    return group.hasSeatFor(amnesia.node)
        ? rule != DiskRule.COMMITTED
        : amnesia.revivesReplica && !group.hasClosedSince(amnesia.node, amnesia.sinceNanos);
  }

  private List<GroupHistory> groupsIn(Optional<Backup> backup) {
    return backup.map(groupsInBackups::get).orElse(List.of());
  }

  private List<GroupHistory> groupsOn(Node node) {
    return observer.groups().stream().filter(group -> group.isHeldBy(node)).toList();
  }
}

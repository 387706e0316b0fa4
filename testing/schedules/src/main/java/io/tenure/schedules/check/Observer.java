package io.tenure.schedules.check;

import io.tenure.raft.ReplicaContext;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Raft;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Knows every replica that runs, and keeps a history for each group. */
public final class Observer {
  /** A replica that has caught up says so on its disk within this time, even on a slow one. */
  private static final Duration TIME_TO_NOTE_A_REFILL = Duration.ofSeconds(2);

  private record Seat(int group, String node) {}

  final Trace trace;
  final Workload workload;
  final MapHistory map;
  private final Cluster cluster;
  private final Map<Integer, GroupHistory> groups = new TreeMap<>();

  /**
   * Each group's histories from before it began again, by the last replica number that they gave.
   */
  private final Map<Integer, NavigableMap<Integer, GroupHistory>> abandoned = new HashMap<>();

  private final Map<Seat, Replica> latestReplicas = new HashMap<>();

  /** By the outline of its log, which every watched part of a replica can reach. */
  private final IdentityHashMap<Outline, Replica> replicas = new IdentityHashMap<>();

  private Observer(Cluster cluster, Workload workload, Trace trace) {
    this.cluster = cluster;
    this.workload = workload;
    this.trace = trace;
    this.map = new MapHistory(cluster, trace, this::beginsAgain);
  }

  /** Makes the one observer of this JVM. */
  public static Observer install(Cluster cluster, Workload workload, Trace trace) {
    var observer = new Observer(cluster, workload, trace);
    cluster.onProcessEnd(observer::processEnded);
    ReplicaHooks.observer = observer;
    return observer;
  }

  /**
   * A shard that has retired owes no progress, though its replicas are still held to its history.
   */
  public List<GroupHistory> groups() {
    return groups.values().stream().filter(group -> !map.layout().hasRetired(group.id)).toList();
  }

  /** The groups of which the node's disk holds a replica, or a map that gives it one. */
  public List<GroupHistory> groupsKnownTo(Node node) {
    return groups().stream().filter(it -> it.isHeldBy(node) || map.names(it.id, node)).toList();
  }

  public MapHistory map() {
    return map;
  }

  /** The node's disk has been emptied or rolled back. What it now holds shows when it starts. */
  public void diskReplaced(Node node) {
    groups.values().forEach(group -> group.diskReplaced(node));
  }

  /**
   * The node's disk has been copied. Run the result after {@link #diskReplaced} by that copy: a
   * replica that had caught up by now is then old, but not empty.
   */
  public Runnable diskCopied(Node node) {
    long latestNanos = Clock.nowNanos() - TIME_TO_NOTE_A_REFILL.toNanos();
    Map<GroupHistory, Map<ReplicaId, Long>> filled = new HashMap<>();
    for (GroupHistory group : groups.values()) {
      Map<ReplicaId, Long> own = new HashMap<>(group.filledNanos);
      own.entrySet()
          .removeIf(it -> !it.getKey().node().equals(node.id()) || it.getValue() > latestNanos);
      filled.put(group, own);
    }
    return () -> filled.forEach((group, own) -> group.filledNanos.putAll(own));
  }

  GroupHistory group(int id) {
    return groups.computeIfAbsent(id, _ -> new GroupHistory(id, trace));
  }

  /** Old replicas may run on for a while, and are still held against their own history. */
  private void beginsAgain(Group before) {
    trace.event("group %d begins again", before.getId());
    abandoned
        .computeIfAbsent(before.getId(), _ -> new TreeMap<>())
        .put(before.getLastReplicaNumber(), group(before.getId()));
    groups.put(before.getId(), new GroupHistory(before.getId(), trace));
  }

  private GroupHistory historyOf(int id, ReplicaId peer) {
    var earlier = abandoned.getOrDefault(id, new TreeMap<>()).ceilingEntry(peer.number());
    return earlier != null ? earlier.getValue() : group(id);
  }

  Optional<Replica> replicaOf(Outline log) {
    return Optional.ofNullable(replicas.get(log));
  }

  void opens(ReplicaContext context, Raft raft) {
    int id = context.group();
    GroupHistory group = historyOf(id, context.self());
    var replica =
        new Replica(group, cluster.node(Scheduler.currentProcess().name()), context.self(), raft);
    trace.event("%s: %s opens", group, replica);
    if (group.hasRetired(replica.peer) && !map.names(group.id, replica.node)) {
      trace.count(RarePath.OLD_DISK_REVIVED_A_REPLICA);
    }
    replicas.put(raft.log(), replica);
    latestReplicas.put(new Seat(id, replica.node.id()), replica);
    group.opened(replica);
  }

  void closes(Raft raft) {
    Replica replica = replicas.get(raft.log());
    if (replica != null && replica.group.running.contains(replica)) {
      trace.event("%s: %s closes", replica.group, replica);
      replica.group.closed(replica);
    }
  }

  void beginsDownload(int group, String peer, long bytes) {
    Replica replica = latestReplicas.get(new Seat(group, Scheduler.currentProcess().name()));
    if (replica != null) {
      replica.transfer =
          new CheckpointTransfer(replica, cluster.route(cluster.node(peer), replica.node), bytes);
    }
  }

  void isOfferedCheckpoint(Replica replica) {
    trace.event("%s: %s is offered a checkpoint", replica.group, replica);
    replica.isFetchingCheckpoint = true;
    trace.count(RarePath.CHECKPOINT_OFFERED);
  }

  /** Returns the machine's replica. A second machine means that a checkpoint was installed. */
  Replica machineStarts(int group, String node) {
    Replica replica = latestReplicas.get(new Seat(group, node));
    if (replica.hasMachine) {
      trace.event("%s: %s installs a checkpoint", replica.group, replica);
      trace.count(RarePath.CHECKPOINT_INSTALLED);
    }
    replica.hasMachine = true;
    replica.isFetchingCheckpoint = false;
    return replica;
  }

  private void processEnded(Node node) {
    if (map.isMoving(node)) {
      trace.count(RarePath.CRASH_DURING_MOVE);
    }
    if (replicas.values().stream()
        .anyMatch(it -> it.node.equals(node) && it.isFetchingCheckpoint)) {
      trace.count(RarePath.CRASH_DURING_CHECKPOINT_TRANSFER);
    }
    if (groups.values().stream().anyMatch(it -> it.isChangingVoters() && it.isHeldBy(node))) {
      trace.count(RarePath.CRASH_IN_JOINT_CONFIGURATION);
    }
    groups.values().forEach(group -> group.processEnded(node));
    replicas.values().removeIf(replica -> replica.node.equals(node));
  }
}

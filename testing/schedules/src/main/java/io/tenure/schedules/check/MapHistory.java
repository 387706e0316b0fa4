package io.tenure.schedules.check;

import io.tenure.cluster.Layout;
import io.tenure.cluster.ReplicaNumbers;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The newest cluster map that any coordinator has applied, and the trace of how it changed. */
public final class MapHistory {
  private final Cluster cluster;
  private final Trace trace;
  private final Consumer<Group> beginsAgain;
  private final Set<Integer> everFounded = new HashSet<>();
  private ClusterMap map = ClusterMap.getDefaultInstance();
  private Layout layout = Layout.NONE;

  MapHistory(Cluster cluster, Trace trace, Consumer<Group> beginsAgain) {
    this.cluster = cluster;
    this.beginsAgain = beginsAgain;
    this.trace = trace;
  }

  public Layout layout() {
    return layout;
  }

  public boolean isDraining(Node node) {
    return stateOf(node.id()).equals(Optional.of(NodeInfo.State.DRAINING));
  }

  /** Whether the node is leaving or arriving in some group. */
  public boolean isMoving(Node node) {
    return groups().stream()
        .anyMatch(it -> it.getLeaving().equals(node.id()) || it.getArriving().equals(node.id()));
  }

  /** The nodes whose replicas of the group may vote, by the map. */
  public List<String> seatsOf(GroupHistory history) {
    Group group = layout.group(history.id);
    return ReplicaNumbers.of(group).keySet().stream()
        .filter(it -> group.getMembersList().contains(it) || !group.getLearnersList().contains(it))
        .toList();
  }

  boolean isMoving(int group) {
    return layout.group(group).getMembersCount() == 0
        || !layout.group(group).getLeaving().isEmpty();
  }

  List<Group> groups() {
    return map.getGroupsList();
  }

  /** Whether the map gives the node a replica of the group, of any kind. */
  boolean names(int id, Node node) {
    Group group = layout.group(id);
    return group.getMembersList().contains(node.id())
        || group.getLeaving().equals(node.id())
        || group.getLearnersList().contains(node.id());
  }

  void committed(ClusterMap next) {
    if (next.getVersion() <= map.getVersion()) {
      return;
    }
    for (NodeInfo node : next.getNodesList()) {
      Optional<NodeInfo.State> before = stateOf(node.getId());
      if (!before.equals(Optional.of(node.getState()))) {
        trace.event("map %d: %s is %s", next.getVersion(), node.getId(), node.getState());
        before.ifPresent(_ -> noteNewState(node));
      }
    }
    for (Group group : next.getGroupsList()) {
      Group before = layout.group(group.getId());
      if (!describe(before).equals(describe(group))) {
        trace.event("map %d: group %d: %s", next.getVersion(), group.getId(), describe(group));
        countMoves(before, group);
      }
      noteTransfer(before, group);
      if (isRenewedBeforeUse(before, group)) {
        beginsAgain.accept(before);
      }
      if (group.getFounded()) {
        everFounded.add(group.getId());
      }
    }
    for (Group shard : next.getRetiredShardsList()) {
      if (!layout.hasRetired(shard.getId())) {
        trace.event("map %d: group %d retires", next.getVersion(), shard.getId());
        trace.count(RarePath.SHARD_RETIRED);
      }
    }
    map = next;
    layout = new Layout(next);
  }

  /**
   * No edge or host uses a group before the map calls it founded, so until then the planner may
   * retire all its replicas at once. A founded group that fared so would be held to its history.
   */
  private boolean isRenewedBeforeUse(Group before, Group group) {
    return before.getMembersCount() > 0
        && !everFounded.contains(before.getId())
        && layout.isUnused(before)
        && ReplicaNumbers.of(group).values().stream()
            .allMatch(number -> number > before.getLastReplicaNumber());
  }

  static String describe(Group group) {
    return "members "
        + group.getMembersList()
        + (group.getLeaving().isEmpty() ? "" : ", leaving " + group.getLeaving())
        + (group.getArriving().isEmpty() ? "" : ", arriving " + group.getArriving())
        + (group.getLearnersCount() == 0 ? "" : ", learners " + group.getLearnersList())
        + (group.getFounded() ? "" : ", not founded")
        + (group.getHindrance().isEmpty() ? "" : " (" + group.getHindrance() + ")");
  }

  private void noteTransfer(Group before, Group shard) {
    if (before.hasTransfer() == shard.hasTransfer()) {
      return;
    }
    TransferOrder order = (shard.hasTransfer() ? shard : before).getTransfer();
    BitSet shares = ShareTables.bits(order.getShares());
    RarePath outcome =
        shares.intersects(ShareTables.kept(shard.getShareTable()))
            ? RarePath.TRANSFER_ABORTED
            : RarePath.TRANSFER_COMMITTED;
    RarePath step = shard.hasTransfer() ? RarePath.TRANSFER_ORDERED : outcome;
    trace.event(
        "group %d: %s: %d shares to group %d",
        shard.getId(), step, shares.cardinality(), order.getToShard());
    trace.count(step);
  }

  private void noteNewState(NodeInfo node) {
    switch (node.getState()) {
      case DRAINING -> trace.count(RarePath.DRAIN_BEGUN);
      case SERVING -> trace.count(RarePath.DRAIN_CANCELLED);
      default -> {
        cluster.noteRemoved(node.getId());
        trace.count(RarePath.NODE_REMOVED);
      }
    }
  }

  private void countMoves(Group before, Group group) {
    if (group.getArriving().isEmpty() || group.getArriving().equals(before.getArriving())) {
      return;
    }
    trace.count(before.getArriving().isEmpty() ? RarePath.MOVE_BEGUN : RarePath.MOVE_CALLED_OFF);
    if (!group.getLeaving().isEmpty() && !cluster.node(group.getLeaving()).isRunning()) {
      trace.count(RarePath.MOVE_OFF_A_DEAD_NODE);
    }
    if (group.getKind() == Group.Kind.MAP) {
      trace.count(RarePath.MAP_GROUP_MOVED);
    }
  }

  private Optional<NodeInfo.State> stateOf(String node) {
    return map.getNodesList().stream()
        .filter(each -> each.getId().equals(node))
        .map(NodeInfo::getState)
        .findFirst();
  }
}

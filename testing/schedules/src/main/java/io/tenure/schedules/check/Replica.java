package io.tenure.schedules.check;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.raft.core.Raft;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One replica's Raft, from its start until it is closed or its process ends. */
final class Replica {
  final GroupHistory group;
  final Node node;
  final ReplicaId peer;
  private final Raft raft;
  final long openedNanos = Clock.nowNanos();

  /** The highest index that it has applied from its log. */
  long appliedIndex;

  /** When the last operation that it has applied was sent. */
  long appliedSentNanos;

  /** Null until its log has been given an entry. */
  Entry lastAppended;

  /** The lowest speed that each peer's link to it has had since it last kept up. */
  final Map<Node, Long> slowestBytesPerSecond = new HashMap<>();

  /** The latest checkpoint that it has begun to fetch, or null. */
  CheckpointTransfer transfer;

  /** The replicas that were running and had yet to catch up when its process ended. */
  List<Replica> leftBehind = List.of();

  /** What its gate demands that its log reach. */
  Position floor = Position.EMPTY;

  /** Whether it tells its peers that its disk was emptied. */
  boolean isEmptied;

  /** Whether, after its disk was replaced, a floor rested on what only that disk had. */
  boolean hasTakenAFloorWithIt;

  boolean hasMachine;
  boolean isFetchingCheckpoint;

  Replica(GroupHistory group, Node node, ReplicaId peer, Raft raft) {
    this.group = group;
    this.node = node;
    this.peer = peer;
    this.raft = raft;
  }

  long term() {
    return raft.term();
  }

  Position logEnd() {
    return raft.log().end();
  }

  @Override
  public String toString() {
    return peer.toString();
  }
}

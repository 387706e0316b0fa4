package io.tenure.schedules.check;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;

/** One JRaft node, from its start until it is closed or its process ends. */
final class Replica {
  private static final Field TERM = field("currTerm");
  private static final Field LOG = field("logManager");

  final GroupHistory group;
  final Node node;
  final PeerId peer;
  final NodeImpl raft;
  final long openedNanos = Clock.nowNanos();

  /** The highest index that it has applied from its log. */
  long appliedIndex;

  /** When the last operation that it has applied was sent. */
  long appliedSentNanos;

  /** Null until its log has been given an entry. */
  LogEntry lastAppended;

  /** The lowest speed that each peer's link to it has had since it last kept up. */
  final Map<Node, Long> slowestBytesPerSecond = new HashMap<>();

  /** The latest checkpoint that it has begun to fetch, or null. */
  CheckpointTransfer transfer;

  boolean hasMachine;
  boolean isFetchingCheckpoint;

  Replica(GroupHistory group, Node node, NodeImpl raft) {
    this.group = group;
    this.node = node;
    this.peer = raft.getNodeId().getPeerId();
    this.raft = raft;
  }

  /** A replica's node, and its number if it has one. */
  static String nameOf(PeerId peer) {
    return numberOf(peer) == 0 ? peer.getIp() : peer.getIp() + "#" + numberOf(peer);
  }

  static int numberOf(PeerId peer) {
    return peer.getPort() - 1;
  }

  long term() {
    return (long) read(TERM);
  }

  Object log() {
    return read(LOG);
  }

  /** JRaft's getters take a lock, which a paused thread may hold. */
  private Object read(Field field) {
    try {
      return field.get(raft);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.getName(), e);
    }
  }

  private static Field field(String name) {
    try {
      Field field = NodeImpl.class.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("JRaft has no field " + name, e);
    }
  }

  @Override
  public String toString() {
    return nameOf(peer);
  }
}

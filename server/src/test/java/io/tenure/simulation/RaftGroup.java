package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * A {@link SimGroup}'s log as the real Raft keeps it, on the simulated links and clocks. A crash
 * drops what a disk has not synced. No disk is old, so there is no gate, and no log is ever cut.
 */
final class RaftGroup {
  final World world;
  final SimNetwork network;
  final int id;
  final List<ReplicaId> voters;
  final List<ReplicaId> learners = new ArrayList<>();

  private final ObjLongConsumer<ByteString> onCommit;
  private final Map<SimNode, MemoryDisk> disks = new HashMap<>();
  private final Map<SimNode, RaftReplica> replicas = new LinkedHashMap<>();
  private final List<Entry> committed = new ArrayList<>();
  private final Map<Long, SimNode> leaders = new HashMap<>();

  RaftGroup(
      World world,
      SimNetwork network,
      int id,
      List<SimNode> members,
      ObjLongConsumer<ByteString> onCommit) {
    this.world = world;
    this.network = network;
    this.id = id;
    this.voters = members.stream().map(RaftGroup::idOf).toList();
    this.onCommit = onCommit;
  }

  static ReplicaId idOf(SimNode node) {
    return new ReplicaId(node.id(), 0);
  }

  RaftReplica boot(SimNode node) {
    var replica = new RaftReplica(this, node, disks.computeIfAbsent(node, _ -> new MemoryDisk()));
    replicas.put(node, replica);
    return replica;
  }

  /** Whoever leads hands over. */
  void elect() {
    ReplicaId successor = world.pick(voters);
    replicas.values().forEach(replica -> replica.handOverTo(successor));
  }

  void serves(SimNode node, long term) {
    if (!leaders.computeIfAbsent(term, _ -> node).equals(node)) {
      throw new AssertionError("Raft: term %d of group %d has two leaders".formatted(term, id));
    }
    world.note("%s leads group %d in term %d".formatted(node.id(), id, term));
  }

  /** The oracles hear of an entry before any machine does. */
  void decided(Entry entry) {
    if (entry.index() > committed.size()) {
      committed.add(entry);
      if (!entry.namesVoters()) {
        onCommit.accept(entry.data(), entry.index());
      }
    }
    if (!committed.get((int) entry.index() - 1).equals(entry)) {
      throw new AssertionError("Raft: group %d has two entries %d".formatted(id, entry.index()));
    }
  }

  int termsLed() {
    return leaders.size();
  }
}

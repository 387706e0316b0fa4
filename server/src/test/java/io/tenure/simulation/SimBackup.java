package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Question;
import io.tenure.wire.SnapshotOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Takes the shards' snapshots with the questions that {@code ./tenure backup} asks, but further
 * apart. A restore cuts each shard's log back to its snapshot and starts all nodes afresh in a new
 * generation. That stands in for export and import only as long as no object moves.
 */
final class SimBackup {
  private static final List<Integer> SHARDS = List.of(2, 3);
  private static final Address RELAY = Address.backupRelay("b-host");

  private final World world;
  private final SimCluster cluster;
  private final Map<Long, Consumer<Answer>> asked = new HashMap<>();
  private long questions;

  /** Of the last backup that was completed: each shard's log index, and when it began. */
  private Map<Integer, Long> snapshots = Map.of();

  private long begunAtStep;

  SimBackup(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    cluster.network.forger = (_, to, message) -> overhear(to, message);
  }

  /** A fault may keep this backup from being completed, and then it is simply forgotten. */
  void take() {
    long step = world.step();
    Map<Integer, Long> taken = new TreeMap<>();
    var order = SnapshotOrder.newBuilder().setAction(SnapshotOrder.Action.TAKE);
    for (int shard : SHARDS) {
      Consumer<Answer> then =
          answer -> {
            taken.put(shard, answer.getSnapshot());
            if (taken.size() == SHARDS.size()) {
              release(taken, step, SHARDS);
            }
          };
      world.after(
          world.nanosBetween(0, 2000),
          () -> ask(shard, Question.newBuilder().setSnapshot(order), then));
    }
  }

  boolean exists() {
    return !snapshots.isEmpty();
  }

  long begunAtStep() {
    return begunAtStep;
  }

  /** No backup that is still under way counts any more. */
  void stop() {
    cluster.network.forger = (_, _, message) -> message;
  }

  void restore() {
    world.note("restore " + snapshots);
    List<SimNode> nodes = List.copyOf(cluster.network.nodes.values());
    nodes.forEach(SimNode::kill);
    // Every message of the old cluster arrives meanwhile, and finds nobody.
    world.runFor(10_000);
    snapshots.forEach((shard, index) -> group(shard).cutLogAfter(index));
    ClusterMap.Builder map = cluster.layoutAt(nodes.getFirst()).map().toBuilder();
    map.setGeneration(Generations.foundedAt(SimNode.trueWallMillis(world)));
    map.getRestoreBuilder().setIsComplete(true);
    var layout = new Layout(map.build());
    nodes.forEach(node -> cluster.laterLayouts.put(node.id(), layout));
    cluster.checksLeases = false;
    nodes.forEach(SimNode::start);
  }

  private void release(Map<Integer, Long> taken, long step, List<Integer> held) {
    if (held.isEmpty()) {
      snapshots = taken;
      begunAtStep = step;
      return;
    }
    ask(
        held.getFirst(),
        Question.newBuilder().setReleaseMessages(taken.get(held.getFirst())),
        answer -> {
          if (answer.getMessagesWereHeld()) {
            release(taken, step, held.subList(1, held.size()));
          }
        });
  }

  private void ask(int shard, Question.Builder question, Consumer<Answer> then) {
    SimNode leader = group(shard).leader();
    if (leader != null) {
      asked.put(++questions, then);
      cluster
          .network
          .outbox(RELAY)
          .send(Address.replica(leader.id(), shard), question.setId(questions).build());
    }
  }

  private Message overhear(Address to, Message message) {
    if (to.equals(RELAY)
        && message instanceof Answer answer
        && asked.containsKey(answer.getId())
        && (answer.getSnapshot() > 0 || answer.getMessagesWereHeld())) {
      asked.remove(answer.getId()).accept(answer);
    }
    return message;
  }

  private SimGroup group(int id) {
    return cluster.groups.get(id - 1);
  }
}

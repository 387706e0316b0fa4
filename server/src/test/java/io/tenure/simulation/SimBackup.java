package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Question;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.SnapshotOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes the shards' snapshots with the questions that {@code ./tenure backup} asks, but further
 * apart. A restore cuts each shard's log back to its snapshot and starts all nodes afresh in a new
 * generation. That stands in for export and import only as long as no object moves.
 */
final class SimBackup {
  private static final Address RELAY = Address.backupRelay("b-host");

  private final World world;
  private final SimCluster cluster;
  private final Map<Long, Consumer<Answer>> asked = new HashMap<>();
  private final List<Integer> shards;
  private long questions;

  /** Of the last backup that was completed: each shard's log index, and when it began. */
  private Map<Integer, Long> snapshots = Map.of();

  private long begunAtStep;

  SimBackup(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.shards = cluster.layout.groups(Group.Kind.SHARD).stream().map(Group::getId).toList();
    cluster.network.forger = (_, to, message) -> overhear(to, message);
  }

  /** A fault may keep this backup from being completed, and then it is simply forgotten. */
  void take() {
    take((_, _) -> {});
  }

  /** The same, and then it reads all of each shard's snapshot as one page. */
  void takeAndRead(Consumer<Map<Integer, ExportPage>> then) {
    take(
        (taken, committed) -> {
          Map<Integer, ExportPage> pages = new TreeMap<>();
          for (int shard : shards) {
            var wanted = ReadSnapshot.newBuilder().putAllCommittedTransfers(committed);
            read(
                shard,
                wanted.setSnapshot(taken.get(shard)),
                ExportPage.newBuilder(),
                page -> {
                  pages.put(shard, page);
                  if (pages.size() == shards.size()) {
                    then.accept(pages);
                  }
                });
          }
        });
  }

  private void read(
      int shard, ReadSnapshot.Builder wanted, ExportPage.Builder all, Consumer<ExportPage> then) {
    ask(
        shard,
        Question.newBuilder().setReadSnapshot(wanted),
        answer -> {
          all.mergeFrom(answer.getExported());
          if (answer.getExported().getNext().isEmpty()) {
            then.accept(all.build());
          } else {
            read(shard, wanted.setFrom(answer.getExported().getNext()), all, then);
          }
        });
  }

  /** Passes on each shard's snapshot, and the last transfer that it shows as committed. */
  private void take(BiConsumer<Map<Integer, Long>, Map<Integer, Long>> onTaken) {
    Map<Integer, Long> committed = new TreeMap<>();
    long step = world.step();
    Map<Integer, Long> taken = new TreeMap<>();
    var order = SnapshotOrder.newBuilder().setAction(SnapshotOrder.Action.TAKE);
    for (int shard : shards) {
      Consumer<Answer> then =
          answer -> {
            taken.put(shard, answer.getSnapshot());
            committed.put(shard, answer.getCommittedTransfer());
            if (taken.size() == shards.size()) {
              release(taken, step, shards, () -> onTaken.accept(taken, committed));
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

  private void release(Map<Integer, Long> taken, long step, List<Integer> held, Runnable then) {
    if (held.isEmpty()) {
      snapshots = taken;
      begunAtStep = step;
      then.run();
      return;
    }
    ask(
        held.getFirst(),
        Question.newBuilder().setReleaseMessages(taken.get(held.getFirst())),
        answer -> {
          if (answer.getMessagesWereHeld()) {
            release(taken, step, held.subList(1, held.size()), then);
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
        && (answer.getSnapshot() > 0 || answer.getMessagesWereHeld() || answer.hasExported())) {
      asked.remove(answer.getId()).accept(answer);
    }
    return message;
  }

  private SimGroup group(int id) {
    return cluster.groups.get(id - 1);
  }
}

package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.store.shard.StoredShares;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import io.tenure.wire.Outbox;
import io.tenure.wire.Question;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.TransferState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stands in for the coordinator, and keeps ordering shares to and fro between the shards of region
 * a. Each node hears of each map in its own time. It also sends old pieces and verdicts again, long
 * after their transfers have ended.
 */
final class Shuffler {
  static final List<Integer> SHARDS = List.of(2, 4, 5);

  private final World world;
  private final SimCluster cluster;
  private final Map<Long, Integer> targetByTransfer = new HashMap<>();
  private final List<Question> overheard = new ArrayList<>();
  private final Map<String, Long> mapsHeard = new HashMap<>();
  private TransferOrder order = TransferOrder.getDefaultInstance();
  private int source = SHARDS.getFirst();
  private long maps;
  private boolean isCounted = true;
  private boolean isStopped;

  Shuffler(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  void start() {
    cluster.network.tap = cluster.network.tap.andThen(this::overhear);
    keepOrdering(world.pick(List.of(300, 1000, 3000)));
  }

  void stop() {
    isStopped = true;
  }

  private void keepOrdering(int longestPauseMillis) {
    world.after(world.nanosBetween(0, longestPauseMillis), () -> keepOrdering(longestPauseMillis));
    TransferState state = cluster.sharesOf(source).transfers();
    if (!isStopped && !overheard.isEmpty()) {
      sendAgain(world.pick(overheard));
    }
    if (state.getLastEnded() < order.getId()) {
      return;
    } else if (!isCounted) {
      isCounted = true;
      count(state.getLastCommitted() == order.getId() ? "transferred" : "transfer aborted");
      publishMap();
    }
    if (!isStopped && SHARDS.stream().allMatch(it -> cluster.sharesOf(it).isIdle())) {
      drawOrder();
    }
  }

  private void drawOrder() {
    int from = world.pick(SHARDS);
    int to = world.pick(SHARDS.stream().filter(it -> it != from).toList());
    ShareTable table = cluster.sharesOf(from).table();
    BitSet shares = ShareTables.kept(table);
    BitSet returning = new BitSet();
    table.getTakenList().stream()
        .filter(it -> it.getShard() == to)
        .forEach(it -> returning.or(ShareTables.bits(it.getShares())));
    // Now and then the order is one that the target has to refuse.
    if (world.chance(0.95)) {
      BitSet welcome = ShareTables.kept(cluster.sharesOf(to).table());
      welcome.or(returning);
      shares.and(welcome);
    }
    if (world.chance(0.5)) {
      shares.and(BitSet.valueOf(world.random.longs(Shares.COUNT / Long.SIZE).toArray()));
    }
    if (shares.isEmpty()) {
      return;
    } else if (shares.intersects(returning)) {
      count("shares ordered back");
    }
    source = from;
    order =
        TransferOrder.newBuilder()
            .setId(order.getId() + 1)
            .setToShard(to)
            .setShares(ShareTables.bytes(shares))
            .build();
    targetByTransfer.put(order.getId(), to);
    isCounted = false;
    world.note(
        "transfer %d: %d shares, %d to %d"
            .formatted(order.getId(), shares.cardinality(), from, to));
    publishMap();
  }

  private void publishMap() {
    List<Group> news = new ArrayList<>();
    for (int shard : SHARDS) {
      Group.Builder group = Group.newBuilder().setId(shard);
      group.setShareTable(cluster.sharesOf(shard).table().toBuilder().clearTaken());
      news.add((shard == source ? group.setTransfer(order) : group).build());
    }
    long version = ++maps;
    for (SimNode node : cluster.network.nodes.values()) {
      world.after(
          world.nanosBetween(0, world.chance(0.1) ? 5000 : 300),
          () -> {
            if (mapsHeard.merge(node.id(), version, Math::max) == version) {
              cluster.amendGroups(node, news);
            }
          });
    }
  }

  private void overhear(Message message) {
    if (message instanceof Question it && (it.hasTransferPiece() || it.hasTransferVerdict())) {
      overheard.add(it);
    }
  }

  private void sendAgain(Question old) {
    long transfer =
        Math.max(old.getTransferPiece().getTransfer(), old.getTransferVerdict().getTransfer());
    Outbox nobodys = cluster.network.outbox(Address.replica("b-store", 99));
    for (SimNode store : cluster.stores) {
      nobodys.send(Address.replica(store.id(), targetByTransfer.get(transfer)), old);
    }
  }

  private void count(String what) {
    cluster.meters.counter(what).increment();
  }

  /** Once all has been calm for a while, every transfer has ended and left nothing behind. */
  void demandAllSettled() {
    for (int shard : SHARDS) {
      StoredShares stored = cluster.sharesOf(shard);
      if (!stored.isIdle()) {
        throw new AssertionError(
            "transfers: shard %d is stuck at %s".formatted(shard, stored.transfers()));
      } else if (!stored.leftovers().isEmpty()) {
        throw new AssertionError("leftovers: shard %d has %s".formatted(shard, stored.leftovers()));
      }
    }
  }
}

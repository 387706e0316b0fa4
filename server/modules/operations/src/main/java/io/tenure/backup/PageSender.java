package io.tenure.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.tenure.backup.Manifest.Source;
import io.tenure.cluster.Layout;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.wire.Answer;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ExportPage.Home;
import io.tenure.wire.Generations;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Question;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Deals a backup's pages out to the groups of a new cluster. Any thread may use it. */
record PageSender(
    ClusterClient cluster,
    Layout layout,
    RestorePlan plan,
    MovedObjects moved,
    long takenAtMillis,
    long begunMillis) {
  private static final int ROWS_BYTES = 512 << 10;

  /** For each of the files that are being read at once, which makes about 16 MiB in all. */
  private static final int BATCHES_AT_ONCE = 4;

  /** Less, since a partition looks up each name as it applies the entry. */
  private static final int HOMES_BYTES = 64 << 10;

  /**
   * Sends a shard's objects, and records their homes. The directory's own copy would not do for
   * that, since it may be a moment older than the shard's.
   */
  void sendObjects(Source shard, ExportPage page)
      throws BackupException, IOException, InterruptedException {
    List<ObjectPiece> pieces =
        page.getPiecesList().stream()
            .map(piece -> moved.settled(shard.group(), piece))
            .map(KeyClockLag.of(page, takenAtMillis, begunMillis)::removeFrom)
            .map(this::inNewGeneration)
            .toList();
    ToIntFunction<ObjectPiece> shardOf =
        piece -> plan.shardOf(piece.getObject(), moved.homeOf(piece.getObject(), shard.group()));
    Parallel.map(
        batches(pieces, shardOf, ROWS_BYTES),
        BATCHES_AT_ONCE,
        batch ->
            send(
                shardOf.applyAsInt(batch.getFirst()),
                ExportPage.newBuilder().setKeyClock(moved.keyClock()).addAllPieces(batch)));
    List<Home> homes =
        pieces.stream()
            .filter(ObjectPiece::hasLease)
            .map(piece -> newHome(piece.getObject(), shard.group()))
            .toList();
    Parallel.map(batches(homes, this::partitionOf, HOMES_BYTES), BATCHES_AT_ONCE, this::recordNew);
  }

  private List<Integer> recordNew(List<Home> homes) throws BackupException, InterruptedException {
    List<Integer> recorded = record(homes);
    for (int i = 0; i < homes.size(); i++) {
      if (recorded.get(i) != homes.get(i).getShard()) {
        throw new BackupException(
            "the backup has %s in two shards".formatted(homes.get(i).getObject()));
      }
    }
    return recorded;
  }

  /** Sends a partition's names. Those that matter have a home, but no object has been written. */
  void sendHomes(ExportPage page) throws BackupException, IOException, InterruptedException {
    List<Home> homes =
        page.getHomesList().stream().map(old -> newHome(old.getObject(), old.getShard())).toList();
    Parallel.map(batches(homes, this::partitionOf, HOMES_BYTES), BATCHES_AT_ONCE, this::record);
  }

  /** Its next claim would raise the epoch anyway. This is for whoever looks at it before that. */
  private ObjectPiece inNewGeneration(ObjectPiece piece) {
    if (!piece.hasLease()) {
      return piece;
    }
    try {
      Lease lease = Lease.parseFrom(piece.getLease());
      long floor = Generations.epochFloor(layout.map().getGeneration());
      ByteString raised =
          lease.toBuilder().setEpoch(Math.max(lease.getEpoch(), floor)).build().toByteString();
      return piece.toBuilder().setLease(raised).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the page was checked as it was read", e);
    }
  }

  private Home newHome(String object, int oldShard) {
    return Home.newBuilder().setObject(object).setShard(plan.shardOf(object, oldShard)).build();
  }

  private int partitionOf(Home home) {
    return layout.partitionOf(home.getObject());
  }

  /** Returns each name's shard, which is another if it already had one. */
  private List<Integer> record(List<Home> homes) throws BackupException, InterruptedException {
    return send(partitionOf(homes.getFirst()), ExportPage.newBuilder().addAllHomes(homes))
        .getImported()
        .getHomesList();
  }

  private Answer send(int group, ExportPage.Builder page)
      throws BackupException, InterruptedException {
    Answer answer = cluster.askLeader(group, Question.newBuilder().setImportPage(page));
    if (!answer.hasImported()) {
      throw new BackupException("group " + group + " has given an answer that makes no sense");
    }
    return answer;
  }

  /** Each batch is for one group, and ends with the item that takes it to the size. */
  private static <T extends MessageLite> List<List<T>> batches(
      List<T> items, ToIntFunction<T> groupOf, int batchBytes) {
    List<List<T>> batches = new ArrayList<>();
    Map<Integer, List<T>> open = new HashMap<>();
    Map<Integer, Integer> openBytes = new HashMap<>();
    for (T item : items) {
      int group = groupOf.applyAsInt(item);
      open.computeIfAbsent(group, _ -> new ArrayList<>()).add(item);
      if (openBytes.merge(group, item.getSerializedSize(), Integer::sum) >= batchBytes) {
        batches.add(open.remove(group));
        openBytes.remove(group);
      }
    }
    batches.addAll(open.values());
    return batches;
  }
}

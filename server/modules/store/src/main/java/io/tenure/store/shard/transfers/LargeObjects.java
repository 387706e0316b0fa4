package io.tenure.store.shard.transfers;

import io.tenure.kv.Table;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.ObjectUses;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Finds a shard's largest objects without reading their rows.
 *
 * <p>An object's state and events lie together, under the hash of its name, and the table can
 * estimate the size of any range from its indexes. So the search keeps halving the largest range of
 * hashes, until that has a single one.
 */
final class LargeObjects {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();

  /** Smaller objects are not ranked, since the estimates would be too coarse. */
  private static final long LEAST_BYTES = 1 << 20;

  /** Nor are those with less than one in so many of the shard's bytes, which bounds the search. */
  private static final int PARTS = 1024;

  private static final long HASHES = 1L << Integer.SIZE;

  private record Range(long firstHash, long hashes, long bytes) {}

  private final Table table;
  private long searchedNanos;
  private volatile List<ObjectUse> largest = List.of();

  /** A shard that nobody asks, such as a simulated one, does not search. */
  private volatile boolean isWanted;

  LargeObjects(Table table) {
    this.table = table;
  }

  /** Any thread may ask. */
  List<ObjectUse> largest() {
    isWanted = true;
    return largest;
  }

  void tick(long nowNanos) {
    if (isWanted && Math.abs(nowNanos - searchedNanos) >= INTERVAL_NANOS) {
      searchedNanos = nowNanos;
      table.readAside(() -> largest = search());
    }
  }

  List<ObjectUse> search() {
    Queue<Range> ranges = new PriorityQueue<>(Comparator.comparingLong(Range::bytes).reversed());
    ranges.add(measure(0, HASHES));
    long leastBytes = Math.max(LEAST_BYTES, ranges.element().bytes() / PARTS);
    List<ObjectUse> found = new ArrayList<>();
    while (found.size() < ObjectUses.RANKED
        && !ranges.isEmpty()
        && ranges.element().bytes() >= leastBytes) {
      Range range = ranges.remove();
      long half = range.hashes() / 2;
      if (half == 0) {
        objectAt(range.firstHash()).ifPresent(it -> found.add(ObjectUses.of(it, range.bytes())));
      } else {
        ranges.add(measure(range.firstHash(), half));
        ranges.add(measure(range.firstHash() + half, half));
      }
    }
    return List.copyOf(found);
  }

  private Range measure(long firstHash, long hashes) {
    byte[] end = Rows.endOf(Rows.seriesWithHash((int) (firstHash + hashes - 1)));
    return new Range(
        firstHash, hashes, table.estimateBytes(Rows.seriesWithHash((int) firstHash), end));
  }

  private Optional<String> objectAt(long hash) {
    byte[] prefix = Rows.seriesWithHash((int) hash);
    List<String> objects = new ArrayList<>(1);
    var _ =
        table.scanSlice(
            prefix,
            new byte[0],
            new byte[] {(byte) 0xff},
            /* downwards= */ true,
            (rest, _) -> {
              byte[] key =
                  ByteBuffer.allocate(prefix.length + rest.length).put(prefix).put(rest).array();
              if (RowKey.of(key) instanceof RowKey.Owned row) {
                objects.add(row.object());
              }
              return false;
            });
    return objects.stream().findFirst();
  }
}

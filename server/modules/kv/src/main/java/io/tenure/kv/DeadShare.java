package io.tenure.kv;

import static java.util.Comparator.comparingInt;

import io.tenure.kv.BlockEnds.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Estimates what share of a database's files is taken by rows that no read can see.
 *
 * <p>A count of deletions would not say, because rows differ in size a millionfold, and one deleted
 * range may hide any number of them. So this takes evenly spaced bytes of the files, laid out in
 * the order of their keys, and looks whether the row at each is still there. It needs no record of
 * the past, and so works alike after a restart and on files from a peer or an earlier release.
 */
final class DeadShare {
  private static final int SAMPLES = 128;

  /** Keys are far shorter. */
  private static final int MOST_KEY_BYTES = 4096;

  /**
   * Each is from 0 to 1.
   *
   * @param deleted that of deleted rows and their tombstones
   * @param replaced that of the earlier values of rows that are still there
   */
  record Shares(double deleted, double replaced) {
    static final Shares NONE = new Shares(0, 0);
  }

  private final RocksDB db;

  private DeadShare(RocksDB db) {
    this.db = db;
  }

  /** For the default column family. It is of no use once that has been cancelled. */
  static Shares of(RocksDB db, BooleanSupplier isCancelled) throws RocksDBException {
    var files = new DeadShare(db);
    long allBytes = files.bytesBelow(Snapshot.end());
    byte[] key = {};
    double deleted = 0;
    double replaced = 0;
    try (var blocks = new BlockEnds(db)) {
      for (int i = 0; i < SAMPLES && allBytes > 0 && !isCancelled.getAsBoolean(); i++) {
        key = files.keyAt(allBytes * (2 * i + 1) / (2 * SAMPLES), key);
        List<Row> rows = blocks.lastRowsOfBlocksAt(key);
        Optional<Row> row = rows.stream().max(comparingInt(Row::valueBytes));
        if (row.isPresent() && files.isDead(row.get())) {
          deleted++;
        } else if (row.isPresent()) {
          // Another file may have later rows below a shortened key, which hide its version of this.
          byte[] own = row.get().key();
          replaced +=
              replacedShareOf(own, Arrays.equals(own, key) ? rows : blocks.lastRowsOfBlocksAt(own));
        }
      }
    }
    return new Shares(deleted / SAMPLES, replaced / SAMPLES);
  }

  /** Of all the bytes that the files have under one key. */
  private static double replacedShareOf(byte[] key, List<Row> newestFirst) {
    long[] bytes =
        newestFirst.stream()
            .filter(row -> Arrays.equals(row.key(), key))
            .mapToLong(row -> (long) key.length + row.valueBytes())
            .toArray();
    return bytes.length == 0 ? 0 : 1 - (double) bytes[0] / Arrays.stream(bytes).sum();
  }

  /**
   * The key under which its file's index has the block at this offset. RocksDB only tells the
   * offset of a key, so this finds the highest key whose offset is no greater, a byte at a time.
   *
   * @param lower a key at a lower offset, which probably starts alike
   */
  private byte[] keyAt(long offset, byte[] lower) {
    int shared = 0;
    for (int most = lower.length; shared < most; ) {
      int middle = (shared + most + 1) / 2;
      if (bytesBelow(afterAllWith(Arrays.copyOf(lower, middle))) > offset) {
        shared = middle;
      } else {
        most = middle - 1;
      }
    }
    byte[] key = Arrays.copyOf(lower, shared);
    while (key.length < MOST_KEY_BYTES && bytesBelow(Table.keyAfter(key)) <= offset) {
      key = Table.keyAfter(key);
      int last = 0;
      for (int bit = 0x80; bit > 0; bit >>= 1) {
        key[key.length - 1] = (byte) (last | bit);
        last |= bytesBelow(key) <= offset ? bit : 0;
      }
      key[key.length - 1] = (byte) last;
    }
    return key;
  }

  private static byte[] afterAllWith(byte[] prefix) {
    for (int length = prefix.length; length > 0; length--) {
      byte[] after = Arrays.copyOf(prefix, length);
      if (++after[length - 1] != 0) {
        return after;
      }
    }
    return Snapshot.end();
  }

  private long bytesBelow(byte[] key) {
    try (var from = new Slice(new byte[0]);
        var to = new Slice(key)) {
      List<Range> range = List.of(new Range(from, to));
      return db.getApproximateSizes(range, SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  /** Whether the row has a tombstone, or lies in a deleted range. */
  private boolean isDead(Row row) throws RocksDBException {
    return row.isTombstone() || db.get(row.key(), new byte[0]) == RocksDB.NOT_FOUND;
  }
}

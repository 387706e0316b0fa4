package io.tenure.store.kv;

import java.util.Arrays;
import java.util.function.BiPredicate;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Some rows of a series, as the database had them when this was made. */
final class Cursor implements AutoCloseable {
  private final int prefixBytes;
  private final boolean downwards;
  private final Slice lower;
  private final Slice upper;
  private final ReadOptions options = new ReadOptions();
  private final RocksIterator rows;

  Cursor(RocksDB db, byte[] series, byte[] from, byte[] to, boolean downwards) {
    this.prefixBytes = series.length;
    this.downwards = downwards;
    this.lower = new Slice(join(series, from));
    this.upper = new Slice(join(series, to));
    // Going up, it passes over the files whose filters do not know the series.
    boolean filters = !downwards && series.length >= Table.TELLING_BYTES;
    options.setPrefixSameAsStart(filters).setTotalOrderSeek(!filters);
    this.rows = db.newIterator(options.setIterateLowerBound(lower).setIterateUpperBound(upper));
  }

  /** As {@link Table#scan}, and returns whether the visitor wanted more. */
  boolean visit(BiPredicate<byte[], byte[]> visitor) {
    Runnable start = downwards ? rows::seekToLast : rows::seekToFirst;
    Runnable step = downwards ? rows::prev : rows::next;
    for (start.run(); rows.isValid(); step.run()) {
      byte[] row = rows.key();
      if (!visitor.test(Arrays.copyOfRange(row, prefixBytes, row.length), rows.value())) {
        return false;
      }
    }
    try {
      rows.status();
      return true;
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void close() {
    rows.close();
    options.close();
    upper.close();
    lower.close();
  }

  static byte[] join(byte[] series, byte[] key) {
    byte[] row = Arrays.copyOf(series, series.length + key.length);
    System.arraycopy(key, 0, row, series.length, key.length);
    return row;
  }
}

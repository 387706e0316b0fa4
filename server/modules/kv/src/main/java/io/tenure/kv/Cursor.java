package io.tenure.kv;

import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDB;

/** Some rows of a series, as the database had them when this was made. */
final class Cursor implements AutoCloseable {
  private final byte[] series;
  private final byte[] from;
  private final byte[] to;
  private final boolean downwards;
  private final Stepper stored;

  Cursor(RocksDB db, byte[] series, byte[] from, byte[] to, boolean downwards) {
    this.series = series;
    this.from = from;
    this.to = to;
    this.downwards = downwards;
    // Going up, it passes over the files whose filters do not know the series.
    boolean filters = !downwards && series.length >= Table.TELLING_BYTES;
    this.stored =
        new Stepper(
            join(series, from),
            join(series, to),
            downwards,
            it -> db.newIterator(it.setPrefixSameAsStart(filters).setTotalOrderSeek(!filters)));
  }

  /** As {@link Table#scanSlice}, with these changes laid over the database's rows. */
  byte[] visit(BufferedRows newer, BooleanSupplier mustStop, BiPredicate<byte[], byte[]> visitor) {
    while (stored.step()) {
      if (stored.key() != null && !visitRow(newer, visitor)) {
        return null;
      } else if (mustStop.getAsBoolean()) {
        byte[] position = withoutSeries(stored.position());
        if (isAtTheEnd(position)) {
          break;
        }
        return newer.visitUpTo(position, visitor) ? position : null;
      }
    }
    newer.visitUpTo(downwards ? from : to, visitor);
    return null;
  }

  @Override
  public void close() {
    stored.close();
  }

  static byte[] join(byte[] series, byte[] key) {
    byte[] row = Arrays.copyOf(series, series.length + key.length);
    System.arraycopy(key, 0, row, series.length, key.length);
    return row;
  }

  /** Returns whether the visitor wants more. */
  private boolean visitRow(BufferedRows newer, BiPredicate<byte[], byte[]> visitor) {
    byte[] key = withoutSeries(stored.key());
    WriteBuffer.Range deleted = newer.deletedRangeAt(key);
    if (deleted != null) {
      stored.skipTo(join(series, downwards ? deleted.from() : deleted.to()));
      return true;
    }
    return newer.visitThrough(key, visitor)
        && (newer.hasJustPassed(key) || visitor.test(key, stored.value()));
  }

  private boolean isAtTheEnd(byte[] position) {
    return downwards
        ? Arrays.compareUnsigned(position, from) <= 0
        : Arrays.compareUnsigned(position, to) >= 0;
  }

  private byte[] withoutSeries(byte[] row) {
    return Arrays.copyOfRange(row, series.length, row.length);
  }
}

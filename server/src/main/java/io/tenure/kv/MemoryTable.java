package io.tenure.kv;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * A table for tests and rehearsals of the logic above it. It keeps a tombstone for each row that
 * was deleted by its key, as a null value, so that it can cut scans short as a real table does.
 */
public final class MemoryTable implements Table {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Runnable> staged = new ArrayList<>();
  private Executor readers = Runnable::run;
  private long appliedIndex;

  /** Far fewer than in a real table, so that simulations cut many scans short. */
  private int mostSkipped = 32;

  /** Until this is called, reads aside run at once. */
  public void readAsideOn(Executor later) {
    readers = later;
  }

  /** A slice of a scan then ends after so many tombstones. */
  public void cutScansAfter(int tombstones) {
    mostSkipped = tombstones;
  }

  public int size() {
    return (int) rows.values().stream().filter(Objects::nonNull).count();
  }

  @Override
  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  /** It lets one key in eight pass for one whose filter is not in the cache. */
  @Override
  public boolean isKnownToLack(byte[] key) {
    return get(key) == null && Arrays.hashCode(key) % 8 != 0;
  }

  /** Likewise, one row in eight passes for one that is only on disk. */
  @Override
  public boolean hasInMemory(byte[] key) {
    return get(key) != null && Arrays.hashCode(key) % 8 != 0;
  }

  @Override
  public void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    visit(rows, series, from, to, downwards, Integer.MAX_VALUE, visitor);
  }

  @Override
  public byte[] scanSlice(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    return visit(rows, series, from, to, downwards, mostSkipped, visitor);
  }

  private static byte[] visit(
      NavigableMap<byte[], byte[]> rows,
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      int mostSkipped,
      BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return null;
    }
    var range = rows.subMap(join(series, from), true, join(series, to), false);
    int skipped = 0;
    byte[] passed = null;
    for (var row : (downwards ? range.descendingMap() : range).entrySet()) {
      if (skipped == mostSkipped) {
        return downwards ? passed : Table.keyAfter(passed);
      }
      passed = Arrays.copyOfRange(row.getKey(), series.length, row.getKey().length);
      if (row.getValue() == null) {
        skipped++;
      } else if (!visitor.test(passed, row.getValue())) {
        break;
      }
    }
    return null;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    staged.add(() -> rows.put(key, value));
  }

  @Override
  public void putExpiring(byte[] key, byte[] value) {
    put(key, value);
  }

  @Override
  public void putIn(byte[] series, byte[] key, byte[] value) {
    staged.add(() -> rows.put(join(series, key), value));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      staged.add(() -> rows.subMap(from, to).clear());
    }
  }

  @Override
  public void deleteRangeIn(byte[] series, byte[] from, byte[] to) {
    deleteRange(join(series, from), join(series, to));
  }

  @Override
  public void commit(long index) {
    staged.forEach(Runnable::run);
    staged.clear();
    appliedIndex = index;
  }

  @Override
  public long estimateBytes(byte[] from, byte[] to) {
    return rows.subMap(from, to).entrySet().stream()
        .filter(row -> row.getValue() != null)
        .mapToLong(row -> row.getKey().length + row.getValue().length)
        .sum();
  }

  @Override
  public void readAside(Runnable reads) {
    readers.execute(reads);
  }

  @Override
  public Snapshot snapshot() {
    NavigableMap<byte[], byte[]> copy = new TreeMap<>(rows);
    return new Snapshot() {
      private boolean isClosed;

      @Override
      public boolean scanSlice(
          byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor, Consumer<byte[]> onCut) {
        byte[] cut =
            isClosed ? null : visit(copy, new byte[0], from, to, false, mostSkipped, visitor);
        if (cut != null) {
          onCut.accept(cut);
        }
        return !isClosed;
      }

      @Override
      public void close() {
        isClosed = true;
      }
    };
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  private static byte[] join(byte[] series, byte[] key) {
    return ByteBuffer.allocate(series.length + key.length).put(series).put(key).array();
  }
}

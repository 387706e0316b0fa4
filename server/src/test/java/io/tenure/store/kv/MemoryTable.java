package io.tenure.store.kv;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/** A table for tests of the logic above it. */
public final class MemoryTable implements Table {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Runnable> staged = new ArrayList<>();
  private Executor readers = Runnable::run;
  private long appliedIndex;

  /** Until this is called, reads aside run at once. */
  public void readAsideOn(Executor later) {
    readers = later;
  }

  public int size() {
    return rows.size();
  }

  @Override
  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return;
    }
    var range = rows.subMap(join(series, from), true, join(series, to), false);
    for (var row : (downwards ? range.descendingMap() : range).entrySet()) {
      byte[] key = Arrays.copyOfRange(row.getKey(), series.length, row.getKey().length);
      if (!visitor.test(key, row.getValue())) {
        return;
      }
    }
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
    staged.add(() -> rows.compute(join(series, key), (_, _) -> value));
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
  public void readAside(Runnable reads) {
    readers.execute(reads);
  }

  @Override
  public Snapshot snapshot() {
    NavigableMap<byte[], byte[]> copy = new TreeMap<>(rows);
    return new Snapshot() {
      private boolean isClosed;

      @Override
      public boolean scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
        for (var row : copy.tailMap(from, true).entrySet()) {
          if (isClosed || !visitor.test(row.getKey(), row.getValue())) {
            break;
          }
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

package io.tenure.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** A table for tests of the logic above it. */
public final class MemoryTable implements Table {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Runnable> staged = new ArrayList<>();
  private long appliedIndex;

  public int size() {
    return rows.size();
  }

  @Override
  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean downwards, BiPredicate<byte[], byte[]> visitor) {
    NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
    for (var row : (downwards ? range.descendingMap() : range).entrySet()) {
      if (!visitor.test(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    staged.add(() -> rows.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    staged.add(() -> rows.remove(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    staged.add(() -> rows.subMap(from, to).clear());
  }

  @Override
  public void commit(long index) {
    staged.forEach(Runnable::run);
    staged.clear();
    appliedIndex = index;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }
}

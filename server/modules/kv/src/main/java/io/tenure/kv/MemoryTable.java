package io.tenure.kv;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A table for tests and rehearsals of the logic above it. It keeps a tombstone for each row that
 * was deleted by its key, as a null value, so that it can cut scans short as a real table does.
 */
public final class MemoryTable implements Table {
  private static final int MOST_RECENT_KEYS = 256;

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Runnable> staged = new ArrayList<>();
  private final RowPool pool = new RowPool();
  private Executor readers = Runnable::run;
  private long appliedIndex;

  /** The keys that have changed after the index below, as a real table's buffers have them. */
  private final Set<byte[]> recent = new TreeSet<>(Arrays::compareUnsigned);

  private long recentAfterIndex;

  /** What one write has replaced. A read that holds one can undo all writes from there on. */
  private static final class Undo {
    byte[] key;
    byte[] value;
    Undo next;
  }

  /** The next write fills this in. */
  private Undo nextUndo = new Undo();

  /** Null unless the read that is running began earlier, and has yet to touch the table. */
  private Undo sinceReadBegan;

  private BooleanSupplier overlaps = () -> false;

  /**
   * Decides for each read aside whether it overlaps the commits until it runs. If such a read
   * begins with a scan, that scan sees the table as it was when the read was asked for. All else
   * that it reads, even from the scan's visitor, is of the present, as on a thread that was held
   * up.
   */
  public void overlapScansWithCommits(BooleanSupplier overlaps) {
    this.overlaps = overlaps;
  }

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
    sinceReadBegan = null;
    return rows.get(key);
  }

  /** Throws if a real table would believe something that is wrong. */
  @Override
  public byte[] get(byte[] key, byte[] known, long knownAtIndex) {
    byte[] value = get(key);
    if (knownAtIndex >= recentAfterIndex && !recent.contains(key) && !Arrays.equals(known, value)) {
      throw new IllegalStateException("a row was not as its reader claims");
    }
    return value;
  }

  /** It lets one key in eight pass for one that only the disk knows of. */
  @Override
  public Glimpse glimpse(byte[] key) {
    byte[] value = get(key);
    return Arrays.hashCode(key) % 8 == 0 ? Glimpse.UNKNOWN : Glimpse.of(value);
  }

  @Override
  public void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    visit(rowsToScan(series, from, to), series, from, to, downwards, Integer.MAX_VALUE, visitor);
  }

  @Override
  public byte[] scanSlice(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    return visit(rowsToScan(series, from, to), series, from, to, downwards, mostSkipped, visitor);
  }

  private NavigableMap<byte[], byte[]> rowsToScan(byte[] series, byte[] from, byte[] to) {
    Undo first = sinceReadBegan;
    sinceReadBegan = null;
    if (first == null || first.next == null) {
      return rows;
    }
    byte[] start = join(series, from);
    byte[] end = join(series, to);
    NavigableMap<byte[], byte[]> replaced = new TreeMap<>(Arrays::compareUnsigned);
    for (Undo undo = first; undo.next != null; undo = undo.next) {
      if (Arrays.compareUnsigned(start, undo.key) <= 0
          && Arrays.compareUnsigned(undo.key, end) < 0
          && !replaced.containsKey(undo.key)) {
        replaced.put(undo.key, undo.value);
      }
    }
    if (replaced.isEmpty()) {
      return rows;
    }
    NavigableMap<byte[], byte[]> earlier = new TreeMap<>(rows.subMap(start, end));
    earlier.putAll(replaced);
    return earlier;
  }

  private void write(byte[] key, byte[] value) {
    noteReplaced(key, rows.put(key, value));
  }

  private void noteReplaced(byte[] key, byte[] value) {
    recent.add(key);
    nextUndo.key = key;
    nextUndo.value = value;
    nextUndo.next = new Undo();
    nextUndo = nextUndo.next;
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
  public Row newRow() {
    return pool.next();
  }

  @Override
  public void put(Row row) {
    staged.add(() -> write(row.copyOfKey(), row.copyOfValue()));
  }

  @Override
  public void putExpiring(Row row) {
    put(row);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      staged.add(() -> rows.subMap(from, to).forEach(this::noteReplaced));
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
    pool.takeAllBack();
    appliedIndex = index;
    if (recent.size() > MOST_RECENT_KEYS) {
      recent.clear();
      recentAfterIndex = index;
    }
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
    Undo since = overlaps.getAsBoolean() ? nextUndo : null;
    readers.execute(
        () -> {
          sinceReadBegan = since;
          reads.run();
          sinceReadBegan = null;
        });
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

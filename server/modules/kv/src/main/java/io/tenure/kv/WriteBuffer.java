package io.tenure.kv;

import static io.tenure.kv.PackedRows.Kind.DELETION;
import static io.tenure.kv.PackedRows.Kind.EXPIRING;
import static io.tenure.kv.PackedRows.Kind.ORDINARY;
import static io.tenure.kv.SeriesIndex.NONE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.kv.PackedRows.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;

/**
 * Rows that RocksDB has not been given yet, in the order written.
 *
 * <p>Putting a row into a large sorted structure misses the processor's cache some twenty times.
 * Here it is appended to {@link PackedRows} and noted in a {@link SeriesIndex}, which misses once.
 * The rows are sorted later, all together. A row that stands alone is a series of one.
 */
final class WriteBuffer {
  private static final byte[] DELETED = {};

  /** A shorter value is appended more quickly than its last version is found. */
  private static final int LEAST_OVERWRITTEN_BYTES = 200;

  /** A scan may copy all that its series has here, and commits wait meanwhile. */
  private static final int MOST_SERIES_BYTES = 4 << 20;

  /** What a row counts as towards that bound, beyond its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** What a deleted range counts as, beyond its keys. It costs RocksDB far more than a row does. */
  private static final int RANGE_OVERHEAD_BYTES = 512;

  /** Each read looks at all deleted ranges of its series, or at all that are in none. */
  private static final int MOST_RANGES = 1 << 10;

  /**
   * Deleting a range looks at every row here that might be in it. For an object that clears a map
   * in each turn, the group's loop would do work that grows with the square of those turns.
   */
  private static final int MOST_ROWS_LOOKED_AT = 1 << 20;

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  record Range(byte[] from, byte[] to) {
    static final Comparator<Range> ORDER =
        Comparator.comparing(Range::from, Arrays::compareUnsigned)
            .thenComparing(Range::to, Arrays::compareUnsigned);

    /** The same keys, in ranges that are in order and do not overlap. */
    static List<Range> union(List<Range> ranges) {
      List<Range> sorted = new ArrayList<>(ranges);
      sorted.sort(ORDER);
      List<Range> disjoint = new ArrayList<>();
      for (Range range : sorted) {
        if (disjoint.isEmpty() || !disjoint.getLast().contains(range.from())) {
          disjoint.add(range);
        } else if (Arrays.compareUnsigned(range.to(), disjoint.getLast().to()) > 0) {
          disjoint.add(new Range(disjoint.removeLast().from(), range.to()));
        }
      }
      return disjoint;
    }

    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, from) >= 0 && Arrays.compareUnsigned(key, to) < 0;
    }
  }

  /** Takes a buffer's contents. A row's value follows its key in {@code bytes}. */
  interface Changes {
    void deleteRange(byte[] from, byte[] to);

    void delete(byte[] bytes, int keyStart, int keyEnd) throws RocksDBException;

    void put(byte[] bytes, int keyStart, int keyEnd, int valueEnd) throws RocksDBException;

    void putExpiring(byte[] bytes, int keyStart, int keyEnd, int valueEnd) throws RocksDBException;
  }

  /** A range that is in no series. Of this buffer's rows, it hides only the first so many. */
  record DeletedRange(Range range, int earlierRows) {}

  private final PackedRows rows = new PackedRows();
  private final SeriesIndex index = new SeriesIndex(rows);
  private final List<DeletedRange> deletedRanges = new ArrayList<>();

  /**
   * By series, with keys that lack the prefix. They hide only rows that are older than this buffer.
   */
  private final Map<ByteString, List<Range>> deletedInSeries = new HashMap<>();

  private boolean hasManyRanges;
  private long rangesBytes;
  private long rowsLookedAt;

  /** Whether this value, found here, stands for a row that was deleted. */
  @SuppressWarnings("ReferenceEquality") // An empty value is another array.
  static boolean isDeletion(byte[] value) {
    return value == DELETED;
  }

  /** It takes more all the same, since an entry's rows have to stay together. */
  boolean isFull(int fullBytes) {
    return usedBytes() >= fullBytes
        || index.heaviestChain() >= MOST_SERIES_BYTES
        || hasManyRanges
        || rowsLookedAt >= MOST_ROWS_LOOKED_AT;
  }

  /** Every commit adds a row, so there are no deleted ranges either. */
  boolean isEmpty() {
    return rows.count() == 0;
  }

  /** A null value deletes the row. */
  void add(byte[] series, byte[] key, byte[] value) {
    add(new Row().add(series).endSeries().add(key).shareValue(value));
  }

  void add(Row row) {
    int valueBytes = row.valueEnd() - row.valueStart();
    boolean standsAlone = row.seriesEnd() == row.keyEnd();
    Kind kind = !row.hasValue() ? DELETION : row.isExpiring ? EXPIRING : ORDINARY;
    if (kind == ORDINARY
        && standsAlone
        && valueBytes >= LEAST_OVERWRITTEN_BYTES
        && tryToOverwrite(row, valueBytes)) {
      return;
    }
    rows.add(kind, row, SeriesIndex.hashOf(row.keyBytes(), row.seriesEnd()));
    // Nobody reads past the newest version of a row that stands alone.
    index.added(standsAlone ? 0 : ROW_OVERHEAD_BYTES + row.keyEnd() + valueBytes);
  }

  /** Every entry rewrites some of its group's own records, which would soon fill the buffer. */
  private boolean tryToOverwrite(Row newer, int valueBytes) {
    byte[] key = newer.copyOfKey();
    int row = index.newestRow(key);
    boolean fits =
        row >= (deletedRanges.isEmpty() ? 0 : deletedRanges.getLast().earlierRows())
            && rows.kind(row) == ORDINARY
            && rows.valueEnd(row) - rows.keyEnd(row) == valueBytes
            && rows.compare(row, 0, key) == 0;
    if (fits) {
      System.arraycopy(
          newer.valueBytes(), newer.valueStart(), rows.bytes(row), rows.keyEnd(row), valueBytes);
    }
    return fits;
  }

  /** To be called after a commit's last change. Reads then change nothing. */
  void endCommit() {
    index.linkNewRows();
  }

  /** The range must hold no series. */
  void deleteRange(byte[] from, byte[] to) {
    deletedRanges.add(new DeletedRange(new Range(from, to), rows.count()));
    hasManyRanges |= deletedRanges.size() >= MOST_RANGES;
  }

  /** The ranges must be in order, and must not overlap. */
  void deleteRangesIn(byte[] series, List<Range> deleted) {
    List<Range> ranges =
        deletedInSeries.computeIfAbsent(
            UnsafeByteOperations.unsafeWrap(series), _ -> new ArrayList<>(1));
    // An object may clear the same map in every turn.
    rangesBytes -= bytesOf(ranges);
    ranges.removeIf(range -> Collections.binarySearch(deleted, range, Range.ORDER) >= 0);
    ranges.addAll(deleted);
    rangesBytes += bytesOf(ranges);
    hasManyRanges |= ranges.size() >= MOST_RANGES;
    for (int row = index.newestRow(series); row != NONE; row = index.rowBefore(row)) {
      rowsLookedAt++;
      if (isWithinAny(row, series, deleted)) {
        rows.setKind(row, DELETION);
      }
    }
  }

  private static long bytesOf(List<Range> ranges) {
    long bytes = 0;
    for (Range range : ranges) {
      bytes += RANGE_OVERHEAD_BYTES + range.from().length + range.to().length;
    }
    return bytes;
  }

  /** It halves the ranges until only the one that could hold the row is left. */
  private boolean isWithinAny(int row, byte[] series, List<Range> ordered) {
    if (!isInSeries(row, series)) {
      return false;
    }
    int low = 0;
    for (int end = ordered.size(); end - low > 1; ) {
      int middle = (low + end) >>> 1;
      if (rows.compare(row, series.length, ordered.get(middle).from()) >= 0) {
        low = middle;
      } else {
        end = middle;
      }
    }
    return isWithin(row, series, ordered.get(low).from(), ordered.get(low).to());
  }

  /** Returns null if this buffer says nothing about the row. */
  byte[] find(byte[] key) {
    int row = index.newestRow(key);
    while (row != NONE && rows.compare(row, 0, key) != 0) {
      row = index.rowBefore(row);
    }
    for (DeletedRange deleted : deletedRanges) {
      if (row < deleted.earlierRows() && deleted.range().contains(key)) {
        return DELETED;
      }
    }
    return row == NONE ? null : valueOf(row);
  }

  /** The series' rows in [from, to), deleted and replaced ones too, and its deleted ranges. */
  BufferedRows.Copy copy(byte[] series, byte[] from, byte[] to) {
    List<Map.Entry<byte[], byte[]>> found = new ArrayList<>();
    for (int row = index.newestRow(series); row != NONE; row = index.rowBefore(row)) {
      if (isWithin(row, series, from, to)) {
        byte[] key =
            Arrays.copyOfRange(
                rows.bytes(row), rows.keyStart(row) + series.length, rows.keyEnd(row));
        found.add(Map.entry(key, valueOf(row)));
      }
    }
    List<Range> deleted =
        deletedInSeries.getOrDefault(UnsafeByteOperations.unsafeWrap(series), List.of());
    return new BufferedRows.Copy(found, List.copyOf(deleted));
  }

  private boolean isWithin(int row, byte[] series, byte[] from, byte[] to) {
    return isInSeries(row, series)
        && rows.compare(row, series.length, from) >= 0
        && rows.compare(row, series.length, to) < 0;
  }

  private boolean isInSeries(int row, byte[] series) {
    int start = rows.keyStart(row);
    return rows.keyBytes(row) >= series.length
        && Arrays.equals(rows.bytes(row), start, start + series.length, series, 0, series.length);
  }

  /**
   * Gives the deleted ranges, and then each key's last change, in the order of the keys. It only
   * reads, so another thread may do this once nothing more is added.
   */
  void replayInOrder(Changes changes) throws RocksDBException {
    deletedRanges.forEach(it -> changes.deleteRange(it.range().from(), it.range().to()));
    deletedInSeries.forEach(
        (series, ranges) ->
            ranges.forEach(
                range ->
                    changes.deleteRange(
                        Cursor.join(series.toByteArray(), range.from()),
                        Cursor.join(series.toByteArray(), range.to()))));
    var hidden = new HiddenRows(rows, deletedRanges);
    KeyOrder.visitNewestOfEachKey(
        rows,
        row -> {
          if (!hidden.includes(row)) {
            replay(row, changes);
          }
        });
  }

  private void replay(int row, Changes changes) throws RocksDBException {
    byte[] bytes = rows.bytes(row);
    int start = rows.keyStart(row);
    switch (rows.kind(row)) {
      case DELETION -> changes.delete(bytes, start, rows.keyEnd(row));
      case EXPIRING -> changes.putExpiring(bytes, start, rows.keyEnd(row), rows.valueEnd(row));
      case ORDINARY -> changes.put(bytes, start, rows.keyEnd(row), rows.valueEnd(row));
    }
  }

  long usedBytes() {
    return rows.usedBytes() + index.usedBytes() + rangesBytes;
  }

  /** What it still takes of the heap after {@link #clear}. */
  long capacityBytes() {
    return rows.capacityBytes() + index.capacityBytes();
  }

  void clear() {
    rows.clear();
    index.clear();
    deletedRanges.clear();
    deletedInSeries.clear();
    hasManyRanges = false;
    rangesBytes = 0;
    rowsLookedAt = 0;
  }

  private byte[] valueOf(int row) {
    return rows.kind(row) == DELETION
        ? DELETED
        : Arrays.copyOfRange(rows.bytes(row), rows.keyEnd(row), rows.valueEnd(row));
  }
}

package io.tenure.store.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Rows that RocksDB has not been given yet, in the order written.
 *
 * <p>Putting a row into a large sorted structure misses the processor's cache some twenty times.
 * Here it is appended, and chained to the last row whose series has the same hash, which misses
 * once. The rows are sorted later, all together. A row that stands alone is a series of one.
 */
final class WriteBuffer {
  private static final byte[] DELETED = {};
  private static final byte[] NOTHING = {};

  // A row is these fields, then its key, then its value.
  private static final int PREVIOUS = 0;
  private static final int KEY_BYTES = 4;
  private static final int VALUE_BYTES = 8;
  private static final int KIND = 12;
  private static final int KEY = 13;

  // The kinds of row.
  private static final byte ORDINARY = 0;
  private static final byte DELETION = 1;
  private static final byte EXPIRING = 2;

  /** No row starts here, so it ends a chain. */
  private static final int NONE = 0;

  private static final int FIRST_ROW = 1;
  private static final int BYTES_PER_CHAIN = 64;
  private static final int FIRST_BYTES = 4 << 10;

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

  private final int fullBytes;
  private final int[] newestByHash;
  private final List<Range> deletedRanges = new ArrayList<>();

  /**
   * By series, with keys that lack the prefix. They hide only rows that are older than this buffer.
   */
  private final Map<ByteString, List<Range>> deletedInSeries = new HashMap<>();

  private ByteBuffer rows = ByteBuffer.allocate(FIRST_BYTES).position(FIRST_ROW);
  private boolean hasManyRanges;
  private long rowsLookedAt;

  WriteBuffer(int fullBytes) {
    this.fullBytes = fullBytes;
    this.newestByHash = new int[Integer.highestOneBit(fullBytes / BYTES_PER_CHAIN)];
  }

  /** Whether this value, found here, stands for a row that was deleted. */
  @SuppressWarnings("ReferenceEquality") // An empty value is another array.
  static boolean isDeletion(byte[] value) {
    return value == DELETED;
  }

  /** It takes more all the same, since an entry's rows have to stay together. */
  boolean isFull() {
    return rows.position() >= fullBytes || hasManyRanges || rowsLookedAt >= MOST_ROWS_LOOKED_AT;
  }

  /** Every commit adds a row, so there are no deleted ranges either. */
  boolean isEmpty() {
    return rows.position() == FIRST_ROW;
  }

  /** A null value deletes the row. */
  void add(byte[] series, byte[] key, byte[] value) {
    append(value == null ? DELETION : ORDINARY, series, key, value == null ? DELETED : value);
  }

  /** The row stands alone. */
  void addExpiring(byte[] key, byte[] value) {
    append(EXPIRING, key, NOTHING, value);
  }

  private void append(byte kind, byte[] series, byte[] key, byte[] stored) {
    makeRoom(KEY + series.length + key.length + stored.length);
    int chain = chainOf(series);
    int row = rows.position();
    rows.putInt(newestByHash[chain]).putInt(series.length + key.length).putInt(stored.length);
    rows.put(kind).put(series).put(key).put(stored);
    newestByHash[chain] = row;
  }

  /** Looks at every row, so it is for rare use. */
  void deleteRange(byte[] from, byte[] to) {
    deletedRanges.add(new Range(from, to));
    hasManyRanges |= deletedRanges.size() >= MOST_RANGES;
    for (int row = FIRST_ROW; row < rows.position(); row = endOf(row)) {
      rowsLookedAt++;
      if (compare(row, 0, from) >= 0 && compare(row, 0, to) < 0) {
        rows.put(row + KIND, DELETION);
      }
    }
  }

  /** The ranges must be in order, and must not overlap. */
  void deleteRangesIn(byte[] series, List<Range> deleted) {
    List<Range> ranges =
        deletedInSeries.computeIfAbsent(
            UnsafeByteOperations.unsafeWrap(series), _ -> new ArrayList<>(1));
    // An object may clear the same map in every turn.
    ranges.removeIf(range -> Collections.binarySearch(deleted, range, Range.ORDER) >= 0);
    ranges.addAll(deleted);
    hasManyRanges |= ranges.size() >= MOST_RANGES;
    for (int row = newestByHash[chainOf(series)]; row != NONE; row = rows.getInt(row + PREVIOUS)) {
      rowsLookedAt++;
      if (isWithinAny(row, series, deleted)) {
        rows.put(row + KIND, DELETION);
      }
    }
  }

  /** It halves the ranges until only the one that could hold the row is left. */
  private boolean isWithinAny(int row, byte[] series, List<Range> ordered) {
    if (!isInSeries(row, series)) {
      return false;
    }
    int low = 0;
    for (int end = ordered.size(); end - low > 1; ) {
      int middle = (low + end) >>> 1;
      if (compare(row, series.length, ordered.get(middle).from()) >= 0) {
        low = middle;
      } else {
        end = middle;
      }
    }
    return isWithin(row, series, ordered.get(low).from(), ordered.get(low).to());
  }

  /** Returns null if this buffer says nothing about the row. */
  byte[] find(byte[] key) {
    for (int row = newestByHash[chainOf(key)]; row != NONE; row = rows.getInt(row + PREVIOUS)) {
      if (compare(row, 0, key) == 0) {
        return valueOf(row);
      }
    }
    for (Range range : deletedRanges) {
      if (range.contains(key)) {
        return DELETED;
      }
    }
    return null;
  }

  /** The series' rows in [from, to), deleted and replaced ones too, and its deleted ranges. */
  BufferedRows.Copy copy(byte[] series, byte[] from, byte[] to) {
    List<Map.Entry<byte[], byte[]>> found = new ArrayList<>();
    for (int row = newestByHash[chainOf(series)]; row != NONE; row = rows.getInt(row + PREVIOUS)) {
      if (isWithin(row, series, from, to)) {
        byte[] key = Arrays.copyOfRange(rows.array(), row + KEY + series.length, keyEnd(row));
        found.add(Map.entry(key, valueOf(row)));
      }
    }
    List<Range> deleted =
        deletedInSeries.getOrDefault(UnsafeByteOperations.unsafeWrap(series), List.of());
    return new BufferedRows.Copy(found, List.copyOf(deleted));
  }

  private boolean isWithin(int row, byte[] series, byte[] from, byte[] to) {
    return isInSeries(row, series)
        && compare(row, series.length, from) >= 0
        && compare(row, series.length, to) < 0;
  }

  private boolean isInSeries(int row, byte[] series) {
    int start = row + KEY;
    return keyEnd(row) - start >= series.length
        && Arrays.equals(rows.array(), start, start + series.length, series, 0, series.length);
  }

  /**
   * Gives the deleted ranges, and then each key's last change, in the order of the keys. It only
   * reads, so another thread may do this once nothing more is added.
   */
  void replayInOrder(Changes changes) throws RocksDBException {
    deletedRanges.forEach(range -> changes.deleteRange(range.from(), range.to()));
    deletedInSeries.forEach(
        (series, ranges) ->
            ranges.forEach(
                range ->
                    changes.deleteRange(
                        Cursor.join(series.toByteArray(), range.from()),
                        Cursor.join(series.toByteArray(), range.to()))));
    int[] all = IntStream.iterate(FIRST_ROW, row -> row < rows.position(), this::endOf).toArray();
    int[] keyStarts = Arrays.stream(all).map(row -> row + KEY).toArray();
    int[] keyEnds = Arrays.stream(all).map(this::keyEnd).toArray();
    IntStream.Builder order = IntStream.builder();
    new KeyOrder(rows.array(), keyStarts, keyEnds).forEachDistinct(order);
    for (int i : order.build().toArray()) {
      switch (rows.get(all[i] + KIND)) {
        case DELETION -> changes.delete(rows.array(), keyStarts[i], keyEnds[i]);
        case EXPIRING -> changes.putExpiring(rows.array(), keyStarts[i], keyEnds[i], endOf(all[i]));
        default -> changes.put(rows.array(), keyStarts[i], keyEnds[i], endOf(all[i]));
      }
    }
  }

  int sizeBytes() {
    return rows.position();
  }

  void clear() {
    // One huge entry should not hold its memory for ever.
    rows = rows.capacity() > 2 * fullBytes ? ByteBuffer.allocate(FIRST_BYTES) : rows;
    rows.position(FIRST_ROW);
    Arrays.fill(newestByHash, NONE);
    deletedRanges.clear();
    deletedInSeries.clear();
    hasManyRanges = false;
    rowsLookedAt = 0;
  }

  private void makeRoom(int bytes) {
    if (rows.remaining() < bytes) {
      int needed = rows.position() + bytes;
      rows = ByteBuffer.allocate(needed + needed / 2).put(rows.flip());
    }
  }

  private int chainOf(byte[] series) {
    // Multiplying by the golden ratio spreads names that differ only in their last digits.
    int spread = Arrays.hashCode(series) * 0x9e3779b9;
    return spread >>> Integer.numberOfLeadingZeros(newestByHash.length - 1);
  }

  private int compare(int row, int skippedBytes, byte[] key) {
    return Arrays.compareUnsigned(
        rows.array(), row + KEY + skippedBytes, keyEnd(row), key, 0, key.length);
  }

  private byte[] valueOf(int row) {
    return isDeleted(row) ? DELETED : Arrays.copyOfRange(rows.array(), keyEnd(row), endOf(row));
  }

  private boolean isDeleted(int row) {
    return rows.get(row + KIND) == DELETION;
  }

  private int keyEnd(int row) {
    return row + KEY + rows.getInt(row + KEY_BYTES);
  }

  private int endOf(int row) {
    return keyEnd(row) + rows.getInt(row + VALUE_BYTES);
  }
}

package io.tenure.kv;

import io.tenure.kv.WriteBuffer.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What the buffers of a {@link WriteBehind} say about the range of one scan.
 *
 * <p>A busy series may have a hundred thousand rows there, of which a scan mostly wants a few. So
 * they are only copied while the buffers are locked, and are put in order as the scan takes them.
 */
final class BufferedRows {
  /** One buffer's rows, newest first, and the ranges in which it hides all that is older. */
  record Copy(List<Map.Entry<byte[], byte[]>> rows, List<Range> deleted) {}

  private final class Row implements Comparable<Row> {
    final byte[] key;
    final byte[] value;
    final int age;

    Row(Map.Entry<byte[], byte[]> row, int age) {
      this.key = row.getKey();
      this.value = row.getValue();
      this.age = age;
    }

    @Override
    public int compareTo(Row other) {
      int order = compareInScanOrder(key, other.key);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }

  private final boolean downwards;
  private final Queue<Row> waiting;
  private final NavigableMap<byte[], Range> deleted;
  private byte[] lastKey;

  BufferedRows(List<Copy> newestFirst, boolean downwards) {
    this.downwards = downwards;
    List<Row> rows = new ArrayList<>();
    NavigableMap<byte[], Range> deletedByNewer = byStart(List.of());
    for (Copy copy : newestFirst) {
      for (Map.Entry<byte[], byte[]> row : copy.rows) {
        if (rangeAt(deletedByNewer, row.getKey()) == null) {
          rows.add(new Row(row, rows.size()));
        }
      }
      if (!copy.deleted.isEmpty()) {
        deletedByNewer =
            byStart(
                Stream.concat(deletedByNewer.values().stream(), copy.deleted.stream()).toList());
      }
    }
    this.waiting = new PriorityQueue<>(rows);
    this.deleted = deletedByNewer;
  }

  /** The range by which the buffers hide this row of the database, or null if there is none. */
  Range deletedRangeAt(byte[] key) {
    return rangeAt(deleted, key);
  }

  /** Visits the rows up to and including this key. Returns whether the visitor wants more. */
  boolean visitThrough(byte[] key, BiPredicate<byte[], byte[]> visitor) {
    return visit(key, /* isIncluded= */ true, visitor);
  }

  /** The same for the rows that a scan has passed when it is at this {@link Stepper#position}. */
  boolean visitUpTo(byte[] position, BiPredicate<byte[], byte[]> visitor) {
    return visit(position, /* isIncluded= */ downwards, visitor);
  }

  /** After {@link #visitThrough}, whether the buffers have replaced or deleted that row. */
  boolean hasJustPassed(byte[] key) {
    return Arrays.equals(lastKey, key);
  }

  private boolean visit(byte[] bound, boolean isIncluded, BiPredicate<byte[], byte[]> visitor) {
    while (!waiting.isEmpty()) {
      int order = compareInScanOrder(waiting.element().key, bound);
      if (order > 0 || (order == 0 && !isIncluded)) {
        break;
      }
      Row row = waiting.remove();
      boolean isLive = !hasJustPassed(row.key) && !WriteBuffer.isDeletion(row.value);
      lastKey = row.key;
      if (isLive && !visitor.test(row.key, row.value)) {
        return false;
      }
    }
    return true;
  }

  private int compareInScanOrder(byte[] one, byte[] other) {
    return downwards ? Arrays.compareUnsigned(other, one) : Arrays.compareUnsigned(one, other);
  }

  private static NavigableMap<byte[], Range> byStart(List<Range> ranges) {
    NavigableMap<byte[], Range> sorted = new TreeMap<>(Arrays::compareUnsigned);
    Range.union(ranges).forEach(range -> sorted.put(range.from(), range));
    return sorted;
  }

  private static Range rangeAt(NavigableMap<byte[], Range> ranges, byte[] key) {
    Map.Entry<byte[], Range> below = ranges.floorEntry(key);
    return below != null && below.getValue().contains(key) ? below.getValue() : null;
  }
}

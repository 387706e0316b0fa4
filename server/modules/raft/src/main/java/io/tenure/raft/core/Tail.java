package io.tenure.raft.core;

import java.util.ArrayList;
import java.util.List;

/** The last entries of a log, which are still in memory. */
final class Tail {
  /** What an entry costs in memory beyond its data, roughly. */
  private static final int OVERHEAD_BYTES = 96;

  private final List<Entry> entries = new ArrayList<>();
  private long firstIndex;
  private long heldBytes;

  Tail(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  long firstIndex() {
    return firstIndex;
  }

  long heldBytes() {
    return heldBytes;
  }

  void add(Entry entry) {
    entries.add(entry);
    heldBytes += bytesOf(entry);
  }

  /** Those of this range that it has. */
  List<Entry> between(long first, long last) {
    return last < firstIndex
        ? List.of()
        : new ArrayList<>(entries.subList(offsetOf(first), offsetOf(last + 1)));
  }

  /** Whether those of this range that it has come to so many bytes. */
  boolean holdsAtLeast(long leastBytes, long first, long last) {
    long bytes = 0;
    for (int i = offsetOf(first); i < offsetOf(last + 1) && bytes < leastBytes; i++) {
      bytes += entries.get(i).data().size();
    }
    return bytes >= leastBytes;
  }

  /** As many as fit, but at least the first, which it must have. */
  List<Entry> upTo(int mostBytes, long first, long last) {
    long index = first;
    long bytes = Calls.bytesOf(entries.get(offsetOf(first)));
    while (index < last
        && (bytes += Calls.bytesOf(entries.get(offsetOf(index + 1)))) <= mostBytes) {
      index++;
    }
    return between(first, index);
  }

  void truncateFrom(long index) {
    remove(offsetOf(index), entries.size());
    firstIndex = Math.min(firstIndex, index);
  }

  void restartAt(long index) {
    remove(0, entries.size());
    firstIndex = index;
  }

  /**
   * Drops its oldest entries, none beyond this index, until it holds no more than so many bytes.
   */
  void shrinkTo(long mostBytes, long lastDroppable) {
    int count = 0;
    for (long bytes = heldBytes;
        bytes > mostBytes && firstIndex + count <= lastDroppable;
        count++) {
      bytes -= bytesOf(entries.get(count));
    }
    remove(0, count);
    firstIndex += count;
  }

  private void remove(int from, int to) {
    if (from < to) {
      for (int i = from; i < to; i++) {
        heldBytes -= bytesOf(entries.get(i));
      }
      entries.subList(from, to).clear();
    }
  }

  private int offsetOf(long index) {
    return (int) Math.max(0, index - firstIndex);
  }

  private static long bytesOf(Entry entry) {
    return OVERHEAD_BYTES + (long) entry.data().size();
  }
}

package io.tenure.yjs;

import io.tenure.runtime.sandbox.StopCheck;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of one client's clock values, as ranges that neither overlap nor touch. */
final class ClockRanges {
  interface Receiver {
    void accept(long from, long to);
  }

  private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

  /** Returns whether any of it was new. */
  boolean add(long start, long end) {
    StopCheck.checkLoop();
    Map.Entry<Long, Long> before = endByStart.floorEntry(start);
    if (start == end || (before != null && before.getValue() >= end)) {
      return false;
    }
    long from = before != null && before.getValue() >= start ? before.getKey() : start;
    NavigableMap<Long, Long> absorbed = endByStart.subMap(from, true, end, true);
    long to = absorbed.isEmpty() ? end : Math.max(end, absorbed.lastEntry().getValue());
    absorbed.clear();
    endByStart.put(from, to);
    return true;
  }

  /** The same, and passes on each range that is new, in order. */
  boolean add(long start, long end, Receiver news) {
    for (long from = start; from < end; ) {
      long to = Math.min(end, nextChangeAfter(from));
      if (!contains(from)) {
        news.accept(from, to);
      }
      from = to;
    }
    return add(start, end);
  }

  boolean contains(long clock) {
    Map.Entry<Long, Long> range = endByStart.floorEntry(clock);
    return range != null && clock < range.getValue();
  }

  /** The next clock at which {@link #contains} changes its answer. */
  long nextChangeAfter(long clock) {
    if (contains(clock)) {
      return endByStart.floorEntry(clock).getValue();
    }
    Long start = endByStart.higherKey(clock);
    return start == null ? Long.MAX_VALUE : start;
  }

  NavigableMap<Long, Long> endByStart() {
    return endByStart;
  }
}

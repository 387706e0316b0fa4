package io.tenure.torture.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Tells, for any time, the greatest of the things that were over by then. */
final class HighWater<T> {
  private final TreeMap<Long, T> rises = new TreeMap<>();

  HighWater(List<T> things, ToLongFunction<T> overMicros, Comparator<T> order) {
    for (T thing : things.stream().sorted(Comparator.comparingLong(overMicros)).toList()) {
      if (rises.isEmpty() || order.compare(thing, rises.lastEntry().getValue()) > 0) {
        rises.put(overMicros.applyAsLong(thing), thing);
      }
    }
  }

  /** The greatest thing that was over strictly before this time, or null. */
  T before(long micros) {
    Map.Entry<Long, T> rise = rises.lowerEntry(micros);
    return rise == null ? null : rise.getValue();
  }
}

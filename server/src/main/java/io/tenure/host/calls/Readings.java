package io.tenure.host.calls;

import io.tenure.runtime.outgoing.TurnClock;
import io.tenure.runtime.outgoing.TurnClock.Stretch;
import io.tenure.wire.ClockReadings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the turns of one transaction have read from the clock.
 *
 * @param byTurn a callee's turn is named as in {@link CalleeClocks}, and the root's by zero
 */
record Readings(Map<Long, ClockReadings> byTurn) {
  private static final long ROOT = 0;

  static Readings of(List<Stretch> root, Map<Long, ClockReadings> callees) {
    var all = new LinkedHashMap<>(callees);
    if (!root.isEmpty()) {
      all.put(ROOT, encode(root));
    }
    return new Readings(all);
  }

  List<Stretch> ofRoot() {
    return ofTurn(ROOT);
  }

  Map<Long, ClockReadings> ofCallees() {
    var callees = new LinkedHashMap<>(byTurn);
    callees.remove(ROOT);
    return callees;
  }

  /** How many readings each turn has taken. */
  Map<Long, Long> counts() {
    Map<Long, Long> counts = new LinkedHashMap<>();
    byTurn.keySet().forEach(turn -> ofTurn(turn).forEach(it -> counts.put(turn, it.end())));
    return counts;
  }

  /** Only so many of each turn's readings. */
  Readings first(Map<Long, Long> counts) {
    Map<Long, ClockReadings> first = new LinkedHashMap<>();
    counts.forEach(
        (turn, count) -> first.put(turn, encode(TurnClock.firstOf(ofTurn(turn), count))));
    return new Readings(first);
  }

  /** These, except that a turn whose readings do not start with the given ones has only those. */
  Readings startingWith(Readings start) {
    var changed = new LinkedHashMap<>(byTurn);
    start.byTurn.forEach(
        (turn, readings) -> {
          if (!TurnClock.startsWith(ofTurn(turn), decode(readings))) {
            changed.put(turn, readings);
          }
        });
    return new Readings(changed);
  }

  boolean startsWith(Readings start) {
    return equals(startingWith(start));
  }

  private List<Stretch> ofTurn(long turn) {
    return decode(byTurn.getOrDefault(turn, ClockReadings.getDefaultInstance()));
  }

  static ClockReadings encode(List<Stretch> stretches) {
    ClockReadings.Builder readings = ClockReadings.newBuilder();
    stretches.forEach(it -> readings.addNanos(it.nanos()).addEnds(it.end()));
    return readings.build();
  }

  static List<Stretch> decode(ClockReadings readings) {
    return IntStream.range(0, Math.min(readings.getNanosCount(), readings.getEndsCount()))
        .mapToObj(i -> new Stretch(readings.getNanos(i), readings.getEnds(i)))
        .toList();
  }
}

package io.tenure.edge.rooms;

import io.tenure.edge.Event;
import io.tenure.flow.Limiter;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * A room's latest events, for seats that have yet to get them. Whatever is dropped is in storage.
 */
final class RecentEvents {
  private static final long MAX_BYTES = 4 << 20;
  private static final int EVENT_OVERHEAD_BYTES = 100;

  private final Limiter lane;
  private final TreeMap<Long, Event> events = new TreeMap<>();
  private long bytes;

  RecentEvents(Limiter lane) {
    this.lane = lane;
  }

  /** Returns null if it is not kept. */
  Event get(long number) {
    return events.get(number);
  }

  boolean has(Event event) {
    return events.containsKey(event.number);
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return events.isEmpty();
  }

  List<Event> oldest(int most) {
    return events.size() == 1
        ? List.of(events.firstEntry().getValue())
        : events.values().stream().limit(most).toList();
  }

  Collection<Event> from(long number) {
    return events.tailMap(number).values();
  }

  void keep(Event event) {
    add(event);
    trim();
  }

  /** It is kept at least until the next {@link #trim}. */
  void add(Event event) {
    if (events.putIfAbsent(event.number, event) == null) {
      charge(sizeOf(event));
    }
  }

  void removeUpTo(long number) {
    while (!events.isEmpty() && events.firstKey() <= number) {
      charge(-sizeOf(events.pollFirstEntry().getValue()));
    }
  }

  /** Drops the oldest events for as long as the room or its lane keeps too much. */
  void trim() {
    while (bytes > MAX_BYTES || (lane.isFull() && bytes > 0)) {
      charge(-sizeOf(events.pollFirstEntry().getValue()));
    }
  }

  void clear() {
    events.clear();
    charge(-bytes);
  }

  private void charge(long changeBytes) {
    bytes += changeBytes;
    lane.addBytes(changeBytes);
  }

  private static long sizeOf(Event event) {
    return (long) event.json.size() + EVENT_OVERHEAD_BYTES;
  }
}

package io.tenure.edge.rooms;

import io.tenure.edge.Event;
import io.tenure.flow.Limiter;
import java.util.TreeMap;

/** A room's latest events, for seats that are catching up. Whatever is dropped is in storage. */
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

  void keep(Event event) {
    if (events.put(event.number, event) == null) {
      charge(sizeOf(event));
    }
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

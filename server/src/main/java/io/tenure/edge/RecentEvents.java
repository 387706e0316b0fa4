package io.tenure.edge;

import java.util.TreeMap;

/** A room's latest events, for seats that are catching up. Whatever is dropped is in storage. */
final class RecentEvents {
  private static final long MAX_BYTES = 4 << 20;
  static final long MAX_LANE_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final int EVENT_OVERHEAD_BYTES = 100;

  /** What all of a lane's rooms keep. */
  static final class Total {
    private long bytes;
  }

  private final Total lane;
  private final TreeMap<Long, Event> events = new TreeMap<>();
  private long bytes;

  RecentEvents(Total lane) {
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
    while (bytes > MAX_BYTES || (lane.bytes > MAX_LANE_BYTES && bytes > 0)) {
      charge(-sizeOf(events.pollFirstEntry().getValue()));
    }
  }

  void clear() {
    events.clear();
    charge(-bytes);
  }

  private void charge(long changeBytes) {
    bytes += changeBytes;
    lane.bytes += changeBytes;
  }

  private static long sizeOf(Event event) {
    return (long) event.json.size() + EVENT_OVERHEAD_BYTES;
  }
}

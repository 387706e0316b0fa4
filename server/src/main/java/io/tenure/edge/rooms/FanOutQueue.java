package io.tenure.edge.rooms;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The rooms of one lane that have events to hand out. One event can mean tens of thousands of
 * deliveries, so the rooms take turns, round robin, and the loop does its other work between slices
 * of theirs. A room that gets more events than it can hand out thus delays only its own sockets.
 */
public final class FanOutQueue {
  /** So many cost about as much as taking the event did, and need not wait for a turn. */
  static final int DELIVERIES_AT_ONCE = 32;

  private static final int DELIVERIES_PER_TURN = 512;
  private static final int MOST_TURNS_PER_SLICE = 32;
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  private final Loop loop;
  private final SequencedSet<EventFeed> waiting = new LinkedHashSet<>();
  private boolean isScheduled;

  public FanOutQueue(Loop loop) {
    this.loop = loop;
  }

  /** One that is already waiting keeps its place. */
  void serve(EventFeed feed) {
    if (!waiting.contains(feed) && feed.deliver(DELIVERIES_AT_ONCE)) {
      waiting.add(feed);
      scheduleIfNeeded();
    }
  }

  /** A loop polls its sockets before a timer, but not before a plain task. */
  private void scheduleIfNeeded() {
    if (!isScheduled && !waiting.isEmpty()) {
      isScheduled = true;
      long scheduledNanos = loop.nanoTime();
      loop.after(0, () -> runSlice(loop.nanoTime() - scheduledNanos));
    }
  }

  /** It takes as much time as the loop has just spent on all else, within limits. */
  private void runSlice(long waitedNanos) {
    long untilNanos =
        loop.nanoTime() + Math.clamp(waitedNanos, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    int turns = 0;
    while (!waiting.isEmpty()
        && turns++ < MOST_TURNS_PER_SLICE
        && untilNanos - loop.nanoTime() > 0) {
      EventFeed feed = waiting.getFirst();
      boolean hasMore = feed.deliver(DELIVERIES_PER_TURN);
      waiting.remove(feed);
      if (hasMore) {
        waiting.add(feed);
      }
    }
    isScheduled = false;
    scheduleIfNeeded();
  }
}

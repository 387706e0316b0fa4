package io.tenure.edge.rooms;

import io.tenure.flow.SlicedWork;
import io.tenure.loop.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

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

  final CrowdWrites crowdWrites;
  private final SequencedSet<EventFeed> waiting = new LinkedHashSet<>();
  private final SlicedWork slices;

  /** {@code callsTaken} counts all the calls that the lane has ever taken. */
  public FanOutQueue(Loop loop, LongSupplier callsTaken) {
    crowdWrites = new CrowdWrites(loop, callsTaken);
    slices =
        new SlicedWork(
            loop::nanoTime,
            loop::executeAfterOthers,
            waiting::isEmpty,
            this::takeTurn,
            MOST_TURNS_PER_SLICE);
  }

  /** One that is already waiting keeps its place. */
  void serve(EventFeed feed) {
    if (!waiting.contains(feed) && feed.deliver(DELIVERIES_AT_ONCE)) {
      waiting.add(feed);
      slices.schedule();
    }
  }

  private void takeTurn() {
    EventFeed feed = waiting.getFirst();
    boolean hasMore = feed.deliver(DELIVERIES_PER_TURN);
    waiting.remove(feed);
    if (hasMore) {
      waiting.add(feed);
    }
  }
}

package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections of one loop that have a backlog to decode. They take turns, round robin, and the
 * loop polls between slices of that work. So a client that sends one request at a time is served
 * promptly, however many others have sent thousands.
 */
final class BacklogQueue {
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** The tasks that a slice leaves behind wait for its end, and so do links on the same loop. */
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  private final SequencedSet<ReadThrottle> waiting = new LinkedHashSet<>();
  private boolean isScheduled;

  /** One that is already waiting keeps its place. */
  void add(ReadThrottle connection, EventExecutor loop) {
    waiting.add(connection);
    if (!isScheduled) {
      schedule(loop);
    }
  }

  void remove(ReadThrottle connection) {
    waiting.remove(connection);
  }

  /** Netty runs all plain tasks before it polls again, but polls before a scheduled one. */
  private void schedule(EventExecutor loop) {
    isScheduled = true;
    long scheduledNanos = loop.ticker().nanoTime();
    loop.schedule(() -> serve(loop, scheduledNanos), 0, NANOSECONDS);
  }

  private void serve(EventExecutor loop, long scheduledNanos) {
    long nowNanos = loop.ticker().nanoTime();
    // As much time as the loop has just spent on all else, within those limits.
    long untilNanos =
        nowNanos + Math.clamp(nowNanos - scheduledNanos, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    try {
      while (!waiting.isEmpty() && untilNanos - loop.ticker().nanoTime() > 0) {
        waiting.removeFirst().takeTurn();
      }
    } finally {
      isScheduled = false;
      if (!waiting.isEmpty()) {
        schedule(loop);
      }
    }
  }
}

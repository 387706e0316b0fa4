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
 *
 * <p>Connections that leave their answers unread have a line of their own, and the two lines
 * alternate. However many those are, they take only every other turn from the rest.
 */
final class BacklogQueue {
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** The tasks that a slice leaves behind wait for its end, and so do links on the same loop. */
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  private final SequencedSet<ReadThrottle> waiting = new LinkedHashSet<>();
  private final SequencedSet<ReadThrottle> notReading = new LinkedHashSet<>();
  private boolean isTurnOfNotReading;
  private boolean isScheduled;

  /** One that is already waiting keeps its place. */
  void add(ReadThrottle connection, EventExecutor loop) {
    if (!waiting.contains(connection) && !notReading.contains(connection)) {
      (connection.leavesAnswersUnread() ? notReading : waiting).add(connection);
    }
    if (!isScheduled) {
      schedule(loop);
    }
  }

  void remove(ReadThrottle connection) {
    waiting.remove(connection);
    notReading.remove(connection);
  }

  private boolean isEmpty() {
    return waiting.isEmpty() && notReading.isEmpty();
  }

  private ReadThrottle takeNext() {
    isTurnOfNotReading = waiting.isEmpty() || (!isTurnOfNotReading && !notReading.isEmpty());
    return (isTurnOfNotReading ? notReading : waiting).removeFirst();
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
      while (!isEmpty() && untilNanos - loop.ticker().nanoTime() > 0) {
        takeNext().takeTurn();
      }
    } finally {
      isScheduled = false;
      if (!isEmpty()) {
        schedule(loop);
      }
    }
  }
}

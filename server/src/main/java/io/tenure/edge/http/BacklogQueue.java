package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The connections of one loop that have a backlog to decode. They take turns, round robin, and the
 * loop polls between slices of that work. So a client that sends one request at a time is served
 * promptly, however many others have sent thousands.
 *
 * <p>Connections that leave their answers unread have a line of their own, and so have those whose
 * backlog has lasted for many turns. The lines take turns too. So however many those connections
 * are, one that has sent a few requests at once gets at least every third turn.
 */
final class BacklogQueue {
  private static final long SHORTEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** The tasks that a slice leaves behind wait for its end, and so do links on the same loop. */
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  private final SequencedSet<ReadThrottle> fresh = new LinkedHashSet<>();
  private final SequencedSet<ReadThrottle> lasting = new LinkedHashSet<>();
  private final SequencedSet<ReadThrottle> notReading = new LinkedHashSet<>();
  private final List<SequencedSet<ReadThrottle>> lines = List.of(fresh, lasting, notReading);
  private int lastLine;
  private boolean isScheduled;

  /** One that is already waiting keeps its place. */
  void add(ReadThrottle connection, EventExecutor loop) {
    if (lines.stream().noneMatch(line -> line.contains(connection))) {
      lineOf(connection).add(connection);
    }
    if (!isScheduled) {
      schedule(loop);
    }
  }

  private SequencedSet<ReadThrottle> lineOf(ReadThrottle connection) {
    if (connection.leavesAnswersUnread()) {
      return notReading;
    }
    return connection.hasLastingBacklog() ? lasting : fresh;
  }

  void remove(ReadThrottle connection) {
    lines.forEach(line -> line.remove(connection));
  }

  private boolean isEmpty() {
    return fresh.isEmpty() && lasting.isEmpty() && notReading.isEmpty();
  }

  private ReadThrottle takeNext() {
    do {
      lastLine = (lastLine + 1) % lines.size();
    } while (lines.get(lastLine).isEmpty());
    return lines.get(lastLine).removeFirst();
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

package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The connections of one loop that have a backlog to decode. They take turns, round robin, and the
 * loop polls between slices of that work. So a client that sends one request at a time is served
 * promptly, however many others have sent thousands.
 *
 * <p>Each {@link Line} has connections of one kind, and the lines take turns too. So however many
 * connections crowd into two of them, the third gets at least every third turn.
 */
public final class BacklogQueue {
  public enum Line {
    /** WebSockets and HTTP/2, which are meant to carry many calls at a time. */
    MULTIPLEXING,

    /** HTTP/1.1. Ordinary clients send one request at a time, and so hardly ever queue. */
    PIPELINING,

    /** HTTP/2 that leaves its answers unread. */
    NOT_READING
  }

  private static final List<Line> LINES = List.of(Line.values());

  private final List<SequencedSet<ReadThrottle>> lines =
      LINES.stream().<SequencedSet<ReadThrottle>>map(_ -> new LinkedHashSet<>()).toList();
  private int lastLine;
  private int size;
  private boolean isScheduled;

  /** One that is already waiting keeps its place. */
  public void add(ReadThrottle connection, EventExecutor loop) {
    if (lines.stream().noneMatch(line -> line.contains(connection))) {
      lines.get(LINES.indexOf(connection.line())).add(connection);
      size++;
    }
    if (!isScheduled) {
      schedule(loop);
    }
  }

  void remove(ReadThrottle connection) {
    for (SequencedSet<ReadThrottle> line : lines) {
      size -= line.remove(connection) ? 1 : 0;
    }
  }

  private boolean isEmpty() {
    return size == 0;
  }

  private ReadThrottle takeNext() {
    do {
      lastLine = (lastLine + 1) % lines.size();
    } while (lines.get(lastLine).isEmpty());
    size--;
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
    long untilNanos = nowNanos + Slices.nanosAfter(nowNanos - scheduledNanos);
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

package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.tenure.flow.FairQueue;
import io.tenure.flow.SlicedWork;
import java.util.List;
import java.util.function.Consumer;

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

  private final FairQueue<Line, ReadThrottle> waiting = new FairQueue<>();

  /** Null until the first connection has named the loop. */
  private SlicedWork slices;

  /** One that is already waiting keeps its place. */
  public void add(ReadThrottle connection, EventExecutor loop) {
    if (LINES.stream().noneMatch(line -> waiting.contains(line, connection))) {
      waiting.add(connection.line(), connection);
    }
    if (slices == null) {
      slices = slicesOn(loop, waiting, ReadThrottle::takeTurn);
    }
    slices.schedule();
  }

  void remove(ReadThrottle connection) {
    for (Line line : LINES) {
      waiting.remove(line, connection);
    }
  }

  static <T> SlicedWork slicesOn(EventExecutor loop, FairQueue<?, T> queue, Consumer<T> turn) {
    return new SlicedWork(
        () -> loop.ticker().nanoTime(),
        task -> loop.schedule(task, 0, NANOSECONDS),
        queue::isEmpty,
        () -> turn.accept(queue.take()),
        Integer.MAX_VALUE);
  }
}

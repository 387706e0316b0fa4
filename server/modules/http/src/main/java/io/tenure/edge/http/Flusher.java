package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.tenure.flow.SlicedWork;
import java.util.ArrayDeque;

/**
 * Writes to the connections of one event loop, after the work that is already waiting. A system
 * call pushes the loop's own code and data out of the processor's cache, so they are made in a row.
 *
 * <p>Each flush is a system call, so a big room takes tens of milliseconds. It is flushed in
 * slices, and between them the loop reads, and flushes what others have written meanwhile. A socket
 * that is still waiting when the next event comes sends both in one write, so a busier loop does
 * less work for each.
 */
public final class Flusher {
  static final int SOCKETS_PER_SLICE = 64;

  private final EventExecutor loop;
  private final Runnable flush = this::flush;
  private final ArrayDeque<HttpConnection> responses = new ArrayDeque<>();
  private final ArrayDeque<SocketWriter> fresh = new ArrayDeque<>();
  private final ArrayDeque<SocketWriter> backlog = new ArrayDeque<>();
  private final ArrayDeque<SocketWriter> hurried = new ArrayDeque<>();
  private boolean scheduled;
  private long scheduledNanos;

  Flusher(EventExecutor loop) {
    this.loop = loop;
  }

  /** Returns whether the writer has to wait behind a crowd, unless it is {@link #hurry hurried}. */
  boolean add(SocketWriter writer) {
    boolean waits = fresh.size() >= SOCKETS_PER_SLICE;
    (waits ? backlog : fresh).add(writer);
    schedule();
    return waits;
  }

  /** A connection owes one response at a time, and that never waits behind a crowd. */
  void add(HttpConnection connection) {
    responses.add(connection);
    schedule();
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      scheduledNanos = loop.ticker().nanoTime();
      loop.execute(flush);
    }
  }

  /**
   * Lets a waiting writer pass the crowd. It keeps its place there too, in case many are hurried.
   */
  void hurry(SocketWriter writer) {
    if (hurried.size() < backlog.size()) {
      hurried.add(writer);
    }
  }

  private void flush() {
    // Its time grows with what the loop has just spent on all else, or busy readers would starve
    // it.
    long begunNanos = loop.ticker().nanoTime();
    long untilNanos = begunNanos + SlicedWork.sliceAfter(begunNanos - scheduledNanos);
    // A response can lead to the next, if its client has sent ahead. That one waits for a new turn.
    for (int left = responses.size(); left > 0; left--) {
      responses.remove().flush();
    }
    flushSliceOf(hurried);
    flushSliceOf(fresh);
    do {
      flushSliceOf(backlog);
      scheduledNanos = loop.ticker().nanoTime();
    } while (!backlog.isEmpty() && untilNanos - scheduledNanos > 0);
    if (backlog.isEmpty()) {
      hurried.clear();
    }
    scheduled = !responses.isEmpty() || !fresh.isEmpty() || !backlog.isEmpty();
    if (scheduled) {
      // Netty runs all plain tasks before it polls again, but polls before a scheduled one.
      loop.schedule(flush, 0, NANOSECONDS);
    }
  }

  private static void flushSliceOf(ArrayDeque<SocketWriter> writers) {
    for (int i = 0; i < SOCKETS_PER_SLICE && !writers.isEmpty(); i++) {
      writers.remove().flush();
    }
  }
}

package io.tenure.runtime.scheduling;

import java.util.PriorityQueue;
import java.util.Queue;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** A loop's timers. Any thread may add one; only the loop takes them. */
final class Timers {
  /** Over a century, and small enough that differences of deadlines cannot overflow. */
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

  private static final class Timer {
    final long dueNanos;
    final Runnable task;
    long order;

    Timer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }
  }

  private final Queue<Timer> added = new MpscUnboundedArrayQueue<>(256);
  private final Queue<Timer> byDeadline =
      new PriorityQueue<>(
          (a, b) ->
              Long.signum(a.dueNanos == b.dueNanos ? a.order - b.order : a.dueNanos - b.dueNanos));
  private long count;

  void add(long nowNanos, long delayNanos, Runnable task) {
    added.add(new Timer(nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS), task));
  }

  /** Returns null if none is due. */
  Runnable pollDue(long nowNanos) {
    return nanosUntilNext(nowNanos) <= 0 ? byDeadline.remove().task : null;
  }

  long nanosUntilNext(long nowNanos) {
    for (Timer timer = added.poll(); timer != null; timer = added.poll()) {
      timer.order = count++;
      byDeadline.add(timer);
    }
    return byDeadline.isEmpty() ? MAX_DELAY_NANOS : byDeadline.element().dueNanos - nowNanos;
  }
}

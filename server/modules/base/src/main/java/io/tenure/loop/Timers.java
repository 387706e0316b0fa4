package io.tenure.loop;

import java.util.PriorityQueue;
import java.util.Queue;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** A loop's timers. Any thread may add one; only the loop takes them. */
final class Timers {
  /** Over a century, and small enough that differences of deadlines cannot overflow. */
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

  private static final class Timer implements Comparable<Timer> {
    final long dueNanos;
    final Runnable task;
    long order;

    Timer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    public int compareTo(Timer other) {
      return Long.signum(
          dueNanos == other.dueNanos ? order - other.order : dueNanos - other.dueNanos);
    }
  }

  private final Queue<Timer> added = new MpscUnboundedArrayQueue<>(64);
  private final Queue<Timer> byDeadline = new PriorityQueue<>();
  private long count;

  void add(long nowNanos, long delayNanos, Runnable task) {
    added.add(new Timer(nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS), task));
  }

  /** Takes in those that have been added. Until then, they are never due. */
  void admit() {
    for (Timer timer = added.poll(); timer != null; timer = added.poll()) {
      timer.order = count++;
      byDeadline.add(timer);
    }
  }

  /** Any thread may ask. */
  boolean hasUnadmitted() {
    return !added.isEmpty();
  }

  /** Returns null if none is due. */
  Runnable pollDue(long nowNanos) {
    Timer first = byDeadline.peek();
    return first != null && first.dueNanos - nowNanos <= 0 ? byDeadline.remove().task : null;
  }

  /** When the next is due, or else {@code latestNanos}. */
  long deadlineNanos(long latestNanos) {
    admit();
    Timer first = byDeadline.peek();
    return first != null && first.dueNanos - latestNanos < 0 ? first.dueNanos : latestNanos;
  }

  void clear() {
    added.clear();
    byDeadline.clear();
  }
}

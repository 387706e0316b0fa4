package io.tenure.schedules.jvm;

import java.util.concurrent.Delayed;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A task that is due at a moment of simulated time. It can be cancelled, but not awaited. */
public final class Timer implements ScheduledFuture<Void> {
  final long dueNanos;
  private final long order;
  private Runnable task;
  private boolean isCancelled;

  Timer(long dueNanos, long order, Runnable task) {
    this.dueNanos = dueNanos;
    this.order = order;
    this.task = task;
  }

  void fire() {
    Runnable due = task;
    task = null;
    if (due != null) {
      due.run();
    }
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    isCancelled |= task != null;
    task = null;
    return isCancelled;
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public boolean isDone() {
    return task == null;
  }

  @Override
  public long getDelay(TimeUnit unit) {
    return unit.convert(dueNanos - Clock.nowNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public int compareTo(Delayed delayed) {
    Timer other = (Timer) delayed;
    return dueNanos != other.dueNanos
        ? Long.compare(dueNanos, other.dueNanos)
        : Long.compare(order, other.order);
  }

  @Override
  public Void get() {
    throw new UnsupportedOperationException("a simulated timer cannot be awaited");
  }

  @Override
  public Void get(long timeout, TimeUnit unit) {
    return get();
  }
}

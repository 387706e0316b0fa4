package io.tenure.runtime;

import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs tasks as turns of one instance. Unlike the JDK's schedulers, it lets what a task throws fail
 * that turn, whose writes must not be saved half done.
 */
final class TurnScheduler extends AbstractExecutorService implements ScheduledExecutorService {
  private static final long SHORTEST_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final UserObject object;
  final Timers<Task<?>> timers;
  private volatile boolean isShutDown;

  TurnScheduler(UserObject object, LongSupplier elapsedNanos) {
    this.object = object;
    this.timers = new Timers<>(elapsedNanos, object::noteChangeOfTimers);
  }

  final class Task<V> extends FutureTask<V> implements RunnableScheduledFuture<V> {
    /** It is 0 unless the task is repeated. */
    private final long periodNanos;

    /** Whether the period counts from when it was due, and not from when it has ended. */
    private final boolean keepsRate;

    private volatile long dueNanos;
    private Throwable thrown;

    Task(Callable<V> code, long periodNanos, boolean keepsRate) {
      super(code);
      this.periodNanos = periodNanos;
      this.keepsRate = keepsRate;
    }

    void runAsTurn() throws Throwable {
      if (!timers.fire(this)) {
        object.state().limitToReadersTimer();
      }
      if (!isPeriodic()) {
        run();
      } else if (runAndReset() && !isShutDown) {
        long lateNanos = keepsRate ? timers.nowNanos() - dueNanos : 0;
        dueNanos = timers.set(this, periodNanos - lateNanos, /* isConstructors= */ false);
      }
      if (thrown != null) {
        throw thrown;
      }
    }

    @Override
    protected void setException(Throwable failure) {
      thrown = failure;
      super.setException(failure);
    }

    /** Its thread goes on to run other objects' turns, and so is never interrupted. */
    @Override
    public boolean cancel(boolean mayInterrupt) {
      timers.clear(this);
      return super.cancel(false);
    }

    @Override
    public boolean isPeriodic() {
      return periodNanos > 0;
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(dueNanos - timers.nowNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(TimeUnit.NANOSECONDS), other.getDelay(TimeUnit.NANOSECONDS));
    }
  }

  void runFirstDue() throws Throwable {
    Task<?> task = timers.firstDue();
    if (task != null) {
      task.runAsTurn();
    }
  }

  private <V> Task<V> add(Task<V> task, long delay, TimeUnit unit) {
    object.state().admitTimer();
    if (isShutDown) {
      throw new RejectedExecutionException("the scheduler has been shut down");
    }
    task.dueNanos = timers.set(task, unit.toNanos(delay), object.state().isConstructing());
    return task;
  }

  private Task<?> repeat(Runnable code, long delay, long period, TimeUnit unit, boolean keepsRate) {
    if (period <= 0) {
      throw new IllegalArgumentException("a period must be positive");
    }
    long periodNanos = Math.max(SHORTEST_PERIOD_NANOS, unit.toNanos(period));
    return add(new Task<>(Executors.callable(code), periodNanos, keepsRate), delay, unit);
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> code, long delay, TimeUnit unit) {
    return add(new Task<>(code, 0, /* keepsRate= */ false), delay, unit);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable code, long delay, TimeUnit unit) {
    return schedule(Executors.callable(code), delay, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable code, long delay, long period, TimeUnit unit) {
    return repeat(code, delay, period, unit, /* keepsRate= */ true);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable code, long delay, long pause, TimeUnit unit) {
    return repeat(code, delay, pause, unit, /* keepsRate= */ false);
  }

  @Override
  protected <V> RunnableFuture<V> newTaskFor(Callable<V> code) {
    return new Task<>(code, 0, /* keepsRate= */ false);
  }

  @Override
  protected <V> RunnableFuture<V> newTaskFor(Runnable code, V result) {
    return newTaskFor(Executors.callable(code, result));
  }

  @Override
  public void execute(Runnable code) {
    var task = code instanceof Task<?> own ? own : (Task<?>) newTaskFor(code, null);
    var _ = add(task, 0, TimeUnit.NANOSECONDS);
  }

  @Override
  public void shutdown() {
    isShutDown = true;
    timers.tasks().stream().filter(Task::isPeriodic).forEach(task -> task.cancel(false));
  }

  @Override
  public List<Runnable> shutdownNow() {
    isShutDown = true;
    List<Task<?>> waiting = timers.tasks();
    waiting.forEach(timers::clear);
    return List.copyOf(waiting);
  }

  @Override
  public boolean isShutdown() {
    return isShutDown;
  }

  @Override
  public boolean isTerminated() {
    return isShutDown && timers.nextNanos() == Long.MAX_VALUE;
  }

  /** No task can run while the calling turn waits, so this does not wait. */
  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return isTerminated();
  }

  @Override
  public void close() {
    var _ = shutdownNow();
  }
}

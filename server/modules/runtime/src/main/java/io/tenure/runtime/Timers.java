package io.tenure.runtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The timers of one instance, in any language. Each has a task that says what to run. They count
 * elapsed time, whatever the wall clock does.
 */
public final class Timers<T> {
  private static final int MOST = 10_000;

  /** About 68 years, whose nanoseconds still fit into a long. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(Integer.MAX_VALUE);

  private record Timer<T>(long dueNanos, T task, TimerRights.Right right) {}

  private final LongSupplier clock;
  private final long originNanos;
  private final Runnable whenChanged;
  private final TimerRights rights = new TimerRights();
  private final Map<T, Timer<T>> byTask = new HashMap<>();
  private final NavigableSet<Timer<T>> inOrder =
      new TreeSet<>(
          Comparator.<Timer<T>>comparingLong(Timer::dueNanos)
              .thenComparingLong(it -> it.right.number()));

  public Timers(LongSupplier elapsedNanos, Runnable whenChanged) {
    this.clock = elapsedNanos;
    this.originNanos = elapsedNanos.getAsLong();
    this.whenChanged = whenChanged;
  }

  /** The time by which its timers are due. */
  public long nowNanos() {
    return clock.getAsLong() - originNanos;
  }

  /** To be called before each run of the instance. */
  public synchronized void beginTurn(String method, Arguments arguments, boolean isReadOnly) {
    rights.beginTurn(method, arguments, isReadOnly);
  }

  /** To be called after each run that has returned. */
  public synchronized void endTurn() {
    rights.endTurn(byTask.size());
  }

  /** It replaces an earlier timer for the same task, and returns when it is due. */
  public synchronized long set(T task, long delayNanos, boolean isConstructors) {
    clear(task);
    if (byTask.size() == MOST) {
      throw new Violation("an instance may have " + MOST + " timers");
    }
    long dueNanos = nowNanos() + Math.clamp(delayNanos, 0, LONGEST_NANOS);
    var timer = new Timer<>(dueNanos, task, rights.grant(isConstructors));
    byTask.put(task, timer);
    inOrder.add(timer);
    whenChanged.run();
    return dueNanos;
  }

  public synchronized void clear(T task) {
    Timer<T> timer = byTask.remove(task);
    if (timer != null) {
      inOrder.remove(timer);
      rights.takeBack(timer.right);
      whenChanged.run();
    }
  }

  /** Takes a timer out for this turn to run it, and returns whether the turn may write. */
  public synchronized boolean fire(T task) {
    Timer<T> timer = byTask.get(task);
    boolean mayWrite = timer != null && rights.beginTurnOf(timer.right);
    clear(task);
    return mayWrite;
  }

  /** Null if no timer is due. */
  public synchronized T firstDue() {
    return nextNanos() <= nowNanos() ? inOrder.getFirst().task : null;
  }

  /** {@link Long#MAX_VALUE} if there is no timer. */
  public synchronized long nextNanos() {
    return inOrder.isEmpty() ? Long.MAX_VALUE : inOrder.getFirst().dueNanos;
  }

  synchronized List<T> tasks() {
    return inOrder.stream().map(Timer::task).toList();
  }
}

package io.tenure.runtime;

import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The timers of one instance, in any language. Each has a task that says what to run. */
public final class Timers<T> {
  private static final int MOST = 10_000;

  /** About 68 years, whose nanoseconds still fit into a long. */
  private static final long LONGEST_MILLIS = Integer.MAX_VALUE * 1000L;

  private record Timer<T>(long dueMillis, long number, T task) {}

  private final InstantSource clock;
  private final Runnable whenChanged;
  private final Map<T, Timer<T>> byTask = new HashMap<>();
  private final NavigableSet<Timer<T>> inOrder =
      new TreeSet<>(
          Comparator.<Timer<T>>comparingLong(Timer::dueMillis).thenComparingLong(Timer::number));
  private long lastNumber;

  public Timers(InstantSource clock, Runnable whenChanged) {
    this.whenChanged = whenChanged;
    this.clock = clock;
  }

  /** It replaces an earlier timer for the same task, and returns when it is due. */
  public synchronized long set(T task, long delayMillis) {
    clear(task);
    if (byTask.size() == MOST) {
      throw new Violation("an instance may have " + MOST + " timers");
    }
    long dueMillis = clock.millis() + Math.clamp(delayMillis, 0, LONGEST_MILLIS);
    var timer = new Timer<>(dueMillis, ++lastNumber, task);
    byTask.put(task, timer);
    inOrder.add(timer);
    whenChanged.run();
    return dueMillis;
  }

  public synchronized void clear(T task) {
    Timer<T> timer = byTask.remove(task);
    if (timer != null) {
      inOrder.remove(timer);
      whenChanged.run();
    }
  }

  /** Null if no timer is due. */
  public synchronized T firstDue() {
    return nextMillis() <= clock.millis() ? inOrder.getFirst().task : null;
  }

  /** {@link Long#MAX_VALUE} if there is no timer. */
  public synchronized long nextMillis() {
    return inOrder.isEmpty() ? Long.MAX_VALUE : inOrder.getFirst().dueMillis;
  }

  synchronized List<T> tasks() {
    return inOrder.stream().map(Timer::task).toList();
  }
}

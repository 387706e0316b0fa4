package io.tenure.junit;

import static java.util.Comparator.comparingLong;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.PriorityQueue;

/**
 * A host's loop that runs on the test's thread. Its time passes only when there is nothing else to
 * do.
 */
final class TestLoop implements Loop {
  /**
   * A host waits for less than this to batch its work, and for more before it tries anything again.
   */
  private static final long BRIEF_NANOS = Duration.ofMillis(25).toNanos();

  private record Task(long dueNanos, long number, boolean isBrief, Runnable code) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(comparingLong(Task::dueNanos).thenComparingLong(Task::number));
  private final InstantSource clock;
  private long nowNanos;
  private long lastNumber;
  private int briefTasks;

  TestLoop(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return clock.millis();
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public synchronized void after(long delayNanos, Runnable task) {
    boolean isBrief = delayNanos < BRIEF_NANOS;
    briefTasks += isBrief ? 1 : 0;
    tasks.add(new Task(nowNanos + delayNanos, ++lastNumber, isBrief, task));
  }

  /** Runs until only retries and periodic work are left. */
  synchronized void runUntilIdle() {
    while (briefTasks > 0) {
      runNext();
    }
  }

  synchronized void runNext() {
    Task next = tasks.remove();
    briefTasks -= next.isBrief ? 1 : 0;
    nowNanos = Math.max(nowNanos, next.dueNanos);
    next.code.run();
  }
}

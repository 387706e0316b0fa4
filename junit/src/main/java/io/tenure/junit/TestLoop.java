package io.tenure.junit;

import static java.util.Comparator.comparingLong;

import io.tenure.loop.Loop;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.time.InstantSource;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * A host's loop that runs on the test's thread. Its time passes only when there is nothing else to
 * do.
 */
final class TestLoop implements Loop, Turns {
  /**
   * A host waits for less than this to batch its work, and for more before it tries anything again.
   */
  private static final long BRIEF_NANOS = Duration.ofMillis(25).toNanos();

  private record Task(long dueNanos, long number, boolean isBrief, Runnable code) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(comparingLong(Task::dueNanos).thenComparingLong(Task::number));

  private record WallTask(long dueMillis, Runnable code) {}

  private final PriorityQueue<WallTask> wallTasks =
      new PriorityQueue<>(comparingLong(WallTask::dueMillis));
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

  /** It waits until the test has moved its clock. */
  @Override
  public synchronized void afterTimersDelay(long delayNanos, Runnable task) {
    long millis = wallMillis() + Math.ceilDiv(delayNanos, Duration.ofMillis(1).toNanos());
    wallTasks.add(new WallTask(millis, task));
  }

  /** {@link Long#MAX_VALUE} if there is none. */
  synchronized long nextWallTaskMillis() {
    return wallTasks.isEmpty() ? Long.MAX_VALUE : wallTasks.element().dueMillis;
  }

  synchronized void releaseDueWallTasks() {
    while (nextWallTaskMillis() <= wallMillis()) {
      execute(wallTasks.remove().code);
    }
  }

  /** A turn has no limit on its time. */
  @Override
  public void run(TurnTask task) {
    execute(() -> task.runAndFinish(this));
  }

  @Override
  public boolean canWait() {
    return true;
  }

  /** The turn is on the loop's own thread, so the loop goes on within it. */
  @Override
  public void await(Runnable task, CompletableFuture<?> answer) {
    execute(task);
    while (!answer.isDone()) {
      runNext();
    }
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

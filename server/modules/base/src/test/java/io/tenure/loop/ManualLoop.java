package io.tenure.loop;

import static java.util.Comparator.comparingLong;

import java.util.PriorityQueue;

/** A loop on which time passes only when a test says so. */
public final class ManualLoop implements Loop {
  private record Task(long dueNanos, long serial, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(comparingLong(Task::dueNanos).thenComparingLong(Task::serial));
  public CpuLoad cpu = CpuLoad.MODERATE;

  private long nowNanos;
  private long serial;

  private long wallOffsetMillis = 1_800_000_000_000L;

  public void runFor(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.work().run();
    }
    nowNanos = endNanos;
  }

  /** Time passes and nothing runs, as in a process that is stopped. */
  public void standStill(long millis) {
    nowNanos += millis * 1_000_000;
  }

  public void jumpWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public CpuLoad cpuLoad() {
    return cpu;
  }

  @Override
  public long wallMillis() {
    return wallOffsetMillis + nowNanos / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, serial++, task));
  }
}

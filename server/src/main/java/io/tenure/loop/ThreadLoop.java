package io.tenure.loop;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * A loop on a thread of its own. What a task throws goes to the thread's uncaught exception
 * handler, and the loop carries on. The queue has no bound: whoever feeds it keeps count.
 */
public final class ThreadLoop implements SystemLoop, AutoCloseable {
  /** Timers are looked at this often, so that a flood of tasks cannot starve them. */
  private static final int TASKS_PER_PASS = 64;

  private record Timer(long dueNanos, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int byTime = Long.signum(dueNanos - other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>();
  private final Stopwatch working = new Stopwatch();
  private final Thread thread;
  private long timersMade;
  private volatile boolean sleeping;
  private volatile boolean closed;

  public ThreadLoop(String name) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      return;
    }
    tasks.add(task);
    if (sleeping) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    long dueNanos = nanoTime() + delayNanos;
    if (Thread.currentThread().equals(thread)) {
      addTimer(dueNanos, task);
    } else {
      execute(() -> addTimer(dueNanos, task));
    }
  }

  /** Drops what is waiting, and waits for the task that is running, unless that is the caller. */
  @Override
  public void close() {
    closed = true;
    if (Thread.currentThread().equals(thread)) {
      return;
    }
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void addTimer(long dueNanos, Runnable task) {
    timers.add(new Timer(dueNanos, timersMade++, task));
  }

  private void run() {
    while (!closed) {
      working.start();
      Runnable task;
      for (int i = 0; i < TASKS_PER_PASS && !closed && (task = tasks.poll()) != null; i++) {
        perform(task);
      }
      long now = nanoTime();
      while (!closed && !timers.isEmpty() && timers.peek().dueNanos - now < 0) {
        perform(timers.remove().task);
      }
      working.stop();
      sleep();
    }
    tasks.clear();
    timers.clear();
  }

  private void sleep() {
    sleeping = true;
    if (tasks.isEmpty() && !closed) {
      Thread.interrupted(); // An interrupt left over from a task would make parking spin.
      if (timers.isEmpty()) {
        LockSupport.park(this);
      } else {
        LockSupport.parkNanos(this, timers.peek().dueNanos - nanoTime());
      }
    }
    sleeping = false;
  }

  private void perform(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
    }
  }
}

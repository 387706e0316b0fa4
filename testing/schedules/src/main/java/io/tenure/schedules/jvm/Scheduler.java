package io.tenure.schedules.jvm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Decides which thread runs next, and moves the {@link Clock}. A JVM has one. */
public final class Scheduler {
  /** What it costs in simulated time to run a thread until it blocks. */
  private static final long NANOS_PER_STEP = 1000;

  /** A thread is held up for less than two to the power of this many nanoseconds. */
  private static final int LONGEST_PREEMPTION_BITS = 24;

  private static final List<SimulatedThread> runnable = new ArrayList<>();
  private static final List<SimulatedThread> atMonitors = new ArrayList<>();
  private static final Queue<Timer> timers = new PriorityQueue<>();

  private static RandomGenerator random = new SplittableRandom(0);
  private static SimulatedProcess current;
  private static long timersMade;
  private static int locksPerPreemption;

  private Scheduler() {}

  /** Runs the script as the first thread of a first process, and returns once it has ended. */
  public static void run(long seed, Runnable script) {
    random = new SplittableRandom(seed);
    locksPerPreemption = random.nextBoolean() ? 50 : 5000;
    var harness = new SimulatedProcess("harness", code -> Runtime.getRuntime().halt(code));
    Thread first = harness.newThread("script", script);
    first.start();
    while (first.isAlive()) {
      current = harness;
      if (runnable.isEmpty()) {
        Clock.advanceTo(timers.element().dueNanos);
      }
      while (!timers.isEmpty() && timers.element().dueNanos <= Clock.nowNanos()) {
        timers.remove().fire();
      }
      if (!runnable.isEmpty()) {
        step(takeAnyRunnable());
      }
    }
  }

  /** The process of the calling thread. Timers belong to the first process. */
  public static SimulatedProcess currentProcess() {
    return current;
  }

  /** The task runs between threads, and must not block. */
  public static Timer after(long delayNanos, Runnable task) {
    long dueNanos = Clock.nowNanos() + Math.min(delayNanos, Long.MAX_VALUE / 2);
    var timer = new Timer(dueNanos, timersMade++, task);
    timers.add(timer);
    return timer;
  }

  /** Blocks the calling thread for all of this time, even if it is interrupted. */
  public static void sleep(Duration time) {
    Thread sleeper = Thread.currentThread();
    Timer alarm = after(time.toNanos(), () -> LockSupport.unpark(sleeper));
    boolean wasInterrupted = false;
    while (!alarm.isDone()) {
      LockSupport.park();
      wasInterrupted |= Thread.interrupted();
    }
    if (wasInterrupted) {
      sleeper.interrupt();
    }
  }

  /** Sometimes holds the calling thread up for a moment, as a kernel would. */
  static void perhapsPreempt() {
    if (random.nextInt(locksPerPreemption) == 0) {
      sleep(Duration.ofNanos(random.nextLong(1L << random.nextInt(10, LONGEST_PREEMPTION_BITS))));
    }
  }

  static RandomGenerator random() {
    return random;
  }

  static void makeRunnable(SimulatedThread thread) {
    runnable.add(thread);
  }

  private static SimulatedThread takeAnyRunnable() {
    int chosen = random.nextInt(runnable.size());
    SimulatedThread thread = runnable.set(chosen, runnable.getLast());
    runnable.removeLast();
    return thread;
  }

  private static void step(SimulatedThread thread) {
    if (!thread.process.admits(thread)) {
      return;
    }
    Clock.advanceTo(Clock.nowNanos() + NANOS_PER_STEP);
    current = thread.process;
    thread.runUntilBlocked();
    if (thread.isAtMonitor()) {
      atMonitors.add(thread);
    }
    if (!atMonitors.isEmpty()) {
      atMonitors.forEach(SimulatedThread::wakeIfMonitorIsFree);
      atMonitors.removeIf(each -> !each.isAtMonitor() || !each.process.isAlive());
    }
  }
}

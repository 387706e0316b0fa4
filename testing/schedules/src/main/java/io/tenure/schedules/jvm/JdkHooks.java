package io.tenure.schedules.jvm;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/**
 * What patched code calls in place of real threads, timers, entropy and exits. A hook's first
 * parameter is the object whose method it stands in for.
 */
public final class JdkHooks {
  private JdkHooks() {}

  public static Thread newThread(Object factory, Runnable task) {
    return Scheduler.currentProcess().newThread("", task);
  }

  /** The time limit of a thread that blocks. */
  public static Future<?> wakeAfter(Thread thread, Runnable wake, long delay, TimeUnit unit) {
    return Scheduler.after(unit.toNanos(delay), wake);
  }

  /**
   * A pool without a queue runs every task at once, and may be shared by the whole JVM. Giving the
   * task a new thread does the same, and keeps the task in its own process.
   */
  public static boolean runOnNewThread(ThreadPoolExecutor pool, Runnable task) {
    boolean hasNoQueue = pool.getQueue() instanceof SynchronousQueue<?> && !pool.isShutdown();
    if (hasNoQueue) {
      pool.getThreadFactory().newThread(task).start();
    }
    return hasNoQueue;
  }

  /** The same for the JDK's common pool. */
  public static void startThread(Object pool, Runnable task) {
    Scheduler.currentProcess().start("common-pool", task);
  }

  /** The same for a timer thread that the whole JVM shares. */
  public static ScheduledFuture<?> scheduleOnNewThread(
      Object executor, Runnable task, long delay, TimeUnit unit) {
    SimulatedProcess owner = Scheduler.currentProcess();
    return Scheduler.after(unit.toNanos(delay), () -> owner.start("timer", task));
  }

  public static Executor delayedExecutor(long delay, TimeUnit unit) {
    return task -> scheduleOnNewThread(null, task, delay, unit);
  }

  public static void timeOut(Object future, long delayNanos, Runnable task) {
    scheduleOnNewThread(future, task, delayNanos, TimeUnit.NANOSECONDS);
  }

  public static void lock(Lock lock) {
    Scheduler.perhapsPreempt();
    lock.lock();
  }

  /** For threads that meet without a lock. */
  public static void perhapsPreempt() {
    Scheduler.perhapsPreempt();
  }

  public static void fillWithEntropy(Object secureRandom, byte[] bytes) {
    Scheduler.random().nextBytes(bytes);
  }

  public static long processCpuNanos(Object bean) {
    return 0;
  }

  public static void exit(int code) {
    Scheduler.currentProcess().exit(code);
  }

  public static void halt(Runtime runtime, int code) {
    exit(code);
  }

  public static void addShutdownHook(Runtime runtime, Thread hook) {
    Scheduler.currentProcess().addShutdownHook(hook);
  }

  public static boolean removeShutdownHook(Runtime runtime, Thread hook) {
    return Scheduler.currentProcess().removeShutdownHook(hook);
  }

  /** A real thread would run beside the simulated ones, and corrupt the scheduler. */
  public static void refuseRealThread(Thread thread) {
    if (Thread.currentThread().isVirtual() && !thread.getName().startsWith("Cleaner-")) {
      abort("a real thread was started: " + thread.getName());
    }
  }

  /** A virtual thread that blocks in a class's initializer would block the only real thread. */
  public static void refuseToBlockScheduler() {
    abort("a thread blocked where it cannot be suspended");
  }

  public static void doNothing() {}

  public static boolean returnFalse() {
    return false;
  }

  public static long returnConstant() {
    return 1;
  }

  private static void abort(String why) {
    new IllegalStateException(why).printStackTrace(System.out);
    Runtime.getRuntime().halt(2);
  }
}

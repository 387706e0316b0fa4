package io.tenure.runtime.scheduling;

import com.sun.management.ThreadMXBean;
import io.tenure.loop.Niceness;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.sandbox.LargeArrays;
import io.tenure.runtime.sandbox.StopCheck;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A thread that runs the user's code: a loop's, which serves sockets and replicas too, or one
 * aside.
 */
public final class TurnThread extends Thread {
  /** Leaves room to read the most deeply nested value that can be stored, from deep in a turn. */
  private static final long STACK_BYTES = 4 << 20;

  private static final long MOST_FRAMES = STACK_BYTES / 16;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  public final LargeArrays largeArrays = new LargeArrays();

  /**
   * Null once the thread runs. A loop's new thread is given the slow turn that kept its old one, so
   * this field would otherwise hold a chain of all the slow turns that the loop has ever run.
   */
  private Runnable work;

  private static final long NO_EXCUSE = Long.MIN_VALUE;

  private volatile int systemId;
  private volatile long excusedBytes;
  private volatile long chargedBeforeExcuseBytes = NO_EXCUSE;

  /** Null until it is told to stop. */
  private volatile Unwinding unwinding;

  private volatile boolean spent;
  private volatile boolean isAwaitingHost;
  private volatile boolean takesInterrupts;
  private final AtomicInteger interrupters = new AtomicInteger();
  private Stopped stop;
  private final AtomicLong stopsThrown = new AtomicLong();

  /** What all its turns have written or returned. The watchdog reads it. */
  final AtomicLong outputBytes = new AtomicLong();

  /** Null unless the turn's code runs in another process. */
  private volatile Deputy deputy;

  /** Null until this thread has needed one. */
  private volatile DeepThread deep;

  /** A process that runs a turn's code while the turn's thread waits. The watchdog calls it. */
  public interface Deputy {
    long pid();

    /** What it has used for this turn, since this was first asked. */
    long cpuNanos();

    void lowerPriority(int niceness);

    void stop();
  }

  private static final class Stopped extends Error {
    Stopped() {
      super(
          "the turn was stopped here",
          null,
          /* enableSuppression= */ false,
          /* writableStackTrace= */ true);
    }
  }

  /** The running turn has made so many more bytes to save or to send. */
  public static void noteOutput(int bytes) {
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.outputBytes.setOpaque(thread.outputBytes.getPlain() + bytes);
    }
  }

  /**
   * Until {@link #endExcuse}, this thread allocates only the host's own copies of what passes to or
   * from object code. They are not held against the running turn.
   */
  public static void beginExcuse() {
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.chargedBeforeExcuseBytes = thread.chargedBytes();
    }
  }

  /** Does nothing unless one has begun. */
  public static void endExcuse() {
    if (Thread.currentThread() instanceof TurnThread thread
        && thread.chargedBeforeExcuseBytes != NO_EXCUSE) {
      thread.excusedBytes = thread.allocatedBytes() - thread.chargedBeforeExcuseBytes;
      thread.chargedBeforeExcuseBytes = NO_EXCUSE;
    }
  }

  /** Ends an excuse, and charges what was allocated under it after all. */
  public static void withdrawExcuse() {
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.chargedBeforeExcuseBytes = NO_EXCUSE;
    }
  }

  /** What it has allocated without an excuse. Any thread may ask. */
  long chargedBytes() {
    long beforeExcuseBytes = chargedBeforeExcuseBytes;
    return beforeExcuseBytes != NO_EXCUSE ? beforeExcuseBytes : allocatedBytes() - excusedBytes;
  }

  TurnThread(String name, Runnable work) {
    super(null, null, name, STACK_BYTES);
    this.work = work;
    setDaemon(true);
  }

  static TurnThread current() {
    return (TurnThread) currentThread();
  }

  @Override
  public void run() {
    systemId = Niceness.idOfThisThread();
    Runnable taken = work;
    work = null;
    taken.run();
  }

  /**
   * Between turns, other threads cannot interrupt this one. Code that has kept the thread for a
   * time-out would otherwise close whatever file a replica is using here by then.
   */
  @Override
  public void interrupt() {
    interrupters.incrementAndGet();
    try {
      if (takesInterrupts || equals(currentThread())) {
        super.interrupt();
      }
    } finally {
      interrupters.decrementAndGet();
    }
  }

  void allowInterrupts() {
    takesInterrupts = true;
  }

  /** It also drops an interrupt that the turn has left behind. */
  void refuseInterrupts() {
    takesInterrupts = false;
    while (interrupters.get() > 0) {
      Thread.onSpinWait();
    }
    Thread.interrupted();
  }

  /** The operating system's number for this thread, or 0 if that is not known. */
  public int systemId() {
    return systemId;
  }

  /** From now on the turn's limits apply to this process too. Null ends that. */
  public void setDeputy(Deputy process) {
    deputy = process;
    if (process != null && unwinding != null) {
      process.stop();
    }
  }

  public void throwIfToldToStop(boolean isAtLoop) {
    Unwinding stopping = unwinding;
    if (stopping != null && stopping.mustThrow(isAtLoop)) {
      if (stopping.isCutOff()) {
        JarLoader.noteDamageBy(this);
      }
      // Made once: deep recursion passes thousands of checks on its way out, and a stack trace for
      // each takes seconds. The first trace also shows the author where the code was stuck.
      if (stop == null) {
        stop = new Stopped();
      }
      stopsThrown.incrementAndGet();
      throw stop;
    }
  }

  /** Rises while the thread leaves its stack, but no further than a full stack would explain. */
  long unwindingProgress() {
    return Math.min(stopsThrown.get(), MOST_FRAMES);
  }

  /** Asks, and waits for the answer. An interrupt ends the wait only if the turn is to stop. */
  void awaitHost(Runnable ask, Future<?> answer) {
    boolean wasInterrupted = false;
    isAwaitingHost = true;
    try {
      if (unwinding == null) {
        ask.run();
      }
      while (unwinding == null) {
        try {
          answer.get();
          return;
        } catch (InterruptedException _) {
          wasInterrupted = true;
        } catch (ExecutionException e) {
          throw new IllegalStateException(e);
        }
      }
      throw new TurnState.NotLoaded();
    } finally {
      isAwaitingHost = false;
      if (wasInterrupted) {
        interrupt();
      }
    }
  }

  /** While this is true, the turn waits for its host, and the time does not count against it. */
  public void setAwaitingHost(boolean isAwaiting) {
    isAwaitingHost = isAwaiting;
  }

  void setDeepThread(DeepThread thread) {
    deep = thread;
  }

  /** To wait for its deep thread is to compute. */
  boolean isWaiting() {
    return getState() != State.RUNNABLE && (deep == null || !deep.isInUse() || isAwaitingHost);
  }

  boolean hasDeputy() {
    return deputy != null;
  }

  boolean isDeputyPaused() {
    Deputy process = deputy;
    return process != null && KernelState.of(process.pid()) == KernelState.PAUSED;
  }

  /** A deputy also sleeps while it waits for this thread, so both have to be asleep. */
  boolean isDeputyWaiting() {
    Deputy process = deputy;
    return process != null
        && KernelState.of(process.pid()) == KernelState.SLEEPING
        && KernelState.of(systemId) == KernelState.SLEEPING;
  }

  boolean isAwaitingHost() {
    return isAwaitingHost;
  }

  void tellToStop(boolean isHoarding) {
    spent = true;
    Unwinding.State doing = isWaiting() ? Unwinding.State.INTERRUPTED : Unwinding.State.RUNNING;
    unwinding = new Unwinding(isHoarding ? Unwinding.State.HOARDING : doing);
    StopCheck.addStopping(1);
    Deputy process = deputy;
    if (process != null) {
      process.stop();
    }
  }

  void stopped() {
    StopCheck.addStopping(-1);
  }

  void lowerPriority(int niceness) {
    spent = true;
    Niceness.set(systemId, niceness);
    if (deep != null) {
      deep.lowerPriority(niceness);
    }
    Deputy process = deputy;
    if (process != null) {
      process.lowerPriority(niceness);
    }
  }

  /** A thread that was stopped takes no more turns, nor does one whose priority cannot go back. */
  boolean isSpent() {
    return spent;
  }

  /** A thread that is blocked in I/O counts as runnable, but is in native code. */
  boolean isInNativeCode() {
    Thread working = deep != null && deep.isInUse() ? deep : this;
    ThreadInfo info = THREADS.getThreadInfo(working.threadId());
    return info != null && info.isInNative();
  }

  long cpuNanos() {
    Deputy process = deputy;
    long deputyNanos = process == null ? 0 : process.cpuNanos();
    long deepNanos = deep == null ? 0 : THREADS.getThreadCpuTime(deep.threadId());
    return THREADS.getThreadCpuTime(threadId()) + deputyNanos + deepNanos;
  }

  long allocatedBytes() {
    long deepBytes = deep == null ? 0 : THREADS.getThreadAllocatedBytes(deep.threadId());
    return THREADS.getThreadAllocatedBytes(threadId()) + deepBytes;
  }
}

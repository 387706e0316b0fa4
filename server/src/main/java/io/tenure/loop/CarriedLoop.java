package io.tenure.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * A real loop. It has no thread of its own: a {@link Carrier} of its {@link LoopPool} runs it,
 * perhaps in turn with other loops. Tasks run one at a time and each sees what the earlier ones
 * did, but they must not rely on <em>which</em> thread they are on, and must never wait for another
 * loop of the pool.
 *
 * <p>What a task throws goes to the thread's uncaught exception handler, and the loop carries on.
 * The queue has no bound: whoever feeds it keeps count.
 */
public class CarriedLoop implements SystemLoop, AutoCloseable {
  /** Ends a thread that has lost its loops to another, without touching any of their state. */
  public static final class ThreadReplaced extends Error {
    public ThreadReplaced() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final LoopPool pool;
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(256);
  private final Queue<Runnable> lastTasks = new ArrayDeque<>();
  private final Timers timers = new Timers();
  private volatile boolean isClosed;

  /** If not null, it goes before the waiting tasks. */
  private Runnable nextTask;

  /** Null for a loop without sockets. */
  Poller poller;

  /** It changes only while none of this loop's tasks runs. */
  volatile Carrier carrier;

  final Occupancy.Load load = new Occupancy.Load();

  /** The subclass must call {@link #start} once it is built. */
  protected CarriedLoop(LoopPool pool) {
    this.pool = pool;
  }

  /** The poller is null for a loop without sockets. */
  protected final void start(Poller sockets) {
    poller = sockets;
    load.hasSockets = sockets != null;
    pool.add(this);
  }

  @Override
  public final long passNanos() {
    return carrier.passNanos();
  }

  @Override
  public final void execute(Runnable task) {
    if (!isClosed) {
      tasks.add(task);
      carrier.wake();
    }
  }

  @Override
  public final void executeFirst(Runnable task) {
    after(0, task);
  }

  /** Any thread may call this. A timer that is due goes ahead of the waiting tasks. */
  @Override
  public final void after(long delayNanos, Runnable task) {
    if (!isClosed) {
      timers.add(nanoTime(), delayNanos, task);
      carrier.wake();
    }
  }

  @Override
  public final void atEndOfPass(Runnable task) {
    assert isOn(Thread.currentThread()) : "only the loop's own tasks may ask";
    lastTasks.add(task);
  }

  /** Whether this thread may touch what belongs to the loop. */
  public final boolean isOn(Thread thread) {
    return carrier.isOn(thread);
  }

  /** Whether its thread has long been in one pass, or been due to begin one. Any thread may ask. */
  public final boolean isStuck() {
    return carrier.isStuck();
  }

  /** Drops what is waiting, and waits for the task that is running, unless that is the caller. */
  @Override
  public void close() {
    closeWithin(Long.MAX_VALUE);
  }

  protected final void closeWithin(long patienceNanos) {
    isClosed = true;
    pool.remove(this, patienceNanos);
  }

  /** For a task of the loop. Runs one more before those that wait, but after the due timers. */
  protected final void executeNext(Runnable task) {
    assert nextTask == null : "only a task's own sequel goes next";
    nextTask = task;
  }

  /** For a task of the loop. Its pool counts this much more against sharing a thread with it. */
  protected final void chargeExtra(long nanos) {
    load.usedNanos += nanos;
  }

  /**
   * Moves this loop, and all that share its thread, to a new thread. The caller must have made sure
   * that the old one is in a task of this loop, which it will leave by {@link ThreadReplaced}.
   */
  protected final void replaceThread(Runnable firstTask) {
    carrier.replaceThread(firstTask);
  }

  protected static void runTask(Runnable task) {
    try {
      task.run();
    } catch (ThreadReplaced replaced) {
      throw replaced;
    } catch (Throwable bug) {
      report(bug);
    }
  }

  protected static void report(Throwable bug) {
    Thread current = Thread.currentThread();
    current.getUncaughtExceptionHandler().uncaughtException(current, bug);
  }

  final boolean isClosed() {
    return isClosed;
  }

  final boolean hasWork(long nowNanos) {
    return !isClosed && (hasTasks() || timers.deadlineNanos(nowNanos + 1) - nowNanos <= 0);
  }

  final boolean hasTasks() {
    return nextTask != null || !tasks.isEmpty() || !lastTasks.isEmpty();
  }

  /** When its next timer is due, or else {@code latestNanos}. */
  final long deadlineNanos(long latestNanos) {
    return timers.deadlineNanos(poller == null ? latestNanos : poller.deadlineNanos(latestNanos));
  }

  /** Runs timers and tasks until none is left or the time is up, and then ends its pass. */
  final void runSome(Carrier clock, long untilNanos) {
    long nowNanos = clock.passNanos();
    while (!isClosed) {
      timers.admit();
      Runnable due;
      while (!isClosed && (due = timers.pollDue(nowNanos)) != null) {
        runTask(due);
      }
      Runnable task = nextTask != null ? nextTask : tasks.poll();
      nextTask = null;
      if (task == null || isClosed) {
        break;
      }
      runTask(task);
      nowNanos = clock.readClock();
      if (nowNanos - untilNanos > 0) {
        break;
      }
    }
    endPass();
  }

  /** What these tasks leave for the end of the pass waits until the loop has had another turn. */
  final void endPass() {
    for (int left = lastTasks.size(); left > 0 && !isClosed; left--) {
      runTask(lastTasks.remove());
    }
  }

  /** For a loop that is closed, and no longer carried. */
  final void dropAll() {
    tasks.clear();
    lastTasks.clear();
    timers.clear();
    nextTask = null;
  }
}

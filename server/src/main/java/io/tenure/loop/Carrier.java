package io.tenure.loop;

import io.tenure.loop.Stopwatch.Worker;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread of a {@link LoopPool}. It gives turns to whichever loops are ready, and then rests.
 */
final class Carrier implements Watch.Sleep {
  private final LoopPool pool;

  /** It runs from when work is due, so it also shows a thread that gets no core. */
  private final Stopwatch working = new Stopwatch();

  private volatile Thread thread;
  private volatile boolean isCalled;

  /** Where it sleeps. Null if it parks. */
  private volatile Watch bed;

  private Worker worker;
  private CarriedLoop lastPlain;
  private long clockNanos;
  private boolean isClockStale;
  private long deadlineNanos;

  Carrier(LoopPool pool) {
    this.pool = pool;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isOn(Thread asked) {
    return thread == asked;
  }

  /** The latest reading. */
  long passNanos() {
    return isClockStale ? readClock() : clockNanos;
  }

  long readClock() {
    clockNanos = System.nanoTime();
    if (isClockStale) {
      isClockStale = false;
      working.startUnlessDue(worker, clockNanos);
    }
    return clockNanos;
  }

  void carry() {
    thread = Thread.currentThread();
    worker = Worker.current();
    working.startAt(worker, readClock());
    try {
      do {
        for (CarriedLoop loop = pool.next(readClock(), null); loop != null; ) {
          giveTurn(loop);
          lastPlain = loop.mayGoFirst ? lastPlain : loop;
          loop = pool.next(clockNanos, lastPlain);
        }
      } while (pool.rest(this));
      working.stop();
    } catch (CarriedLoop.ThreadReplaced _) {
      // The pool has forgotten this thread.
    }
  }

  private void giveTurn(CarriedLoop loop) {
    if (loop == pool.gang) {
      pool.runGang(this::giveTurn);
      return;
    }
    // An earlier reading could be behind those of the loop's last turn, on another thread.
    long begunNanos = readClock();
    // What one loop's task has left behind must not close another's files, or make parking spin.
    Thread.interrupted();
    working.restart(worker, begunNanos, begunNanos);
    loop.takeTurn(this);
    pool.noteTurn(readClock() - begunNanos);
  }

  /** For another thread, while this one is in a task from which it will not come back. */
  void forget() {
    thread = null;
    working.stop();
  }

  /** Comes before anybody can find it resting. */
  void prepareToRest() {
    isCalled = false;
  }

  /** With a watch of null, it only waits to be called. */
  void sleep(Watch watch, long untilNanos) {
    deadlineNanos = untilNanos;
    working.restart(worker, readClock(), untilNanos);
    isClockStale = true;
    Thread.interrupted();
    bed = watch;
    if (watch != null) {
      watch.await(this);
    } else if (!isCalled) {
      LockSupport.parkNanos(this, untilNanos - clockNanos);
    }
  }

  /**
   * Ends its sleep, or keeps it from beginning. Returns false if it has been called already. Any
   * thread may call this.
   */
  boolean call() {
    if (isCalled) {
      return false;
    }
    isCalled = true;
    Watch watch = bed;
    if (watch != null) {
      watch.wake();
    } else {
      LockSupport.unpark(thread);
    }
    return true;
  }

  @Override
  public boolean mayGoOn() {
    return !isCalled;
  }

  @Override
  public long deadlineNanos() {
    return deadlineNanos;
  }
}

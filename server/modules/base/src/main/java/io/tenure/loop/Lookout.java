package io.tenure.loop;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that calls for help when all of a pool's working threads are held up, by a slow task or
 * for want of a core. It looks every millisecond just after that has happened, and then less and
 * less often.
 */
final class Lookout {
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(32).toNanos();
  private static final int LOOKS_TO_CALM = 32;

  private final LoopPool pool;
  private final Thread thread;
  private volatile long pauseNanos = LONGEST_PAUSE_NANOS;
  private volatile boolean isClosed;

  Lookout(LoopPool pool, String name) {
    this.pool = pool;
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::keepLooking);
  }

  void start() {
    thread.start();
  }

  /** A thread was held up, and may soon be again. */
  void alert() {
    boolean wasCalm = pauseNanos > 4 * SHORTEST_PAUSE_NANOS;
    pauseNanos = SHORTEST_PAUSE_NANOS;
    if (wasCalm) {
      LockSupport.unpark(thread);
    }
  }

  void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void keepLooking() {
    while (!isClosed) {
      LockSupport.parkNanos(this, pauseNanos);
      long pause = pauseNanos;
      pauseNanos =
          pool.relieve(System.nanoTime())
              ? SHORTEST_PAUSE_NANOS
              : Math.min(pause + pause / LOOKS_TO_CALM, LONGEST_PAUSE_NANOS);
    }
  }
}

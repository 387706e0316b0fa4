package io.tenure.runtime.scheduling;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread on which the {@link Watchdog}s of all of a host's loops take their looks, so that they
 * share its wake-ups. While no turns run, it sleeps. It ends when the last of them has finished.
 */
final class WatchdogThread {
  private static final int TICKS_PER_WAKING = 10;

  private final Thread thread;
  private final List<Watchdog> watchdogs = new CopyOnWriteArrayList<>();
  private volatile boolean needed;

  WatchdogThread(String name) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::keepWatch);
  }

  /** All must be added by one thread, before any is closed. */
  void add(Watchdog watchdog) {
    watchdogs.add(watchdog);
    if (watchdogs.size() == 1) {
      thread.start();
    }
  }

  /** To be called once there is something to see. Nearly always it is one read of a field. */
  void wake() {
    if (!needed) {
      needed = true;
      LockSupport.unpark(thread);
    }
  }

  private void keepWatch() {
    while (true) {
      // A turn that starts from here on sets this again; one that started before is seen below.
      needed = false;
      if (watchdogs.stream().allMatch(Watchdog::hasFinished)) {
        return;
      }
      while (!needed && watchdogs.stream().allMatch(Watchdog::isIdle)) {
        LockSupport.park(this);
      }
      needed = true;
      for (int i = 0; i < TICKS_PER_WAKING; i++) {
        tick();
      }
    }
  }

  private void tick() {
    long startNanos = System.nanoTime();
    long elapsedNanos = 0;
    while (elapsedNanos < Watchdog.TICK_NANOS) {
      LockSupport.parkNanos(Watchdog.TICK_NANOS - elapsedNanos);
      elapsedNanos = System.nanoTime() - startNanos;
    }
    for (Watchdog watchdog : watchdogs) {
      watchdog.look(elapsedNanos);
    }
  }
}

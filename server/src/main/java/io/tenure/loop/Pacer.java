package io.tenure.loop;

import java.time.Duration;

/**
 * Runs a task when asked, but no more often than once in an interval. A lone request is served at
 * once, and a stream of them shares batches.
 */
public final class Pacer {
  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private long lastRunNanos;
  private boolean requested;

  public Pacer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.intervalNanos = interval.toNanos();
    this.task = task;
    this.lastRunNanos = loop.nanoTime() - intervalNanos;
  }

  public void request() {
    requestAfter(Duration.ZERO);
  }

  /** Unless it has been asked for already, the task waits at least this long for company. */
  public void requestAfter(Duration least) {
    if (requested) {
      return;
    }
    requested = true;
    long waitNanos = Math.max(least.toNanos(), lastRunNanos + intervalNanos - loop.nanoTime());
    if (waitNanos > 0) {
      loop.after(waitNanos, this::run);
    } else {
      loop.execute(this::run);
    }
  }

  /** The next request waits until this much from now, instead of for the usual interval. */
  public void restFor(Duration pause) {
    lastRunNanos = loop.nanoTime() + pause.toNanos() - intervalNanos;
  }

  private void run() {
    requested = false;
    lastRunNanos = loop.nanoTime();
    task.run();
  }
}

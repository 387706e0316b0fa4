package io.tenure.loop;

import java.time.Duration;

/**
 * Runs a task at the end of a pass when asked, but no more often than once in an interval. A lone
 * request is served in its own pass, and a stream of them shares batches.
 */
public final class Pacer {
  private final Loop loop;
  private final long intervalNanos;
  private final Runnable task;
  private final EndOfPass running;
  private long lastRunNanos;
  private boolean requested;

  public Pacer(Loop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.intervalNanos = interval.toNanos();
    this.task = task;
    this.running = new EndOfPass(loop, this::run);
    this.lastRunNanos = loop.nanoTime() - intervalNanos;
  }

  public void request() {
    if (requested) {
      return;
    }
    requested = true;
    long waitNanos = lastRunNanos + intervalNanos - loop.nanoTime();
    if (waitNanos > 0) {
      loop.after(waitNanos, running::request);
    } else {
      running.request();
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

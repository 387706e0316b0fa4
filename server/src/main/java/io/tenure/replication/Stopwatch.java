package io.tenure.replication;

import java.time.Duration;

/** Lets any thread see that another has been at one piece of work for too long. */
final class Stopwatch {
  static final long STUCK_NANOS = Duration.ofSeconds(2).toNanos();

  private volatile long startedNanos;
  private volatile boolean running;

  void start() {
    startedNanos = System.nanoTime();
    running = true;
  }

  void stop() {
    running = false;
  }

  boolean isStuck() {
    return running && System.nanoTime() - startedNanos > STUCK_NANOS;
  }
}

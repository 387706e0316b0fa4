package io.tenure.raft;

import java.time.Duration;

/** Lets any thread see that another has been at one piece of work for too long. */
public final class Stopwatch {
  public static final long STUCK_NANOS = Duration.ofSeconds(2).toNanos();

  private volatile long startedNanos;
  private volatile boolean running;

  public void start() {
    startedNanos = System.nanoTime();
    running = true;
  }

  public void stop() {
    running = false;
  }

  public boolean isStuck() {
    return running && System.nanoTime() - startedNanos > STUCK_NANOS;
  }
}

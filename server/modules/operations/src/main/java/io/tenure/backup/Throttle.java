package io.tenure.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Holds several threads to one rate. Time that goes unused is not saved up for a burst. */
public final class Throttle {
  private final double nanosPerByte;
  private long freeNanos = System.nanoTime();

  public Throttle(double bytesPerSecond) {
    this.nanosPerByte = SECONDS.toNanos(1) / bytesPerSecond;
  }

  /** Waits until the bytes before these have had their time. */
  public void take(int bytes) throws InterruptedException {
    NANOSECONDS.sleep(charge(bytes));
  }

  /** Makes later bytes wait for these, and returns how many nanoseconds earlier ones still need. */
  synchronized long charge(int bytes) {
    long nowNanos = System.nanoTime();
    long waitNanos = Math.max(0, freeNanos - nowNanos);
    freeNanos = nowNanos + waitNanos + (long) (bytes * nanosPerByte);
    return waitNanos;
  }
}

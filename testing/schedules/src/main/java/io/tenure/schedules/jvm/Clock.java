package io.tenure.schedules.jvm;

/** Simulated time, which starts at zero. */
public final class Clock {
  /** Reading the clock takes time, so that a loop which waits for it to move comes to an end. */
  private static final long NANOS_PER_READING = 20;

  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  private static long nowNanos;

  private Clock() {}

  /** For the harness. Unlike {@link #nanoTime}, it leaves the clock alone. */
  public static long nowNanos() {
    return nowNanos;
  }

  /** Stands in for {@link System#nanoTime}. */
  public static long nanoTime() {
    nowNanos += NANOS_PER_READING;
    return nowNanos;
  }

  /** Stands in for {@link System#currentTimeMillis}. */
  public static long currentTimeMillis() {
    return START_EPOCH_MILLIS + nanoTime() / 1_000_000;
  }

  static void advanceTo(long nanos) {
    nowNanos = Math.max(nowNanos, nanos);
  }
}

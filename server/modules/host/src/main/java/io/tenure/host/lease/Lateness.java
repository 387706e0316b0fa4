package io.tenure.host.lease;

import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Measures how long a call would wait for this host just now. That is the wait for the process to
 * run at all, as timers show it, and then the wait for the slowest of the host's loops.
 *
 * <p>Waits for a shard, a lock or an object's own turns are left out, since they would be as long
 * on any host. The timers' loop must run no object code, whose slowness says nothing about the
 * machine. See journal/lateness.md.
 */
public final class Lateness {
  /** Timers are set at random within this, since a CPU quota has a period of its own. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** One long pause must not decide, so a window has at least so many samples. */
  private static final int FEWEST_SAMPLES = 3;

  private record Sample(long atNanos, long pausedNanos, long queuedNanos) {
    /** A pause holds up the loops too, so the two waits overlap. */
    long waitNanos() {
      return Math.max(pausedNanos, queuedNanos);
    }
  }

  private final Context context;
  private final LongSupplier queuedNanos;
  private final ArrayDeque<Sample> recent = new ArrayDeque<>();
  private final ArrayDeque<Sample> earlier = new ArrayDeque<>();
  private volatile long usualNanos;
  private volatile long worstNanos;
  private volatile long pausedNanos;

  /** Takes the wait for the slowest loop. */
  public Lateness(Context context, LongSupplier queuedNanos) {
    this.context = context;
    this.queuedNanos = queuedNanos;
    Gauge.builder("tenure.host.late.seconds", () -> usualNanos / 1e9).register(context.meters());
    Gauge.builder("tenure.host.paused.seconds", () -> pausedNanos / 1e9).register(context.meters());
    setTimer();
  }

  /** The median of the last second. Any thread may ask. */
  public long usualNanos() {
    return usualNanos;
  }

  /**
   * The longest of the last second, which is what other hosts are told. Under long pauses the
   * median is now nothing and now a whole pause, and a host must not seem punctual by luck. Any
   * thread may ask.
   */
  public long worstNanos() {
    return worstNanos;
  }

  /** What it has been for two seconds, or 0 if it is falling, as when a backlog drains. */
  long lastingNanos() {
    long beforeNanos = medianOf(earlier);
    boolean isFalling = recent.isEmpty() || recent.getLast().waitNanos() < beforeNanos * 3 / 4;
    return isFalling ? 0 : Math.min(usualNanos, beforeNanos);
  }

  private void setTimer() {
    long gapNanos = context.random().nextLong(LONGEST_GAP_NANOS);
    long dueNanos = context.nanoTime() + gapNanos;
    context.loop().after(gapNanos, () -> sample(dueNanos));
  }

  private void sample(long dueNanos) {
    setTimer();
    long nowNanos = context.nanoTime();
    recent.add(new Sample(nowNanos, Math.max(0, nowNanos - dueNanos), queuedNanos.getAsLong()));
    while (hasSampleBefore(recent, nowNanos - WINDOW_NANOS)) {
      earlier.add(recent.remove());
    }
    while (hasSampleBefore(earlier, nowNanos - 2 * WINDOW_NANOS)) {
      earlier.remove();
    }
    usualNanos = medianOf(recent);
    worstNanos = recent.stream().mapToLong(Sample::waitNanos).max().orElseThrow();
    pausedNanos = recent.stream().mapToLong(Sample::pausedNanos).sum() / recent.size();
  }

  private static boolean hasSampleBefore(ArrayDeque<Sample> window, long nanos) {
    return window.size() > FEWEST_SAMPLES && window.element().atNanos - nanos < 0;
  }

  private static long medianOf(ArrayDeque<Sample> window) {
    long[] waits = window.stream().mapToLong(Sample::waitNanos).sorted().toArray();
    return waits.length < FEWEST_SAMPLES ? 0 : waits[waits.length / 2];
  }
}

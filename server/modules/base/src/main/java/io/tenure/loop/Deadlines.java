package io.tenure.loop;

import java.util.concurrent.atomic.AtomicLong;

/** When the next of a pool's resting loops is due. Any thread may use this. */
final class Deadlines {
  /** What is due so shortly before clients' sockets are polled waits for that, and follows it. */
  static final long SLACK_NANOS = 300_000;

  private static final long FAR_NANOS = 1L << 40;

  private final AtomicLong earliestNanos = new AtomicLong(far(System.nanoTime()));
  private volatile long beatNanos = System.nanoTime();

  /** Some minutes ahead. It stays the same from call to call, which spares setting a timer. */
  static long far(long nowNanos) {
    return (nowNanos & -FAR_NANOS) + 2 * FAR_NANOS;
  }

  void add(long dueNanos) {
    long seen = earliestNanos.get();
    while (dueNanos - seen < 0 && !earliestNanos.compareAndSet(seen, dueNanos)) {
      seen = earliestNanos.get();
    }
  }

  /** Some loop will be due then, to poll clients' sockets. */
  void expectBeat(long dueNanos) {
    beatNanos = dueNanos;
  }

  /** Whether clients' sockets will be polled on a beat, or just have been. */
  boolean hasBeat(long nowNanos) {
    return nowNanos - beatNanos < Cadence.SHORT_PERIOD_NANOS;
  }

  boolean isBeatJustAfter(long nanos) {
    return isJustAfter(beatNanos, nanos);
  }

  long nextNanos() {
    return delayed(earliestNanos.get());
  }

  /** If so, all are forgotten, and the caller must {@link #add} those that are not yet due. */
  boolean takeIfDue(long nowNanos) {
    long seen = earliestNanos.get();
    return delayed(seen) - nowNanos <= 0 && earliestNanos.compareAndSet(seen, far(nowNanos));
  }

  private long delayed(long dueNanos) {
    long beat = beatNanos;
    return isJustAfter(beat, dueNanos) ? beat : dueNanos;
  }

  private static boolean isJustAfter(long beat, long nanos) {
    return beat - nanos > 0 && beat - nanos <= SLACK_NANOS;
  }
}

package io.tenure.host.lease;

import java.time.Duration;

/**
 * Notices that a loop has more turns than it can run, wherever they wait. The turns of costly
 * methods and of TypeScript queue beside the loop, which stays punctual however far behind they
 * are.
 *
 * <p>Only a turn's own wait counts, and an object has one turn at a time. So a flood of one object,
 * which would follow it to any host, does not show here.
 */
public final class LateTurns {
  private static final long TOLERATED_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  /** Most turns may be quick, since each kind of object gets its share of the time. */
  private static final int TURNS_FOR_A_LATE_ONE = 10;

  private long windowBeganNanos;
  private int turns;
  private int lateTurns;
  private long allWaitsNanos;
  private long meanWaitNanos;
  private volatile long manyUntilNanos;

  public LateTurns(long nowNanos) {
    windowBeganNanos = nowNanos;
    manyUntilNanos = nowNanos;
  }

  /** Takes how long a turn has waited to be run, once nothing else was in its way. */
  public void turnEnded(long waitedNanos, long nowNanos) {
    turns++;
    allWaitsNanos += waitedNanos;
    lateTurns += waitedNanos > TOLERATED_NANOS ? 1 : 0;
    if (nowNanos - windowBeganNanos >= WINDOW_NANOS) {
      if (lateTurns * TURNS_FOR_A_LATE_ONE >= turns) {
        manyUntilNanos = nowNanos + 2 * WINDOW_NANOS;
      }
      meanWaitNanos = allWaitsNanos / turns;
      allWaitsNanos = 0;
      windowBeganNanos = nowNanos;
      turns = 0;
      lateTurns = 0;
    }
  }

  /** How long a turn has lately waited on average, or 0 if few were late. */
  public long waitNanos(long nowNanos) {
    return areMany(nowNanos) ? meanWaitNanos : 0;
  }

  /** Any thread may ask. */
  public boolean areMany(long nowNanos) {
    return nowNanos - manyUntilNanos < 0;
  }
}

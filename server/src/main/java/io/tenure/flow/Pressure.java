package io.tenure.flow;

import java.time.Duration;

/**
 * Tells a queue that stands from one that passes. A burst, a pause or a failover makes a long queue
 * that drains by itself, and refusing calls for it would turn a delay into errors.
 */
public final class Pressure {
  /** The delay is just what is aimed for. */
  public static final int FULL = 100;

  private static final int MOST = 200 * FULL;
  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();

  private final long standingNanos;
  private boolean crowded;
  private int level;

  /** Since when the level has been on the side that would change {@link #crowded}. */
  private long sinceNanos;

  private boolean turning;

  /** It is crowded once the delay has been above the aim for this long, without a break. */
  public Pressure(Duration standing) {
    this.standingNanos = standing.toNanos();
  }

  public void observe(double delayOverAim, long nowNanos) {
    level = (int) Math.min(MOST, delayOverAim * FULL);
    boolean against = crowded ? level < FULL / 2 : level > FULL;
    if (against && !turning) {
      sinceNanos = nowNanos;
    }
    turning = against;
    if (turning && nowNanos - sinceNanos >= (crowded ? CALM_NANOS : standingNanos)) {
      crowded = !crowded;
      turning = false;
    }
  }

  /** 0 unless it is crowded, and at least 1 while it is. */
  public int percent() {
    return crowded ? Math.max(1, level) : 0;
  }
}

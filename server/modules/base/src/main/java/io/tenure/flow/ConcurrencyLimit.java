package io.tenure.flow;

import java.time.Duration;

/**
 * How many calls one lane keeps open to something that is overloaded. The limit shrinks while the
 * pressure is above its target and grows while it is below, as a TCP window does under delay-based
 * congestion control. So it needs no idea of the capacity, the distance or the number of other
 * lanes, and a refused call never leaves the edge.
 *
 * <p>It changes with time, not with each answer, so a delay that jumps about does not shake it. In
 * a second it at most halves, or grows fourfold. It belongs to one loop.
 */
public final class ConcurrencyLimit {
  private static final double SECOND_NANOS = 1e9;

  /** It is dropped once it has had no pressure and refused nothing for this long. */
  private static final long LINGER_NANOS = Duration.ofSeconds(1).toNanos();

  private final int leastSize;
  private final long createdNanos;
  private double size;
  private int open;
  private long adjustedNanos;
  private long refusedNanos;
  private long pressedNanos;

  /** With {@code leastSize} calls open, refusing more would be no cure. */
  public ConcurrencyLimit(int leastSize, long nowNanos) {
    this.leastSize = leastSize;
    this.size = leastSize;
    this.createdNanos = nowNanos;
    this.adjustedNanos = nowNanos;
    this.refusedNanos = nowNanos;
    this.pressedNanos = nowNanos;
  }

  public boolean hasRoom(long nowNanos) {
    boolean hasRoom = open < size;
    refusedNanos = hasRoom ? refusedNanos : nowNanos;
    return hasRoom;
  }

  public void acquire() {
    open++;
  }

  public void release() {
    open--;
  }

  /**
   * A call has been served. If it is older than this limit it was never counted, and half of its
   * place is added now. So the limit starts at half the number of calls that the lane had open.
   */
  public void served(long callStartedNanos) {
    size += callStartedNanos - createdNanos < 0 ? 0.5 : 0;
  }

  public void adjust(int pressure, long nowNanos) {
    double seconds = Math.min(1, (nowNanos - adjustedNanos) / SECOND_NANOS);
    double doublingsPerSecond = Math.max(-1, 2 - 2.0 * pressure / OverloadDetector.ON_TARGET);
    // A limit that is not being reached has no evidence that a larger one would do.
    if (doublingsPerSecond < 0 || nowNanos - refusedNanos < LINGER_NANOS) {
      size = Math.max(leastSize, size * Math.pow(2, doublingsPerSecond * seconds));
    }
    adjustedNanos = nowNanos;
    pressedNanos = pressure > 0 ? nowNanos : pressedNanos;
  }

  public boolean isNeeded(long nowNanos) {
    return nowNanos - refusedNanos < LINGER_NANOS || nowNanos - pressedNanos < LINGER_NANOS;
  }
}

package io.tenure.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.wire.Call;

/**
 * The moment after which a call's turn must not start. Any thread may ask whether it has passed.
 *
 * <p>Clocks differ between nodes, so a call carries the time that is left, and the receiver counts
 * that down. But that misses the time that the call spent on its way, which after a partition or a
 * pause can be all of it. So the deadline has also passed once a later call shows that the sender's
 * own clock is beyond it. And a receiver that has just been paused knows that a call may have
 * waited for it, so it deducts however much later than the sender's earlier calls this one has
 * come.
 *
 * <p>A call that the network alone has delayed shows in neither way, so it can be given a {@link
 * #notAfter cutoff} by the wall clock.
 */
public final class Deadline {
  public static final Deadline NEVER = new Deadline(null, 0, 0, 0);

  /** A sender waits half a second beyond a call's time, and wall clocks may differ by a second. */
  private static final long WALL_CLOCK_SLACK_MILLIS = 1500;

  /** The latest reading of one sender's clock. */
  public static final class SenderClock {
    private volatile long latestNanos;

    /** Our clock less the sender's, as of its first call or its last one before a pause. */
    private long usualOffsetNanos;

    private boolean hasCalled;

    /**
     * Takes note of a call that has just arrived, and returns its deadline.
     *
     * @param pausedNanos the longest that it can have waited for a paused receiver, mostly 0
     */
    public Deadline deadlineOf(Call call, long nowNanos, long pausedNanos) {
      if (call.getTimeLeftMillis() == 0) {
        return NEVER;
      }
      latestNanos = call.getSentNanos();
      long leftNanos = MILLISECONDS.toNanos(call.getTimeLeftMillis());
      long offsetNanos = nowNanos - call.getSentNanos();
      if (pausedNanos == 0 || !hasCalled) {
        usualOffsetNanos = offsetNanos;
        hasCalled = true;
      }
      long waitedNanos = Math.clamp(offsetNanos - usualOffsetNanos, 0, pausedNanos);
      long ownNanos = nowNanos + leftNanos - waitedNanos;
      return new Deadline(this, call.getSentNanos() + leftNanos, ownNanos, ownNanos);
    }
  }

  private final SenderClock sender;
  private final long senderNanos;
  private final long ownNanos;
  private final long cutoffNanos;

  private Deadline(SenderClock sender, long senderNanos, long ownNanos, long cutoffNanos) {
    this.sender = sender;
    this.senderNanos = senderNanos;
    this.ownNanos = ownNanos;
    this.cutoffNanos = cutoffNanos;
  }

  /**
   * Whether the moment at which the sender gives the call up is still ahead by the receiver's wall
   * clock, and no further than it can be. If it is further, the sender's estimate of that clock is
   * too high, and would hide a delay on the way.
   */
  public static boolean fitsWallClock(Call call, long wallMillis) {
    long givenUpMillis = call.getGivenUpWallMillis();
    long latestMillis = wallMillis + call.getTimeLeftMillis() + WALL_CLOCK_SLACK_MILLIS;
    boolean isTooFar = call.getTimeLeftMillis() != 0 && givenUpMillis > latestMillis;
    return givenUpMillis == 0 || (givenUpMillis >= wallMillis && !isTooFar);
  }

  /**
   * A deadline that passes within so many nanoseconds at the latest. That figure may come from a
   * wrong clock, so it does not shorten the {@link #leftNanos time} of a turn that has started.
   */
  public Deadline notAfter(long withinNanos, long nowNanos) {
    return withinNanos < cutoffNanos - nowNanos
        ? new Deadline(sender, senderNanos, ownNanos, nowNanos + withinNanos)
        : this;
  }

  public long leftNanos(long nowNanos) {
    return sender == null ? Long.MAX_VALUE : ownNanos - nowNanos;
  }

  public boolean hasPassed(long nowNanos) {
    return sender != null && (nowNanos - cutoffNanos > 0 || sender.latestNanos - senderNanos > 0);
  }
}

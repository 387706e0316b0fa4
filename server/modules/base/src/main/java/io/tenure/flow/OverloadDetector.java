package io.tenure.flow;

import java.time.Duration;

/**
 * Tells whether a queue is overloaded: whether it is long <em>and is not draining</em>.
 *
 * <p>A burst, a pause and a failover all leave a long queue, but one that shrinks from then on.
 * Refusing calls for it would only turn a delay into errors. So the detector looks at the queue in
 * slices of time, and adds up the evidence that calls arrive about as fast as they leave, or faster
 * (a cumulative sum, or CUSUM). No slice counts for more than a quarter of what is needed, so a
 * single outage or burst proves nothing, however large it is.
 *
 * <p>While the queue is overloaded, its <em>pressure</em> is its delay as a percentage of its
 * target. Edges size their {@link Window}s by that. It belongs to one loop.
 */
public final class OverloadDetector {
  /** The pressure at which the delay is just the target. */
  public static final int ON_TARGET = 100;

  /** A queue within both of these is never overloaded, since its clients would rather wait. */
  public static final int BURST_CALLS = 2500;

  public static final long BURST_NANOS = Duration.ofMillis(2500).toNanos();

  private static final long SLICE_NANOS = Duration.ofMillis(100).toNanos();

  private static final double ENOUGH_EVIDENCE = 4;

  /** A queue is draining if it shrinks by at least one call for every four that it serves. */
  public static final double LEAST_DRAIN = 0.25;

  /** Overload ends once the delay has been under half of the target for this long. */
  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long NEW_WORK_LIMIT_NANOS = Duration.ofMillis(600).toNanos();
  private static final long RECOVERY_LIMIT_NANOS = Duration.ofMillis(1500).toNanos();

  private final long targetNanos;
  private long sliceStartNanos;
  private int lengthAtSliceStart;
  private int servedInSlice;
  private boolean hasRefusedInSlice;
  private double evidence;
  private boolean isOverloaded;
  private long lastCrowdedNanos;

  public OverloadDetector(Duration target, int length, long nowNanos) {
    this.targetNanos = target.toNanos();
    this.lengthAtSliceStart = length;
    this.sliceStartNanos = nowNanos;
  }

  public void served() {
    servedInSlice++;
  }

  /** A slice ends early if the queue has grown by a whole burst. */
  public boolean hasSurgedTo(int length) {
    return length - lengthAtSliceStart >= BURST_CALLS;
  }

  /** Takes the number of calls in the queue, and how long one that joined it now would wait. */
  public void observe(int length, long delayNanos, long nowNanos) {
    observe(length, delayNanos, /* willSpeedUp= */ false, nowNanos);
  }

  /**
   * If the queue will soon be served much faster, only its length can make it more than a burst.
   */
  public void observe(int length, long delayNanos, boolean willSpeedUp, long nowNanos) {
    if (nowNanos - sliceStartNanos < SLICE_NANOS && !hasSurgedTo(length)) {
      return;
    }
    double growth = (double) (length - lengthAtSliceStart) / Math.max(1, servedInSlice);
    double news = delayNanos > targetNanos ? Math.clamp(growth + LEAST_DRAIN, -1, 1) : -1;
    evidence = Math.clamp(evidence + news, 0, ENOUGH_EVIDENCE);
    // A queue that is short only because calls are refused has not become calm.
    boolean isCrowded = delayNanos > targetNanos / 2 || hasRefusedInSlice;
    lastCrowdedNanos = isCrowded ? nowNanos : lastCrowdedNanos;
    boolean isBurst = length <= BURST_CALLS && (willSpeedUp || delayNanos <= BURST_NANOS);
    isOverloaded =
        isOverloaded
            ? nowNanos - lastCrowdedNanos < CALM_NANOS
            : evidence >= ENOUGH_EVIDENCE && !isBurst;
    sliceStartNanos = nowNanos;
    lengthAtSliceStart = length;
    servedInSlice = 0;
    hasRefusedInSlice = false;
  }

  /** There are signs that it is not draining, though perhaps too few to refuse calls for. */
  public boolean isStanding() {
    return evidence >= ENOUGH_EVIDENCE / 2;
  }

  /** For a queue that is too long for its deadlines, or that stands although its slices drain. */
  public void declareOverloaded(long nowNanos) {
    isOverloaded = true;
    lastCrowdedNanos = nowNanos;
  }

  public boolean isOverloaded() {
    return isOverloaded;
  }

  /** 0 unless it is overloaded, and at least 1 while it is. */
  public int pressure(long delayNanos) {
    return isOverloaded
        ? Math.clamp(delayNanos * ON_TARGET / targetNanos, 1, Integer.MAX_VALUE)
        : 0;
  }

  /**
   * Whether a call that would wait so long is to be refused at the queue itself. Edges hold back
   * well before that, so this is for calls that were already on their way.
   */
  public boolean refuses(boolean isRecovery, long delayNanos) {
    boolean refuses =
        isOverloaded && delayNanos > (isRecovery ? RECOVERY_LIMIT_NANOS : NEW_WORK_LIMIT_NANOS);
    hasRefusedInSlice |= refuses;
    return refuses;
  }
}

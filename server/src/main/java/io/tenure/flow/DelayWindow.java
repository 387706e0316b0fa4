package io.tenure.flow;

import java.time.Duration;

/**
 * A congestion window: how many bytes a sender may have unanswered, so that they fill the path
 * without building a long queue on it.
 *
 * <p>A fixed window is too small for a fast, long link, or else holds many seconds of traffic on a
 * slow one. This one is steered by how long answers take, in the manner of LEDBAT (RFC 6817). Well
 * below the target delay a full window doubles with each round trip. It grows more slowly as the
 * delay nears the target, and above the target it shrinks, by at most half in each round trip.
 *
 * <p>It reads no clock, and is for one thread at a time.
 */
public final class DelayWindow {
  /**
   * Every window also gains this much of its least size in each round trip. That counts for more in
   * a small window, so senders that share a queue drift towards equal shares.
   */
  private static final double FAIRNESS = 0.25;

  private final long leastBytes;
  private final long mostBytes;
  private final long targetNanos;
  private long limitBytes;
  private long unansweredBytes;

  /** The window starts at its least size. */
  public DelayWindow(long leastBytes, long mostBytes, Duration targetDelay) {
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    this.targetNanos = targetDelay.toNanos();
    this.limitBytes = leastBytes;
  }

  /** If so, one more message may go, whatever its size. */
  public boolean hasRoom() {
    return unansweredBytes < limitBytes;
  }

  public boolean isAtItsLeast() {
    return limitBytes == leastBytes;
  }

  public long unansweredBytes() {
    return unansweredBytes;
  }

  public void sent(long bytes) {
    unansweredBytes += bytes;
  }

  public void answered(long bytes, long delayNanos) {
    double offTarget = (double) (targetNanos - delayNanos) / targetNanos;
    double gain = Math.clamp(offTarget + FAIRNESS * leastBytes / limitBytes, -0.5, 1);
    // A window that is mostly unused has not shown that the path could carry more.
    if (gain < 0 || 2 * unansweredBytes >= limitBytes) {
      limitBytes = Math.clamp(limitBytes + (long) (gain * bytes), leastBytes, mostBytes);
    }
    unansweredBytes -= bytes;
  }

  /** These bytes will get no answer. The path may have changed, so the window starts afresh. */
  public void lost(long bytes) {
    unansweredBytes -= bytes;
    limitBytes = leastBytes;
  }
}

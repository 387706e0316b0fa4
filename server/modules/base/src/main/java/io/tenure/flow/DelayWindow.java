package io.tenure.flow;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * A congestion window: how many bytes a sender may have unanswered, so that they fill the path
 * without building a long queue on it.
 *
 * <p>A fixed window is too small for a fast, long link, or else holds many seconds of traffic on a
 * slow one. This one is steered by how long answers take, in the manner of LEDBAT (RFC 6817). Below
 * the target delay it grows to what the answers have shown the path to carry in that time. A sender
 * that suddenly has much to send, as in a failover, therefore needs few round trips to open it.
 * Above the target it shrinks, by at most half in each round trip.
 *
 * <p>It reads no clock, and is for one thread at a time.
 */
public final class DelayWindow {
  /**
   * Every window also gains this much of its least size in each round trip. That counts for more in
   * a small window, so senders that share a queue drift towards equal shares.
   */
  private static final double FAIRNESS = 0.25;

  /** A window at most quadruples in a round trip, since a delay near zero says little. */
  private static final double MOST_GROWTH = 4;

  private final long leastBytes;
  private final long mostBytes;
  private final long targetNanos;

  /** For each unanswered message, how many bytes were unanswered once it had been sent. */
  private final ArrayDeque<Long> unansweredAtSending = new ArrayDeque<>();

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

  public long unansweredBytes() {
    return unansweredBytes;
  }

  /** Opens it without evidence. If the path cannot carry that much, the delays soon close it. */
  public void openTo(long bytes) {
    limitBytes = Math.clamp(bytes, limitBytes, mostBytes);
  }

  public void sent(long bytes) {
    unansweredBytes += bytes;
    unansweredAtSending.add(unansweredBytes);
  }

  /** Answers are taken to come in the order of sending. One that does not misleads it a little. */
  public void answered(long bytes, long delayNanos) {
    long carriedBytes = unansweredAtSending.isEmpty() ? 0 : unansweredAtSending.remove();
    double offTarget = (double) (targetNanos - delayNanos) / targetNanos;
    double gain = Math.max(Math.min(offTarget, 0) + FAIRNESS * leastBytes / limitBytes, -0.5);
    // A window that is mostly unused has not shown that the path could carry more.
    if (gain < 0 || 2 * unansweredBytes >= limitBytes) {
      limitBytes += (long) (gain * bytes);
    }
    if (offTarget > 0) {
      // This much would meet the target even if all of the delay were queueing.
      double growth = Math.min((double) targetNanos / delayNanos, MOST_GROWTH);
      limitBytes = Math.max(limitBytes, (long) (growth * carriedBytes));
    }
    limitBytes = Math.clamp(limitBytes, leastBytes, mostBytes);
    unansweredBytes -= bytes;
  }

  /** These bytes will get no answer. The path may have changed, so the window starts afresh. */
  public void lost(long bytes) {
    unansweredAtSending.clear();
    unansweredBytes -= bytes;
    limitBytes = leastBytes;
  }
}

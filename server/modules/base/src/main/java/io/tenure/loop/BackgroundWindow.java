package io.tenure.loop;

import java.time.Duration;

/**
 * How many requests of background work, such as wake-ups and messages, may be open at a time.
 *
 * <p>A fixed window leaves cores idle when round trips are long, or else builds queues in which
 * clients' calls wait too. This one grows for as long as that does not slow its answers, as in TCP
 * Vegas. It compares the mean waits of whole <em>rounds</em>, each of one window of answers,
 * because single requests may go to regions at different distances. The fastest round stands for a
 * path without queues. That is learnt anew whenever the window is back at its least, since the work
 * may simply have become slower.
 *
 * <p>It reads no clock, and belongs to one loop.
 */
public final class BackgroundWindow {
  public static final int LEAST = 256;
  private static final int MOST = 16_384;

  /** The queueing that it aims for is this time, plus the share below of the fastest round. */
  private static final long TARGET_NANOS = Duration.ofMillis(5).toNanos();

  private static final double TARGET_SHARE = 0.2;

  private int size = LEAST;
  private long fastestNanos;
  private int answers;
  private long totalNanos;
  private boolean wasFilled;

  public int size() {
    return size;
  }

  /** Ask only when a request is waiting to go: a window that is never filled does not grow. */
  public boolean hasRoomBeside(int open) {
    wasFilled |= open >= size;
    return open < size;
  }

  /** A request has been answered, or given up, after this time. */
  public void ended(long waitedNanos) {
    totalNanos += waitedNanos;
    if (++answers < size) {
      return;
    }
    long meanNanos = totalNanos / answers;
    fastestNanos = size == LEAST ? meanNanos : Math.min(fastestNanos, meanNanos);
    double queueing = (meanNanos - fastestNanos) / (TARGET_NANOS + TARGET_SHARE * fastestNanos);
    double growth = Math.clamp(Math.pow(2, 1 - queueing), 0.7, wasFilled ? 2 : 0.7);
    size = Math.clamp(Math.round(size * growth), LEAST, MOST);
    answers = 0;
    totalNanos = 0;
    wasFilled = false;
  }
}

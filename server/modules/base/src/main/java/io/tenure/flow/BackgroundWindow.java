package io.tenure.flow;

import java.time.Duration;

/**
 * How many requests of background work, such as wake-ups and messages, may be open at a time.
 *
 * <p>This {@link Window} has no fixed delay to aim at, and grows for as long as that does not slow
 * its answers. It compares the mean waits of whole rounds, because single requests may go to
 * regions at different distances. The fastest round stands for a path without queues. That is
 * learnt anew whenever the window is back at its least, since the work may have become slower.
 *
 * <p>It reads no clock, and belongs to one loop.
 */
public final class BackgroundWindow {
  public static final int LEAST = 256;
  private static final int MOST = 16_384;

  /** The queueing that it aims for is this time, plus the share below of the fastest round. */
  private static final long TARGET_NANOS = Duration.ofMillis(5).toNanos();

  private static final double TARGET_SHARE = 0.2;

  private final Window window = new Window(LEAST, MOST);
  private long fastestNanos;
  private int answers;
  private long totalNanos;
  private boolean wasFilled;

  public int size() {
    return (int) window.size();
  }

  /** Ask only when a request is waiting to go: a window that is never filled does not grow. */
  public boolean hasRoomBeside(int open) {
    wasFilled |= open >= size();
    return open < size();
  }

  /** A request has been answered, or given up, after this time. */
  public void ended(long waitedNanos) {
    totalNanos += waitedNanos;
    if (++answers < size()) {
      return;
    }
    long meanNanos = totalNanos / answers;
    fastestNanos = size() == LEAST ? meanNanos : Math.min(fastestNanos, meanNanos);
    double queueing = (meanNanos - fastestNanos) / (TARGET_NANOS + TARGET_SHARE * fastestNanos);
    // Queueing rises steeply once the path is full. Undamped, the window would swing.
    window.steer(wasFilled ? (1 + 3 * queueing) / 4 : Double.POSITIVE_INFINITY, 0.5);
    answers = 0;
    totalNanos = 0;
    wasFilled = false;
  }
}

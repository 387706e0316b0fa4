package io.tenure.flow;

import java.util.ArrayDeque;

/**
 * A congestion window: how much work may be under way, so that it fills a path without building a
 * long queue on it. Every limit that adapts is one of these, whether it counts bytes or calls.
 *
 * <p>It is steered by the path's <em>load</em>, which is its delay as a multiple of the delay that
 * is aimed at. Each round divides the window by the load, as in FAST TCP, but at most halves or
 * quadruples it. So nobody needs to know the capacity, the distance or the number of other senders.
 *
 * <p>It reads no clock, and is for one thread at a time.
 */
public final class Window {
  /**
   * Answers also add this much of the least size in each round trip. That counts for more in a
   * small window, so senders that share a queue drift towards equal shares.
   */
  private static final double FAIRNESS = 0.25;

  private static final double LEAST_FACTOR = 0.5;

  /** A delay near zero says little. */
  private static final double MOST_FACTOR = 4;

  private final double least;
  private final double most;

  /** For each unanswered message, how much was unanswered once it had been sent. */
  private final ArrayDeque<Long> unansweredAtSending = new ArrayDeque<>(0);

  private double size;
  private long unanswered;

  /** The window starts at its least size. */
  public Window(long least, long most) {
    this.least = (double) least;
    this.most = (double) most;
    this.size = this.least;
  }

  public double size() {
    return size;
  }

  /** Opens it without evidence. If the path cannot carry that much, the delays soon close it. */
  public void openTo(double wanted) {
    size = Math.clamp(wanted, size, most);
  }

  /** For a user that learns the load apart from its answers, and says itself what a round is. */
  public void steer(double load, double rounds) {
    size = Math.clamp(size * StrictMath.pow(factor(load), rounds), least, most);
  }

  private static double factor(double load) {
    return load * MOST_FACTOR <= 1 ? MOST_FACTOR : Math.max(1 / load, LEAST_FACTOR);
  }

  /** If so, one more message may go, whatever its size. */
  public boolean hasRoom() {
    return unanswered < size;
  }

  public long unanswered() {
    return unanswered;
  }

  public void sent(long amount) {
    unanswered += amount;
    unansweredAtSending.add(unanswered);
  }

  /**
   * Takes the load that this answer's own delay shows, and a window of answers is a round. Answers
   * are taken to come in the order of sending. One that does not misleads it a little.
   */
  public void answered(long amount, double load) {
    long carried = unansweredAtSending.isEmpty() ? 0 : unansweredAtSending.remove();
    double factor = factor(load);
    double gain = Math.min(factor, 1) - 1 + (factor > LEAST_FACTOR ? FAIRNESS * least / size : 0);
    // A window that is mostly unused has not shown that the path could carry more.
    if (gain < 0 || 2 * unanswered >= size) {
      size = Math.clamp(size + gain * amount, least, most);
    }
    if (factor > 1) {
      openTo(factor * carried);
    }
    unanswered -= amount;
  }

  /** This much will get no answer. The path may have changed, so the window starts afresh. */
  public void lost(long amount) {
    unansweredAtSending.clear();
    unanswered -= amount;
    size = least;
  }
}

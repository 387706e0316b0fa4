package io.tenure.edge;

import java.time.Duration;

/**
 * One connection, as admission sees it. A client that is refused again and again gives way to those
 * that seldom are, and is heard less often. It belongs to its lane's loop.
 */
public final class Client {
  /** Each refusal scores 1, and is forgotten in this time. */
  private static final double FORGETTING_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double PUSHY_SCORE = 2.5;
  private static final double HIGHEST_SCORE = 4;

  private double score;
  private long scoredNanos;
  private boolean hasRested;
  private long restEndNanos;

  public void refused(long nowNanos) {
    score = Math.min(HIGHEST_SCORE, scoreAt(nowNanos) + 1);
    scoredNanos = nowNanos;
  }

  /** It has been refused several times lately, and keeps coming. */
  public boolean isPushy(long nowNanos) {
    return scoreAt(nowNanos) > PUSHY_SCORE;
  }

  public void restUntil(long endNanos) {
    hasRested = true;
    restEndNanos = endNanos;
  }

  public long restLeftNanos(long nowNanos) {
    return hasRested ? Math.max(0, restEndNanos - nowNanos) : 0;
  }

  private double scoreAt(long nowNanos) {
    return score == 0 ? 0 : Math.max(0, score - (nowNanos - scoredNanos) / FORGETTING_NANOS);
  }
}

package io.tenure.edge;

import java.time.Duration;

/** One connection, as a claimant to a fair share. It belongs to its lane's loop. */
public final class Client {
  private static final double HALF_LIFE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Each refusal scores 1. A client that is refused every few seconds stays below this. */
  private static final double PUSHY_SCORE = 2.5;

  private double score;
  private long scoredNanos;

  void refused(long nowNanos) {
    score = scoreAt(nowNanos) + 1;
    scoredNanos = nowNanos;
  }

  /** It has been refused several times lately, and keeps coming. */
  boolean isPushy(long nowNanos) {
    return scoreAt(nowNanos) > PUSHY_SCORE;
  }

  private double scoreAt(long nowNanos) {
    return score == 0 ? 0 : score * Math.pow(0.5, (nowNanos - scoredNanos) / HALF_LIFE_NANOS);
  }
}

package io.tenure.edge;

import java.time.Duration;

/** One connection, as a claimant to a fair share. It belongs to its lane's loop. */
public final class Client {
  private static final double HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

  /** One refusal scores 1, so this takes another within about the time that Retry-After asks. */
  private static final double PUSHY_SCORE = 1.2;

  private double score;
  private long scoredNanos;

  void refused(long nowNanos) {
    score = scoreAt(nowNanos) + 1;
    scoredNanos = nowNanos;
  }

  /** It has been refused more than once lately, and keeps coming. */
  boolean isPushy(long nowNanos) {
    return scoreAt(nowNanos) > PUSHY_SCORE;
  }

  private double scoreAt(long nowNanos) {
    return score == 0 ? 0 : score * Math.pow(0.5, (nowNanos - scoredNanos) / HALF_LIFE_NANOS);
  }
}

package io.tenure.raft;

import java.time.Duration;

/**
 * How long a leader has been behind and far slower than a peer, without a break. On crowded
 * machines any node is that for a moment, and a leader meets a new load before its followers do.
 * The slower it is, the shorter the spell that is believed. It reads no clock.
 */
final class SlowSpell {
  /** With such errands or slower ones a second is enough, and with half that it takes two. */
  private static final long VERY_SLOW_NANOS = Duration.ofMillis(200).toNanos();

  private static final long ENOUGH_NANOS = Duration.ofSeconds(1).toNanos();

  private long lookedNanos;
  private double weightedNanos;

  SlowSpell(long nowNanos) {
    lookedNanos = nowNanos;
  }

  void end(long nowNanos) {
    lookedNanos = nowNanos;
    weightedNanos = 0;
  }

  /** It has lasted since the last call. Returns whether that is long enough. */
  boolean extend(long errandNanos, long nowNanos) {
    double weight = Math.min(1, (double) errandNanos / VERY_SLOW_NANOS);
    weightedNanos += weight * (nowNanos - lookedNanos);
    lookedNanos = nowNanos;
    return weightedNanos >= ENOUGH_NANOS;
  }
}

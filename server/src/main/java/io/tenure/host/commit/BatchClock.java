package io.tenure.host.commit;

import io.tenure.loop.Beat;
import io.tenure.wire.BatchResult.Pace;
import java.time.Duration;

/**
 * When a tenancy's batches leave. They keep the beat of the shard leader's clock, so that those of
 * all its hosts arrive together and share a log entry. Only speed depends on this, never safety.
 */
final class BatchClock {
  /**
   * A batch costs as much as some twenty commits, so only this many go out in the time that one
   * takes. They are evenly spaced: a mere limit would let them bunch, and a commit wait a round
   * trip.
   */
  private static final int BATCHES_PER_ROUND_TRIP = 8;

  // About 1 ms and about 4.
  static final long SHORTEST_BEAT_NANOS = 1 << 20;
  static final long LONGEST_BEAT_NANOS = 1 << 22;

  /** About 0.25 ms. A lone commit never waits for it, but a burst still shares its batches. */
  static final long EAGER_BEAT_NANOS = 1 << 18;

  /** More than clocks drift apart between two answers. */
  private static final long DRIFT_NANOS = 2000;

  /** A reading that is so far behind is of another leader's clock, or will soon be bettered. */
  private static final long OTHER_CLOCK_NANOS = Duration.ofMillis(10).toNanos();

  private final BatchBackoff backoff;
  private Beat beat = Beat.atMost(SHORTEST_BEAT_NANOS);
  private Pace pace = Pace.USUAL;
  private long leaderAheadNanos;

  BatchClock(long nowNanos) {
    backoff = new BatchBackoff(nowNanos);
  }

  long untilNextBeatNanos(long nowNanos) {
    long leaderNanos = nowNanos + (io.tenure.loop.Trial.isOn(1) ? 0 : leaderAheadNanos);
    return beat.firstAfter(leaderNanos) - leaderNanos;
  }

  /** The answer that travelled fastest shows the leader's clock best. */
  void heardClock(long leaderNanos, long nowNanos) {
    long aheadNanos = leaderNanos - nowNanos;
    long lateNanos = leaderAheadNanos - aheadNanos;
    boolean wasSlow = lateNanos > DRIFT_NANOS && lateNanos < OTHER_CLOCK_NANOS;
    leaderAheadNanos = wasSlow ? leaderAheadNanos - DRIFT_NANOS : aheadNanos;
  }

  /** The leader cannot know whether this host has the CPU for many small batches. */
  void heardPace(Pace wanted, boolean hasSpareCpu) {
    pace = wanted == Pace.AT_ONCE && !hasSpareCpu ? Pace.USUAL : wanted;
  }

  /** {@code queuedNanos} is how much longer than usual the batch took. */
  void answered(long tookNanos, long queuedNanos, long nowNanos) {
    backoff.observe(queuedNanos, nowNanos);
    beat = Beat.atMost(periodNanos(tookNanos));
  }

  private long periodNanos(long tookNanos) {
    // Half as much again, since a beat rounds down.
    long partNanos = tookNanos / BATCHES_PER_ROUND_TRIP * 3 / 2;

    return switch (pace) {
      case AT_ONCE -> EAGER_BEAT_NANOS;
      // Its entries are well filled, so a slower beat would spare it little.
      case QUICK ->
          Math.clamp(
              partNanos, SHORTEST_BEAT_NANOS, LONGEST_BEAT_NANOS / (backoff.isNeeded() ? 1 : 2));
      case USUAL, UNRECOGNIZED ->
          backoff.isNeeded() && tookNanos >= 2 * BatchBackoff.BEAT_NANOS
              ? BatchBackoff.BEAT_NANOS
              : Math.clamp(partNanos, SHORTEST_BEAT_NANOS, LONGEST_BEAT_NANOS);
    };
  }
}

package io.tenure.host.commit;

import io.tenure.loop.Beat;
import io.tenure.loop.Cadence;
import io.tenure.loop.CommitCadence;
import io.tenure.loop.CpuLoad;
import java.time.Duration;

/**
 * When a tenancy's batches leave. They keep the beat that the shard's leader names, on its clock,
 * so that those of all its hosts arrive together and share a log entry. Without a beat, a batch
 * leaves at the end of each pass. Only speed depends on this, never safety.
 */
final class BatchClock {
  /** A batch is due just before the beat, so that the pass which begins on the beat sends it. */
  static final long LEAD_NANOS = 1 << 18;

  /** More than clocks drift apart between two answers. */
  private static final long DRIFT_NANOS = 2000;

  /** A reading that is so far behind is of another leader's clock, or will soon be bettered. */
  private static final long OTHER_CLOCK_NANOS = Duration.ofMillis(10).toNanos();

  /** A leader that names no beat cannot know whether this host has the CPU for small batches. */
  private final CommitCadence own;

  private Beat leadersBeat = Beat.NONE;
  private long leaderAheadNanos;

  BatchClock(long nowNanos) {
    own = new CommitCadence(nowNanos);
  }

  /** Notes a batch, and returns for how long the next one must wait. */
  long sealed(int operations, CpuLoad cpu, long nowNanos) {
    own.arrived(operations, /* senders= */ 1, nowNanos);
    Beat beat = leadersBeat.isNone() ? own.beat(cpu) : leadersBeat;
    long leaderNanos = nowNanos + leaderAheadNanos + LEAD_NANOS;
    return beat.isNone() ? 0 : beat.firstAfter(leaderNanos) - leaderNanos;
  }

  void heardBeat(long periodNanos) {
    leadersBeat = Beat.atMost(Math.min(periodNanos, Cadence.LONGEST_PERIOD_NANOS));
  }

  /** The answer that travelled fastest shows the leader's clock best. */
  void answered(long tookNanos, long leaderNanos, long nowNanos) {
    own.committed(tookNanos);
    long aheadNanos = leaderNanos - nowNanos;
    long lateNanos = leaderAheadNanos - aheadNanos;
    boolean wasSlow = lateNanos > DRIFT_NANOS && lateNanos < OTHER_CLOCK_NANOS;
    leaderAheadNanos = wasSlow ? leaderAheadNanos - DRIFT_NANOS : aheadNanos;
  }
}

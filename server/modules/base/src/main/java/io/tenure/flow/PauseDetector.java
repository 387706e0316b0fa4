package io.tenure.flow;

import java.time.Duration;

/** Notices that a loop has stood still, so that what it reads next may be old. */
public final class PauseDetector {
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** By then the loop has read what was waiting for it. */
  private static final long CATCH_UP_NANOS = Duration.ofSeconds(3).toNanos();

  private long ranNanos;
  private long pausedSinceNanos;
  private long caughtUpNanos;

  public PauseDetector(long nowNanos) {
    ranNanos = nowNanos;
    caughtUpNanos = nowNanos;
  }

  /**
   * Returns how long a message that is read now can have waited for a pause to end, or 0. The loop
   * must call this several times a second.
   */
  public long observe(long nowNanos) {
    if (nowNanos - ranNanos > SHORTEST_PAUSE_NANOS) {
      pausedSinceNanos = ranNanos - caughtUpNanos < 0 ? pausedSinceNanos : ranNanos;
      caughtUpNanos = nowNanos + CATCH_UP_NANOS;
    }
    ranNanos = nowNanos;
    return nowNanos - caughtUpNanos < 0 ? nowNanos - pausedSinceNanos : 0;
  }
}

package io.tenure.edge.admission;

import io.tenure.wire.Priority;
import java.time.Duration;

/**
 * How long a call may wait for a place before it is refused.
 *
 * <p>Waiting is worthwhile only if the shortage will pass. Recovery is a finite amount of work, so
 * the more of the places it has lately taken, the longer calls may wait for them. A flood of
 * ordinary calls earns no such time.
 */
final class Patience {
  static final long LEAST_NANOS = Duration.ofMillis(400).toNanos();
  private static final long MOST_NANOS = Duration.ofSeconds(4).toNanos();

  /** The share of recovery at which patience is longest. */
  private static final double FULL_SHARE = 0.25;

  private static final double HALF_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private double recoveryCalls;
  private double allCalls;

  void admitted(Priority priority) {
    recoveryCalls += priority == Priority.RECOVERY ? 1 : 0;
    allCalls++;
  }

  void timePassed(Duration time) {
    double kept = Math.pow(0.5, time.toNanos() / HALF_LIFE_NANOS);
    recoveryCalls *= kept;
    allCalls *= kept;
  }

  /**
   * A shared queue may be as many times longer as calls may wait. To keep it short would only move
   * the wait to the edge, and leave too few calls in flight to share packets and log entries.
   */
  int discount(int pressure) {
    return (int) Math.ceilDiv(pressure * LEAST_NANOS, nanos());
  }

  long nanos() {
    double share = recoveryCalls / Math.max(1, allCalls);
    return Math.clamp((long) (MOST_NANOS * share / FULL_SHARE), LEAST_NANOS, MOST_NANOS);
  }
}

package io.tenure.host;

import io.tenure.flow.OverloadDetector;
import io.tenure.host.object.Request;
import java.time.Duration;

/**
 * Counts the calls that a host's loop has lately served, so that no limit shrinks for load that it
 * does not govern. Edges limit only their clients' new work. Recovery and the calls of objects are
 * the rest.
 */
final class LoadShares {
  /** The counts are for about this much time, so they are also rates a second. */
  private static final double MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private double limited;
  private double rest;
  private long agedNanos;

  LoadShares(long nowNanos) {
    agedNanos = nowNanos;
  }

  static boolean isLimited(Request request) {
    return !request.isRecovery() && !request.call.hasOrigin();
  }

  void served(Request request) {
    limited += isLimited(request) ? 1 : 0;
    rest += isLimited(request) ? 0 : 1;
  }

  void age(long nowNanos) {
    double kept = Math.exp((agedNanos - nowNanos) / MEMORY_NANOS);
    agedNanos = nowNanos;
    limited *= kept;
    rest *= kept;
  }

  /**
   * The most pressure that is owed to new work. It is on target when new work is as much as the
   * rest, or as {@code assuredPerSecond} if that is more. So no limit shrinks below either.
   */
  int mostPressure(int assuredPerSecond) {
    double share = limited / Math.max(assuredPerSecond, rest);
    return Math.clamp((long) (share * OverloadDetector.ON_TARGET), 1, Integer.MAX_VALUE);
  }
}

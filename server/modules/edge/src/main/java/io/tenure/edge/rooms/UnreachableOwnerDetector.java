package io.tenure.edge.rooms;

import io.tenure.edge.routing.Hint;
import java.time.Duration;

/**
 * Tells a room whose owner lives out of this edge's reach from one that waits for a failover.
 * Silence looks the same in both. Only the shard's word counts: that the lease is still held, under
 * one and the same tenancy, long after that of a dead host would have ended.
 */
final class UnreachableOwnerDetector {
  private static final long LIMIT_NANOS = Duration.ofSeconds(15).toNanos();

  /** A shard that is down ends no tenancy, so a long wait for its next word proves no more. */
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private long tenancy;
  private long confirmedNanos;
  private long provenNanos;

  /** Takes the shard's word for a holder that is cut off, and returns whether that settles it. */
  boolean isProvenBy(Hint holder, long nowNanos) {
    provenNanos =
        holder.tenancy() == tenancy
            ? provenNanos + Math.min(nowNanos - confirmedNanos, LONGEST_GAP_NANOS)
            : 0;
    tenancy = holder.tenancy();
    confirmedNanos = nowNanos;
    return provenNanos >= LIMIT_NANOS;
  }

  void ownerReached() {
    tenancy = 0;
  }
}

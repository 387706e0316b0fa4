package io.tenure.host.shard;

import io.tenure.wire.Timeouts;
import java.time.Duration;

/**
 * Notices that a shard's answers keep coming too late to be of use.
 *
 * <p>A shard counts a tenancy from the arrival of each renewal, and the host from its sending. So a
 * host whose round trips take about as long as its tenancy keeps it alive at the shard, and yet can
 * never run a turn. Only the host can see that.
 */
final class LateRenewals {
  /** A host whose answers have only just become timely is likely to be late again. */
  private static final long DOUBT_NANOS = Duration.ofSeconds(10).toNanos();

  private boolean isLate;
  private long firstLateNanos;
  private boolean isPersistent;
  private long doubtedUntilNanos;

  LateRenewals(long nowNanos) {
    doubtedUntilNanos = nowNanos;
  }

  /**
   * A late answer under an earlier tenancy may be hours old. A recent one still counts, since
   * lateness may be just what ended that tenancy.
   */
  void tenancyOpened(long nowNanos) {
    isLate = isPersistent || (isLate && nowNanos - firstLateNanos < DOUBT_NANOS);
  }

  /** Takes each answer, with the time for which it leaves the tenancy valid. */
  void answered(long sentNanos, long validForNanos, long nowNanos, Timeouts timeouts) {
    boolean wasLate = isLate;
    isLate = validForNanos < timeouts.tenancyNanos() / 20;
    if (isLate && !wasLate) {
      firstLateNanos = nowNanos;
    }
    // Batches that were sent during an election or a pause are late too, but later ones are not.
    isPersistent = isLate && sentNanos - firstLateNanos > timeouts.electionNanos();
    if (isPersistent) {
      doubtedUntilNanos = nowNanos + DOUBT_NANOS;
    }
  }

  /** A round trip longer than the tenancy yields no late answer: the first batch finds it ended. */
  void firstBatchCameTooLate(long nowNanos) {
    if (!isLate) {
      firstLateNanos = nowNanos;
    }
    isLate = true;
    isPersistent = true;
  }

  /** The shard was slow, so no other host would have done better. */
  void excuse(long nowNanos) {
    isLate = false;
    isPersistent = false;
    doubtedUntilNanos = nowNanos;
  }

  /** As of the latest answer. */
  boolean arePersistent() {
    return isPersistent;
  }

  boolean wereRecent(long nowNanos) {
    return isPersistent || nowNanos - doubtedUntilNanos < 0;
  }
}

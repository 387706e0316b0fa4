package io.tenure.host.shard;

import io.tenure.wire.ClockRates;
import io.tenure.wire.Timeouts;
import java.time.Duration;

/**
 * Says when one tenancy's length no longer fits the time that its shard takes to commit.
 *
 * <p>A length is fixed in the log when the tenancy opens, and a leader whose commits are slow
 * {@linkplain Timeouts#stretchedFor grants a longer one}. So a host changes the length by giving
 * the tenancy up and opening another. That unloads its objects, so it is not done lightly.
 */
final class TenancyFit {
  private static final long CALM_NANOS = Duration.ofSeconds(15).toNanos();

  private final Timeouts granted;
  private final Timeouts asked;
  private long commitNanos;
  private long neededAtNanos;
  private boolean isTooLong;

  TenancyFit(Timeouts asked, Timeouts granted, long nowNanos) {
    this.asked = asked;
    this.granted = granted;
    this.neededAtNanos = nowNanos;
  }

  Timeouts granted() {
    return granted;
  }

  /** Takes the commit time that the leader reports with each answer. */
  void heard(long commitNanos, long nowNanos) {
    this.commitNanos = commitNanos;
    // The margin keeps a commit time near a step from changing the length back and forth.
    if (asked.stretchedFor(commitNanos * 3 / 2).tenancyNanos() >= granted.tenancyNanos()) {
      neededAtNanos = nowNanos;
    }
    isTooLong = nowNanos - neededAtNanos > CALM_NANOS;
  }

  /**
   * Whether it is of no use, and a new one would be longer.
   *
   * @param areAnswersLate see {@link LateRenewals}
   */
  boolean isTooShort(boolean areAnswersLate) {
    return asked.stretchedFor(commitNanos).tenancyNanos() > granted.tenancyNanos()
        && (areAnswersLate || commitNanos > ClockRates.leastOwnNanos(granted.tenancyNanos()));
  }

  /**
   * Whether the leader's own queue and commit leave next to nothing of any host's tenancy, and a
   * new one would be no longer. To give objects up would then only add to that queue.
   */
  boolean isUsedUpAtLeader(long queuedNanos) {
    return queuedNanos + commitNanos > granted.tenancyNanos() * 2 / 3 && !isTooShort(true);
  }

  /** Whether the shard has lengthened this tenancy, or would lengthen a new one. */
  boolean areCommitsSlow() {
    return Math.max(granted.tenancyNanos(), asked.stretchedFor(commitNanos).tenancyNanos())
        > asked.tenancyNanos();
  }

  /** Whether it would delay a failover for no reason. */
  boolean isTooLong() {
    return isTooLong;
  }
}

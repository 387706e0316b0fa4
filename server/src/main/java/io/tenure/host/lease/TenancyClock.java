package io.tenure.host.lease;

import io.tenure.wire.OpenTenancy;
import java.time.Duration;

/**
 * How long a host may rely on its tenancy.
 *
 * <p>The host counts from when it first sent the last batch that was applied, and replicas count
 * from when they had it, which is later. So as long as no clock runs a ninth faster than another,
 * the host stops before any replica would end the tenancy.
 */
final class TenancyClock {
  private final long reliedOnNanos;

  private volatile long validUntilNanos;

  /** Starts out run down: a tenancy is of no use until a batch has renewed it. */
  TenancyClock(OpenTenancy terms, long nowNanos) {
    reliedOnNanos = Duration.ofMillis(terms.getLengthMillis()).toNanos() * 9 / 10;
    validUntilNanos = nowNanos;
  }

  void renewed(long firstSentNanos) {
    validUntilNanos = firstSentNanos + reliedOnNanos;
  }

  void runDown(long nowNanos) {
    validUntilNanos = nowNanos;
  }

  boolean isValid(long nowNanos) {
    return nowNanos - validUntilNanos < 0;
  }

  long lapsedNanos(long nowNanos) {
    return nowNanos - validUntilNanos;
  }
}

package io.tenure.net;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * What this process tells each peer's {@link IncarnationGuard} of its right to the node's id. Only
 * the links' thread may use it.
 */
final class OwnClaim {
  /** A process that was given a running node's id by mistake is dismissed well within this time. */
  private static final long PROBATION_NANOS = Duration.ofSeconds(10).toNanos();

  final long startedMillis = System.currentTimeMillis();

  private OptionalLong firstHeardNanos = OptionalLong.empty();
  private boolean hasReplacedAnother;

  /** A peer has let this process in. */
  void heardAt(long nowNanos) {
    if (firstHeardNanos.isEmpty()) {
      firstHeardNanos = OptionalLong.of(nowNanos);
    }
  }

  /** A peer has dismissed another process in favour of this one. */
  void replacedAnother() {
    hasReplacedAnother = true;
  }

  boolean isEstablished(long nowNanos) {
    return hasReplacedAnother
        || firstHeardNanos.stream().anyMatch(since -> nowNanos - since >= PROBATION_NANOS);
  }
}

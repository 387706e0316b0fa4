package io.tenure.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the lead from returning to a replica that has handed over because it was slow, until its
 * {@link Errands} have long been far quicker than they were. A follower has less to do, and may
 * look well within a quota that is too small for a leader. So each relapse doubles the time.
 *
 * <p>Only speed depends on this: the replica still votes and stands. It reads no clock.
 */
final class Probation {
  private static final long FIRST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMinutes(10).toNanos();

  /** 0 unless it is on probation. */
  private long slowErrandNanos;

  private long lengthNanos;
  private long endsNanos;

  void begin(long errandNanos, long nowNanos) {
    if (!isOn()) {
      boolean isRelapse = lengthNanos > 0 && nowNanos - endsNanos < LONGEST_NANOS;
      lengthNanos = isRelapse ? Math.min(2 * lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
    }
    slowErrandNanos = errandNanos;
    endsNanos = nowNanos + lengthNanos;
  }

  boolean isOn() {
    return slowErrandNanos > 0;
  }

  /** What its errands took when it handed over, or 0 if it is not on probation. */
  long slowErrandNanos() {
    return slowErrandNanos;
  }

  /** To be called a few times a second. It asks for errands only while it is on. */
  void tick(LongSupplier errandNanos, long nowNanos) {
    if (!isOn()) {
      return;
    }
    long nanos = errandNanos.getAsLong();
    if (Errands.isSlowAtAll(nanos) && !Errands.isFarSlower(slowErrandNanos, nanos)) {
      endsNanos = nowNanos + lengthNanos;
    } else if (nanos > 0 && nowNanos - endsNanos >= 0) {
      slowErrandNanos = 0;
    }
  }
}

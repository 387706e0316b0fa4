package io.tenure.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the lead of any group from going to a node that has handed one over because it was slow,
 * until its {@link Errands} have long been far quicker than they were. A follower has less to do, and may
 * look well within a quota that is too small for a leader. So each relapse doubles the time.
 *
 * <p>Only speed depends on this: its replicas still vote and stand. It reads no clock, and any thread may use it.
 */
public final class Probation {
  private static final long FIRST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMinutes(10).toNanos();

  /** 0 unless it is on probation. */
  private long slowErrandNanos;

  private long lengthNanos;
  private long endsNanos;

  synchronized void begin(long errandNanos, long nowNanos) {
    if (!isOn()) {
      boolean isRelapse = lengthNanos > 0 && nowNanos - endsNanos < LONGEST_NANOS;
      lengthNanos = isRelapse ? Math.min(2 * lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
    }
    slowErrandNanos = errandNanos;
    endsNanos = nowNanos + lengthNanos;
  }

  synchronized boolean isOn() {
    return slowErrandNanos > 0;
  }

  /** What its errands took when it handed over, or 0 if it is not on probation. */
  synchronized long slowErrandNanos() {
    return slowErrandNanos;
  }

  /** Each replica calls this a few times a second. It asks for errands only while it is on. */
  synchronized void tick(LongSupplier errandNanos, long nowNanos) {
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

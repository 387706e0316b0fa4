package io.tenure.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the lead of any group from going to a node that has handed one over because it was slow,
 * until its {@link Errands} have long been about as quick as its successor's were. A follower has
 * less to do, and may look well within a quota that is too small for a leader. So each relapse
 * doubles the time.
 *
 * <p>Only speed depends on this: its replicas still vote and stand. It reads no clock, and any
 * thread may use it.
 */
public final class Probation {
  private static final long FIRST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMinutes(10).toNanos();

  // A slow moment sets it back by four such. So it ends only if the node is mostly quick.
  private static final long MOMENT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SETBACK_NANOS = 4 * MOMENT_NANOS;

  /** 0 unless it is on probation. */
  private long slowErrandNanos;

  private long successorsErrandNanos;
  private long lengthNanos;
  private long endsNanos;
  private long setBackNanos;

  synchronized void begin(long errandNanos, long successorsErrandNanos, long nowNanos) {
    if (!isOn()) {
      boolean isRelapse = lengthNanos > 0 && nowNanos - endsNanos < LONGEST_NANOS;
      lengthNanos = isRelapse ? Math.min(2 * lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
    }
    this.slowErrandNanos = errandNanos;
    this.successorsErrandNanos = successorsErrandNanos;
    endsNanos = nowNanos + lengthNanos;
    setBackNanos = nowNanos;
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
    if (nanos > 0 && !Errands.isFarSlower(nanos, successorsErrandNanos)) {
      slowErrandNanos = nowNanos - endsNanos >= 0 ? 0 : slowErrandNanos;
    } else if (nowNanos - setBackNanos >= MOMENT_NANOS) {
      long leftNanos = Math.max(0, endsNanos - nowNanos) + SETBACK_NANOS;
      endsNanos = nowNanos + Math.min(leftNanos, lengthNanos);
      setBackNanos = nowNanos;
    }
  }
}

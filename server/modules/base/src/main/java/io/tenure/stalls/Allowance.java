package io.tenure.stalls;

import java.time.Duration;

/**
 * The CPU that the recorder may use. A node that is short of cores stalls all the time, and
 * watching each stall closely would take a tenth of what it has. See journal/cold-hosts.md.
 */
final class Allowance {
  /** Enough to watch a stall of ten seconds closely. */
  private static final long MOST_SAVED_NANOS = Duration.ofMillis(500).toNanos();

  /** It earns a fiftieth of a core. */
  private static final int PARTS = 50;

  private long savedNanos = MOST_SAVED_NANOS;
  private long atNanos;
  private long usedNanos;

  Allowance(long nowNanos) {
    atNanos = nowNanos;
  }

  /** Takes all the CPU that the recorder's thread has used so far. */
  boolean isOverdrawnBy(long cpuNanos, long nowNanos) {
    savedNanos = Math.min(MOST_SAVED_NANOS, savedNanos + (nowNanos - atNanos) / PARTS);
    savedNanos -= cpuNanos - usedNanos;
    atNanos = nowNanos;
    usedNanos = cpuNanos;
    return savedNanos < 0;
  }
}

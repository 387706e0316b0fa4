package io.tenure.stalls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * What was measured during the part of a stall that was watched, and what follows from it.
 *
 * @param usually where the thread was most often found
 */
record Evidence(
    long watchedNanos,
    ThreadUsage thread,
    JvmPauses pauses,
    Whereabouts usually,
    boolean wasHeapFull) {
  /** A fault takes 1 µs on bare metal, and up to about this much on a virtual machine. */
  private static final long SLOW_FAULT_NANOS = 25_000;

  /** Whatever took at least half of the time, or else what the thread was usually found doing. */
  Cause cause() {
    long halfMillis = NANOSECONDS.toMillis(watchedNanos) / 2;
    if (pauses.collectorMillis() > halfMillis) {
      return Cause.COLLECTOR;
    }
    if (pauses.safepointMillis() > halfMillis) {
      return Cause.SAFEPOINT;
    }
    if (thread.runQueueNanos() > watchedNanos / 2) {
      return Cause.SCHEDULER;
    }
    if (thread.cpuNanos() > watchedNanos / 2) {
      boolean faultsSuffice = thread.minorFaults() * SLOW_FAULT_NANOS > thread.cpuNanos();
      return faultsSuffice ? Cause.PAGE_FAULTS : Cause.COMPUTING;
    }
    return switch (usually.state()) {
      case RUNNING -> Cause.SCHEDULER;
      case UNINTERRUPTIBLE ->
          usually.waitsForMemory() || thread.majorFaults() > 0 ? Cause.PAGE_FAULTS : Cause.DISK;
      case SLEEPING -> wasHeapFull ? Cause.COLLECTOR : Cause.BLOCKED;
      case UNKNOWN -> Cause.UNKNOWN;
    };
  }

  String describe() {
    return """
          thread, in the last %d ms: mostly %s; %d ms on a core, %d ms waiting for one, %d minor and %d major \
        page faults, %d ms at safepoints, %d ms in the collector's pauses
        """
        .formatted(
            NANOSECONDS.toMillis(watchedNanos),
            usually.describe(),
            NANOSECONDS.toMillis(thread.cpuNanos()),
            NANOSECONDS.toMillis(thread.runQueueNanos()),
            thread.minorFaults(),
            thread.majorFaults(),
            pauses.safepointMillis(),
            pauses.collectorMillis());
  }
}

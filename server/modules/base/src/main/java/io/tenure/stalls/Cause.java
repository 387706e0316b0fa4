package io.tenure.stalls;

import java.util.Locale;

/** Why a loop stood still, as far as the counters tell. */
enum Cause {
  /** The collector paused all threads, or this one had to wait for it to free memory. */
  COLLECTOR,
  /** The JVM stopped all threads for another reason, or took long to stop them. */
  SAFEPOINT,
  /** The thread touched memory that the kernel first had to find, or to read from the disk. */
  PAGE_FAULTS,
  DISK,
  /** The thread was ready to run, and the kernel or the hypervisor gave it no core. */
  SCHEDULER,
  /** The thread ran all along: one task was long, or there were too many. */
  COMPUTING,
  /** The thread slept, as for a lock or for another thread's result. */
  BLOCKED,
  /** Nothing in the process ran, and no thread waited for a core: it or its machine was paused. */
  SUSPENDED,
  /** The system is not Linux and does not tell, or the thread has ended. */
  UNKNOWN;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.tenure.schedules.fault;

/** The kinds of thing that a schedule does to a cluster. */
enum Fault {
  CRASH,
  CRASH_SEVERAL,
  STOP,
  EMPTY_DISK,
  OLD_DISK,
  PAUSE,
  STUTTER,
  SLOW_DISK,
  ISOLATE,
  SPLIT,
  PARTIAL_CUT,
  ONE_WAY_CUT,
  SLOW_LINKS,
  RESET_CONNECTIONS,
  BURST,
  DRAIN,
  REMOVE,
  JOIN;

  /** Whether it takes one node away from its groups. */
  boolean disablesANode() {
    return switch (this) {
      case CRASH, STOP, EMPTY_DISK, OLD_DISK, PAUSE, ISOLATE -> true;
      default -> false;
    };
  }
}

package io.tenure.schedules.fault;

import java.util.Locale;

/** The kinds of thing that a schedule does to a cluster. */
public enum Fault {
  CRASH,
  CRASH_SEVERAL,
  LONG_OUTAGE,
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
  FULL_LINKS,
  RESET_CONNECTIONS,
  BURST,
  DRAIN,
  REMOVE,
  JOIN;

  /** Whether it only makes work harder, and so may be the climate of a whole round. */
  boolean isHandicap() {
    return this == SLOW_LINKS || this == FULL_LINKS || this == BURST || this == STUTTER;
  }

  /** Whether its victim may miss entries that the rest of its group commits. */
  boolean mayLeaveBehind() {
    return switch (this) {
      case CRASH, PAUSE, ISOLATE, PARTIAL_CUT, ONE_WAY_CUT -> true;
      default -> false;
    };
  }

  /** Whether it takes one node away from its groups. */
  boolean disablesANode() {
    return switch (this) {
      case CRASH, STOP, EMPTY_DISK, OLD_DISK, PAUSE, ISOLATE -> true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

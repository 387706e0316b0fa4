package io.tenure.schedules.trace;

import java.util.Locale;

/** The ways in which a schedule can fail. {@code docs/testing.md} defines each. */
public enum Violation {
  LOST_WRITE,
  STALE_READ,
  DIFFERENT_ENTRIES,
  WRONG_STATE,
  WRONG_ANSWER,
  ONE_REGION,
  TWO_LEADERS,
  NODE_EXITED,
  NO_PROGRESS,
  NO_CATCH_UP,
  LEADER_DEPOSED,
  NO_CONVERGENCE,
  LEAKED_FILES,
  HARNESS_FAILED;

  /** After one of these the replicas' histories cannot be compared, and the schedule ends. */
  public boolean breaksSafety() {
    return switch (this) {
      case LOST_WRITE, STALE_READ, DIFFERENT_ENTRIES, WRONG_STATE, WRONG_ANSWER, TWO_LEADERS ->
          true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

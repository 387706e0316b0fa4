package io.tenure.host.object;

import java.time.Duration;

/**
 * Sorts objects roughly by what their last turn cost and by how long ago it was. When a method is
 * flooded, each sort gets a share of the time.
 */
public final class Habits {
  /** Of an object that has had no turn on this host. */
  public static final int UNKNOWN = 0;

  private static final long LEAST_COST_NANOS = Duration.ofMillis(1).toNanos() / 2;
  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int GRADES = 5;

  private Habits() {}

  static byte costGradeOf(long turnNanos) {
    return (byte) gradeOf(turnNanos, LEAST_COST_NANOS);
  }

  static int of(byte costGrade, long pauseNanos) {
    return 1 + GRADES * costGrade + gradeOf(pauseNanos, LEAST_PAUSE_NANOS);
  }

  /** Each grade reaches four times as far as the one below. */
  private static int gradeOf(long nanos, long leastNanos) {
    int grade = 0;
    while (grade < GRADES - 1 && nanos >= leastNanos << (2 * grade)) {
      grade++;
    }
    return grade;
  }
}

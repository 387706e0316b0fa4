package io.tenure.wire;

/**
 * How far the monotonic clocks of two machines may differ in speed.
 *
 * <p>A time daemon corrects a clock by running it faster or slower, and that changes the monotonic
 * clock too. By default chrony slews by up to a twelfth, and Linux lets it go up to a tenth. Two
 * machines may slew in opposite directions, and one then counts 9 seconds while the other counts
 * 11. Counting on four fifths covers that, with room for the errors of their crystals.
 */
public final class ClockRates {
  private ClockRates() {}

  /** The least time that passes on this machine while another one counts so much. */
  public static long leastOwnNanos(long othersNanos) {
    return othersNanos / 5 * 4;
  }
}

package io.tenure.bench.workload;

import java.time.Duration;

/**
 * Ranks, each asked for in proportion to {@code (rank + offset) ^ -exponent}.
 *
 * <p>A rank is given the area under that curve from half a rank before it to half a rank after,
 * which has an inverse in closed form, so a draw needs no table of millions of weights.
 */
public final class Popularity {
  // Steps of this share of a circle never come back near to where an earlier one landed.
  private static final double SHIFT_SHARE = (3 - Math.sqrt(5)) / 2;

  private final int ranks;
  private final double driftPerMinute;
  private final long shiftEveryNanos;
  private final double power;
  private final double origin;
  private final double areaBefore;
  private final double area;

  Popularity(
      int ranks, double exponent, double offset, double driftPerMinute, Duration shiftEvery) {
    this.ranks = ranks;
    this.driftPerMinute = driftPerMinute;
    this.shiftEveryNanos = shiftEvery.isZero() ? Long.MAX_VALUE : shiftEvery.toNanos();
    this.power = exponent == 1 ? 1e-6 : 1 - exponent;
    this.origin = Math.max(1, offset) - 0.5;
    this.areaBefore = Math.pow(origin, power);
    this.area = Math.pow(origin + ranks, power) - areaBefore;
  }

  /** The share of requests that go to ranks before this one. */
  double shareBefore(int rank) {
    return (Math.pow(origin + rank, power) - areaBefore) / area;
  }

  /** The rank at which {@link #shareBefore} passes {@code share}. */
  int rankAt(double share) {
    double rank = Math.pow(areaBefore + share * area, 1 / power) - origin;
    return Math.clamp((long) rank, 0, ranks - 1);
  }

  /** The object that holds a rank, as objects circle through the band from start to end. */
  int objectAt(int rank, int bandStart, int bandEnd, long elapsedNanos) {
    int size = bandEnd - bandStart;
    long shifts = elapsedNanos / shiftEveryNanos;
    long steps = (long) ((elapsedNanos / 60e9 * driftPerMinute + shifts * SHIFT_SHARE) * size);
    return bandStart + (int) ((rank - bandStart + steps) % size);
  }
}

package io.tenure.bench.flood;

/**
 * The search for a capacity: up after a step that shed nothing, and down after one that did. It
 * never settles for good, since a cluster whose code is still being compiled gets faster.
 */
final class Ramp {
  static final int STEP_SECONDS = 3;

  private static final double WIDEST_STRIDE = 2;
  private static final double NARROWEST_STRIDE = 1.05;

  private double rate;
  private double stride = WIDEST_STRIDE;
  private int cleanSteps;
  private boolean hasShed;
  private double capacity;

  Ramp(double firstRate) {
    rate = firstRate;
  }

  /** What to offer next. */
  double rate() {
    return rate;
  }

  void shedNothing(double acknowledgedRate) {
    capacity = Math.max(capacity, acknowledgedRate);
    if (++cleanSteps > 1) {
      stride = Math.min(WIDEST_STRIDE, stride * stride);
    }
    rate *= stride;
  }

  void shed() {
    hasShed = true;
    cleanSteps = 0;
    stride = Math.max(NARROWEST_STRIDE, Math.sqrt(stride));
    rate /= stride;
  }

  /** Nothing was shed at the last step, so there may be more to find. */
  boolean isClimbing() {
    return cleanSteps > 0;
  }

  /** The most that was acknowledged a second with nothing shed. */
  double capacity() {
    if (capacity == 0 || !hasShed) {
      throw new IllegalStateException("the ramp was too short to find the capacity");
    }
    return capacity;
  }
}

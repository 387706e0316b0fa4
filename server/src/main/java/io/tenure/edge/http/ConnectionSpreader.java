package io.tenure.edge.http;

/**
 * Decides over how many loops the HTTP connections are spread. A loop that serves a request now and
 * then wakes for each, with cold caches, so a moderate load is much cheaper on few. It widens at
 * once and narrows slowly, since only the first mistake makes anybody wait.
 */
final class ConnectionSpreader {
  private static final double WIDEN_ABOVE = 0.55;
  private static final double WIDEN_TO = 0.35;
  private static final double NARROW_TO = 0.45;
  static final int CALM_SAMPLES = 20;

  private final int loops;
  private volatile int width;
  private int calmSamples;

  ConnectionSpreader(int loops) {
    this.loops = loops;
    this.width = loops;
  }

  /**
   * Where a connection belongs. Any thread may ask.
   *
   * @param home the loop that accepted it
   * @param lot any number that is not negative, and always the same for one connection
   */
  int loopFor(int home, int lot) {
    int inUse = width;
    return home < inUse ? home : lot % inUse;
  }

  /** Takes the cores that all loops together have used since the last sample. */
  void observe(double cores) {
    int inUse = width;
    calmSamples = cores < NARROW_TO * (inUse - 1) ? calmSamples + 1 : 0;
    if (cores > WIDEN_ABOVE * inUse) {
      width = (int) Math.min(loops, Math.ceil(cores / WIDEN_TO));
    } else if (calmSamples == CALM_SAMPLES) {
      calmSamples = 0;
      width = inUse - 1;
    }
  }
}

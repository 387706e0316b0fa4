package io.tenure.loop;

/**
 * Decides over how many threads some work is spread: an edge's connections, or a host's loops. A
 * thread that serves a request now and then wakes for each, with cold caches, so a moderate load is
 * much cheaper on few. It widens at once and narrows slowly, since only the first mistake makes
 * anybody wait.
 */
public final class LoadSpreader {
  private static final double WIDEN_ABOVE = 0.55;
  private static final double WIDEN_TO = 0.35;
  private static final double NARROW_TO = 0.45;
  static final int CALM_SAMPLES = 20;

  private final int loops;
  private volatile int width;
  private int calmSamples;

  public LoadSpreader(int loops) {
    this.loops = loops;
    this.width = loops;
  }

  /**
   * Which thread a piece of work belongs on. Any thread may ask.
   *
   * @param home the thread that it has when all are in use
   * @param lot any number that is not negative, and always the same for one piece of work
   */
  public int loopFor(int home, int lot) {
    int inUse = width;
    return home < inUse ? home : lot % inUse;
  }

  /** Takes the cores that all threads together have used since the last sample. */
  public void observe(double cores) {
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

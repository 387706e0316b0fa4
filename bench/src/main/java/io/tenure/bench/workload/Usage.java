package io.tenure.bench.workload;

/** How many ordinals, dormant objects and new names earlier runs may have used up. */
public record Usage(int ordinals, int dormant, int fresh) {
  public static final Usage NONE = new Usage(0, 0, 0);

  // For the writes of set-up, and for those that look into a fault.
  private static final int UNSCHEDULED_WRITES = 100_000;

  public static Usage ofSetUp() {
    return new Usage(UNSCHEDULED_WRITES, 0, 0);
  }

  /** With as much again as a run at this rate can use. */
  public Usage plusRun(Workload workload, double rate) {
    double requests = rate * workload.times().total().toMillis() / 1e3;
    Usage more =
        new Usage(
            Math.addExact(ordinals, atMost(requests) + UNSCHEDULED_WRITES),
            dormant + atMost(requests * workload.shares().dormant()),
            fresh + atMost(requests * workload.shares().fresh()));
    if (more.dormant > workload.census().dormant()) {
      throw new IllegalArgumentException("earlier runs have left too few dormant objects");
    }
    return more;
  }

  /** A Poisson count is as good as never six deviations above its mean. */
  private static int atMost(double expected) {
    return expected == 0 ? 0 : (int) (expected + 6 * Math.sqrt(expected)) + 10;
  }
}

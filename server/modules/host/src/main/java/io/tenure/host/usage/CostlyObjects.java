package io.tenure.host.usage;

import io.tenure.wire.ObjectUse;
import io.tenure.wire.ObjectUses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates whose code takes the most time, as a sampling profiler does. Whenever the loop's turns
 * have run for another millisecond in all, the object whose turn completed it is charged for it. So
 * most turns cost one addition here.
 */
public final class CostlyObjects {
  private static final long SAMPLE_NANOS = 1_000_000;

  /** An object with fewer samples may just have been unlucky. */
  private static final int LEAST_SAMPLES = 3;

  private Map<String, Long> samples = new HashMap<>();
  private long unchargedNanos;
  private long windowStartNanos;
  private volatile List<ObjectUse> costliest = List.of();

  public CostlyObjects(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  public void ran(String object, long nanos) {
    unchargedNanos += nanos;
    if (unchargedNanos >= SAMPLE_NANOS) {
      samples.merge(object, unchargedNanos / SAMPLE_NANOS, Long::sum);
      unchargedNanos %= SAMPLE_NANOS;
    }
  }

  /** Ends the window, if it is time to. */
  public void tick(long nowNanos) {
    long passedNanos = nowNanos - windowStartNanos;
    if (passedNanos < HotObjects.WINDOW.toNanos()) {
      return;
    }
    double microsPerSecond = 1e6 * SAMPLE_NANOS / (double) passedNanos;
    costliest =
        ObjectUses.highest(
            samples.entrySet().stream()
                .filter(it -> it.getValue() >= LEAST_SAMPLES)
                .map(
                    it -> ObjectUses.of(it.getKey(), Math.round(it.getValue() * microsPerSecond))));
    samples = new HashMap<>();
    windowStartNanos = nowNanos;
  }

  /** Those of the last whole window, in microseconds each second. Any thread may ask. */
  public List<ObjectUse> costliest() {
    return costliest;
  }
}

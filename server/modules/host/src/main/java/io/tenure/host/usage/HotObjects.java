package io.tenure.host.usage;

import io.tenure.wire.CallRate;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates which objects get the most calls, by sampling.
 *
 * <p>A window starts by counting every call. Whenever it has taken another {@value
 * #SAMPLES_PER_LEVEL} samples it halves the share of calls that it samples, and doubles the weight
 * of each. So a light load is counted exactly, and under a heavy one nearly every call costs only a
 * multiplication. Work and memory grow with the logarithm of the load.
 */
public final class HotObjects {
  /** How many objects a host reports. */
  public static final int REPORTED = 10;

  static final Duration WINDOW = Duration.ofSeconds(2);
  private static final int SAMPLES_PER_LEVEL = 1024;

  /** Multiples of the golden ratio spread evenly, so no rhythm in the calls can hide an object. */
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Map<String, Long> estimates = new HashMap<>();
  private long calls;
  private int samples;
  private long windowStartNanos;
  private volatile List<CallRate> hottest = List.of();

  public HotObjects(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Returns whether the call was sampled. */
  public boolean count(String object) {
    int level = samples / SAMPLES_PER_LEVEL;
    boolean isSampled = Long.numberOfLeadingZeros(++calls * GOLDEN_RATIO) >= level;
    if (isSampled) {
      samples++;
      estimates.merge(object, 1L << level, Long::sum);
    }
    return isSampled;
  }

  /** Ends the window, if it is time to. */
  public void tick(long nowNanos) {
    long passedNanos = nowNanos - windowStartNanos;
    if (passedNanos < WINDOW.toNanos()) {
      return;
    }
    // An object with only a sample or two may just have been lucky.
    int level = samples / SAMPLES_PER_LEVEL;
    long least = level == 0 ? 1 : 3L << level;
    hottest =
        estimates.entrySet().stream()
            .filter(entry -> entry.getValue() >= least)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(REPORTED)
            .map(
                entry ->
                    CallRate.newBuilder()
                        .setName(entry.getKey())
                        .setPerSecond(entry.getValue() * 1e9f / (float) passedNanos)
                        .build())
            .toList();
    estimates = new HashMap<>();
    samples = 0;
    windowStartNanos = nowNanos;
  }

  /** Those of the last whole window, the hottest first. Any thread may ask. */
  public List<CallRate> hottest() {
    return hottest;
  }
}

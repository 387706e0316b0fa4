package io.tenure.schedules.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** How much every leader proposes: a trickle, and for a time a burst in one group or another. */
public final class Workload {
  /** Writes overwrite rows in turn. Half of the rows are kept for writes that are to last. */
  static final int ROWS = 512;

  private static final Duration TRICKLE_INTERVAL = Duration.ofMillis(250);
  private static final int TRICKLE_BYTES = 100;

  /**
   * A stream of operations of one size.
   *
   * @param isLasting whether its rows are safe from other streams, so that the table stays large
   */
  public record Rate(Duration interval, int bytes, boolean isLasting) {
    public Rate(Duration interval, int bytes) {
      this(interval, bytes, false);
    }
  }

  final RandomGenerator random;
  private final Map<GroupHistory, Rate> bursts = new HashMap<>();

  public Workload(RandomGenerator random) {
    this.random = random;
  }

  /** Returns what ends the burst. */
  public Runnable burst(GroupHistory group, Rate rate) {
    bursts.put(group, rate);
    return () -> bursts.remove(group, rate);
  }

  static int rowOf(Operation write) {
    return write.id % (ROWS / 2) + (write.isLasting ? ROWS / 2 : 0);
  }

  long burstBytesPerSecond() {
    return bursts.values().stream()
        .mapToLong(rate -> rate.bytes * 1_000_000_000L / rate.interval.toNanos())
        .sum();
  }

  Rate rateOf(GroupHistory group) {
    return bursts.getOrDefault(group, new Rate(TRICKLE_INTERVAL, TRICKLE_BYTES));
  }
}

package io.tenure.cluster;

import java.time.Duration;

/** How often the map may change. Every node pays for a version, so a large cluster has fewer. */
public final class Cadence {
  private static final long NANOS_PER_NODE = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private Cadence() {}

  public static long nanos(Layout layout) {
    return Math.min(layout.map().getNodesCount() * NANOS_PER_NODE, LONGEST_NANOS);
  }
}

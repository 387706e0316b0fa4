package io.tenure.coordinator;

import io.tenure.cluster.Layout;
import java.util.List;

/**
 * Where the directory should be led from. A new name waits for the way to its partition's leader
 * and for that leader's commit, and names from every region hash to every partition. So one leader
 * in a remote region would set the tail for all of them.
 */
record Centre(Layout layout, List<String> all) {
  /** Distances are measured, so regions that differ by less than this count as equally good. */
  private static final int TOLERANCE_MILLIS = 10;

  /** Those from which the worst-off region waits least. */
  List<String> regions() {
    int leastMillis = all.stream().mapToInt(this::longestWaitMillis).min().orElseThrow();
    return all.stream()
        .filter(region -> longestWaitMillis(region) <= leastMillis + TOLERANCE_MILLIS)
        .toList();
  }

  private int longestWaitMillis(String leader) {
    var others =
        all.stream()
            .filter(region -> !region.equals(leader))
            .mapToInt(region -> layout.roundTripMillis(leader, region))
            .summaryStatistics();
    return others.getMax() + others.getMin();
  }
}

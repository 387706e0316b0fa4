package io.tenure.coordinator.placement;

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

  /**
   * Those from which the worst-off region waits least. Of four or more regions that is at least
   * two, so that no region has all the work, and no loss takes every leader.
   */
  List<String> regions() {
    int[] waitsMillis = all.stream().mapToInt(this::longestWaitMillis).sorted().toArray();
    int limitMillis =
        Math.max(waitsMillis[0] + TOLERANCE_MILLIS, waitsMillis[all.size() > 3 ? 1 : 0]);
    return all.stream().filter(region -> longestWaitMillis(region) <= limitMillis).toList();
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

package io.tenure.coordinator.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives an ancestor to a cluster that an early release has restored without noting any. Its hosts
 * cannot tell their own deployment from one that was signed for another cluster. So the map takes,
 * once, the cluster that most of them are running the code of, and they then refuse all others.
 */
public final class Ancestry {
  private Ancestry() {}

  public static void note(ClusterMap.Builder map, Census census) {
    if (map.getFormat() < Formats.SIXTH
        || !Generations.lacksAncestors(map)
        || Generations.awaitsRestore(map)) {
      return;
    }
    census.reports().stream()
        .filter(report -> report.getNode().getRolesList().contains(Role.HOST))
        .map(Report::getCodeSignedFor)
        .filter(cluster -> !cluster.isEmpty())
        .collect(groupingBy(cluster -> cluster, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(most -> map.getRestoreBuilder().addAncestors(most.getKey()));
  }
}

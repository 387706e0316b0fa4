package io.tenure.coordinator.membership;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import io.tenure.wire.Silence;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps in the map for how long each node with replicas has been silent, so that a change of the
 * leading coordinator does not put its repair off. It goes by no wall clock.
 */
public final class Silences {
  /** Each step is a new version of the map, and a new leader loses at most one. */
  static final long STEP_SECONDS = 15;

  private Silences() {}

  public static void note(ClusterMap.Builder map, Census census, Duration repairAfter) {
    if (map.getFormat() < Formats.SIXTH) {
      return;
    }
    Map<String, Long> mapped = new TreeMap<>();
    map.getSilencesList().forEach(it -> mapped.put(it.getNode(), it.getSeconds()));
    Map<String, Long> present = new TreeMap<>();
    for (NodeInfo node : map.getNodesList()) {
      if (mayHoldReplicas(node) && !census.isAlive(node.getId())) {
        long noted = mapped.getOrDefault(node.getId(), 0L);
        census.inherit(node.getId(), Duration.ofSeconds(noted));
        present.put(node.getId(), Math.max(noted, census.wholeSilence(node.getId()).toSeconds()));
      }
    }
    boolean isStepDue =
        present.entrySet().stream()
            .anyMatch(
                it -> {
                  long noted = mapped.getOrDefault(it.getKey(), 0L);
                  return noted < repairAfter.toSeconds() && it.getValue() >= noted + STEP_SECONDS;
                });
    mapped.keySet().retainAll(present.keySet());
    map.clearSilences();
    (isStepDue ? present : mapped)
        .forEach(
            (node, seconds) -> {
              if (seconds >= STEP_SECONDS) {
                map.addSilences(Silence.newBuilder().setNode(node).setSeconds(seconds));
              }
            });
  }

  private static boolean mayHoldReplicas(NodeInfo node) {
    return node.getRolesList().contains(Role.STORE)
        || node.getRolesList().contains(Role.COORDINATOR);
  }
}

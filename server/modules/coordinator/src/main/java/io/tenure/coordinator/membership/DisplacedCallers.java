package io.tenure.coordinator.membership;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Says in the map when some region's edges are all silent. That region's users then call through
 * other regions, and no home must follow them there. The mark stays for a while afterwards, since
 * clients do not return at once.
 *
 * <p>A site does not count. Among hundreds one is always silent, and its users mostly turn to
 * another beside the same region.
 */
public final class DisplacedCallers {
  /** With an election, this is still shorter than the calls that it takes to move a home. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private static final long AFTERMATH_NANOS = Duration.ofMinutes(5).toNanos();

  /** After a longer gap between plans, another coordinator may have seen an outage meanwhile. */
  private static final long GAP_NANOS = Duration.ofSeconds(5).toNanos();

  private OptionalLong lastLookNanos = OptionalLong.empty();
  private long calmSinceNanos;

  public void note(ClusterMap.Builder map, Layout layout, Census census) {
    long nowNanos = census.nowNanos();
    boolean isOutage = layout.regions().stream().anyMatch(it -> areEdgesSilent(it, layout, census));
    if (isOutage || lastLookNanos.isEmpty() || nowNanos - lastLookNanos.getAsLong() > GAP_NANOS) {
      calmSinceNanos = nowNanos;
    }
    lastLookNanos = OptionalLong.of(nowNanos);
    map.setAreCallersDisplaced(
        isOutage || (map.getAreCallersDisplaced() && nowNanos - calmSinceNanos < AFTERMATH_NANOS));
  }

  private static boolean areEdgesSilent(String region, Layout layout, Census census) {
    List<String> edges =
        layout.nodesIn(region).stream()
            .filter(node -> node.getRolesList().contains(Role.EDGE))
            .map(NodeInfo::getId)
            .filter(layout::isServing)
            .toList();
    return !edges.isEmpty()
        && edges.stream().allMatch(it -> census.unheardNanos(it) > SILENCE.toNanos());
  }
}

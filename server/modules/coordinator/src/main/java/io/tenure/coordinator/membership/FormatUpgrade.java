package io.tenure.coordinator.membership;

import io.tenure.cluster.Absentees;
import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.util.function.Predicate;

/**
 * Raises the cluster's format once its nodes support a higher one. See {@link Formats}, and {@link
 * Absentees} for the nodes that must.
 *
 * <p>It takes two steps, because a map does not reach all nodes at once. First the map
 * <em>requires</em> the format, which makes each node mark its data folder and cut off older
 * builds. That is the upgrade's commit point. Once the nodes have reported that map, the next one
 * lets them <em>use</em> the format. So no build that would misread data in the new format gets
 * any, or runs a group beside it, even if that build was started at the worst moment. The models
 * are formats.pml and upgrade.pml in testing/models.
 */
public final class FormatUpgrade {
  private final int newestFormat;
  private int requiredFormat;

  /** The first version of the map in which this coordinator saw that requirement. */
  private long requiredSinceVersion;

  /** It goes no further than the format that this coordinator's own build supports. */
  public FormatUpgrade(int newestFormat) {
    this.newestFormat = newestFormat;
  }

  /** Takes the next step, if it is due. The map still has the version from which it was planned. */
  public void advance(ClusterMap.Builder map, Census census) {
    int required = Formats.of(map.getRequiredFormat());
    if (required != requiredFormat) {
      requiredFormat = required;
      requiredSinceVersion = map.getVersion();
    }
    if (required > Formats.of(map.getFormat()) && required >= Formats.OLDEST_SERVED) {
      if (haveReported(map, census, required, requiredSinceVersion)) {
        use(required, map);
      }
      return;
    }
    int next = Math.max(required + 1, Formats.OLDEST_SERVED);
    if (next <= newestFormat && haveReported(map, census, next, 0)) {
      map.setRequiredFormat(next);
    }
  }

  private static boolean haveReported(
      ClusterMap.Builder map, Census census, int format, long version) {
    Predicate<Report> suffices =
        it -> it.getNode().getNewestFormat() >= format && it.getMapVersion() >= version;
    Predicate<NodeInfo> isReady =
        node -> census.freshReportOf(node.getId()).filter(suffices).isPresent();
    return Absentees.in(new Layout(map.build()), isReady).isEmpty();
  }

  private static void use(int format, ClusterMap.Builder map) {
    if (!Formats.isServed(map)) {
      map.setUpgradedFrom(Formats.of(map.getFormat()));
    }
    map.setFormat(format);
  }
}

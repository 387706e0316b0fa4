package io.tenure.coordinator.membership;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Raises the cluster's format once every node supports a higher one. See {@link Formats}.
 *
 * <p>It takes two steps, because a map does not reach all nodes at once. First the map
 * <em>requires</em> the format, which makes each node mark its data folder and cut off older
 * builds. Once every node has reported that map, the next one lets them <em>use</em> the format. So
 * no node that gets data in the new format still has a link to a build that would misread it, even
 * if such a build was started at the worst moment.
 */
public final class FormatUpgrade {
  private int requiredFormat;

  /** The first version of the map in which this coordinator saw that requirement. */
  private long requiredSinceVersion;

  /** Takes the next step, if it is due. The map still has the version from which it was planned. */
  public void advance(ClusterMap.Builder map, Census census) {
    int required = Formats.of(map.getRequiredFormat());
    if (required != requiredFormat) {
      requiredFormat = required;
      requiredSinceVersion = map.getVersion();
    }
    List<Report> reports = new ArrayList<>();
    for (NodeInfo node : map.getNodesList()) {
      if (node.getState() != NodeInfo.State.REMOVED) {
        Optional<Report> report = census.freshReportOf(node.getId());
        if (report.isEmpty()) {
          return;
        }
        reports.add(report.get());
      }
    }
    int supported =
        reports.stream()
            .mapToInt(report -> Formats.of(report.getNode().getNewestFormat()))
            .reduce(Formats.NEWEST, Math::min);
    if (supported > required) {
      map.setRequiredFormat(supported);
    } else if (supported == required
        && required > Formats.of(map.getFormat())
        && reports.stream().allMatch(report -> report.getMapVersion() >= requiredSinceVersion)) {
      map.setFormat(required);
    }
  }
}

package io.tenure.coordinator.membership;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.OperatorKey;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Optional;

/**
 * Keeps in the map the public keys of the living coordinators' admin tokens. A coordinator that is
 * down has no say, so it cannot keep a token valid that the others have withdrawn.
 */
public final class OperatorKeys {
  private OperatorKeys() {}

  public static void note(ClusterMap.Builder map, Census census) {
    List<Report> reports =
        map.getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.COORDINATOR))
            .map(NodeInfo::getId)
            .map(census::freshReportOf)
            .flatMap(Optional::stream)
            .toList();
    if (map.getRequiredFormat() >= Formats.SIXTH && !reports.isEmpty()) {
      List<OperatorKey> keys =
          reports.stream().flatMap(it -> it.getOperatorKeysList().stream()).distinct().toList();
      map.clearOperatorKeys().addAllOperatorKeys(keys);
    }
  }
}

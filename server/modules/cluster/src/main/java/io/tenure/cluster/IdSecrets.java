package io.tenure.cluster;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;

/**
 * Who gets the map's secret behind objects' random ids. Hosts draw the ids, and stores and
 * coordinators keep the map and pass it on. Edges face the public, and do without it.
 */
final class IdSecrets {
  private IdSecrets() {}

  static boolean isNeededBy(NodeInfo node) {
    return node.getRolesList().stream().anyMatch(role -> role != Role.EDGE);
  }

  /** How this node asks for what has come after the given version of the map. */
  static MapWanted requestOf(NodeInfo node, long version) {
    return MapWanted.newBuilder().setVersion(version).setNeedsIdSecret(isNeededBy(node)).build();
  }

  static ClusterMap hiddenIn(ClusterMap map) {
    return map.toBuilder().clearIdSecret().setHidesIdSecret(true).build();
  }
}

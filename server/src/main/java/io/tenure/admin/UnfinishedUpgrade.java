package io.tenure.admin;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.Optional;

/** Says which nodes keep a cluster from the newest format that some of its nodes support. */
final class UnfinishedUpgrade {
  private UnfinishedUpgrade() {}

  static Optional<String> in(ClusterMap map) {
    List<NodeInfo> nodes =
        map.getNodesList().stream()
            .filter(node -> node.getState() != NodeInfo.State.REMOVED)
            .toList();
    int format = Formats.of(map.getFormat());
    int newest = nodes.stream().mapToInt(NodeInfo::getNewestFormat).reduce(format, Math::max);
    if (newest == format) {
      return Optional.empty();
    }
    List<String> older =
        nodes.stream().filter(it -> it.getNewestFormat() < newest).map(NodeInfo::getId).toList();
    String advice =
        older.isEmpty()
            ? "every node has reported. Start or remove any that is silent"
            : "you have upgraded or removed " + Words.some(older);
    return Optional.of(
        "An upgrade is unfinished. The cluster stays at format %d, without the features of format %d, until %s."
            .formatted(format, newest, advice));
  }
}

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
    String warning =
        "An upgrade is unfinished. The cluster stays at format %d, without the features of format %d, until %s."
            .formatted(format, newest, conditionFor(newest, nodes));
    if (format == Formats.FIRST) {
      warning +=
          " On upgraded hosts, calls of other objects' writing methods wait until %s."
              .formatted(conditionFor(Formats.SECOND, nodes));
    }
    return Optional.of(warning);
  }

  private static String conditionFor(int format, List<NodeInfo> nodes) {
    List<String> older =
        nodes.stream().filter(it -> it.getNewestFormat() < format).map(NodeInfo::getId).toList();
    return older.isEmpty()
        ? "every node has reported. Start or remove any that is silent"
        : "you have upgraded or removed " + Words.some(older);
  }
}

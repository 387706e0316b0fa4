package io.tenure.admin;

import io.tenure.cluster.Absentees;
import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import java.util.List;
import java.util.Optional;

/** Says which nodes keep a cluster from the newest format that some of its nodes support. */
public final class UnfinishedUpgrade {
  private UnfinishedUpgrade() {}

  public static Optional<String> in(ClusterMap map) {
    if (!Formats.isServed(map)) {
      return Optional.of(whyNothingIsServed(map));
    }
    int newest =
        map.getNodesList().stream()
            .filter(node -> node.getState() != NodeInfo.State.REMOVED)
            .mapToInt(NodeInfo::getNewestFormat)
            .reduce(map.getFormat(), Math::max);
    if (newest == map.getFormat()) {
      return Optional.empty();
    }
    List<String> older = lacking(newest, map);
    return Optional.of(
        "An upgrade is unfinished. The cluster stays at format %d, without the features of format %d, until %s."
            .formatted(
                map.getFormat(),
                newest,
                older.isEmpty()
                    ? "every node has reported. Start or remove any that is silent"
                    : "you have upgraded or removed " + Words.some(older)));
  }

  private static String whyNothingIsServed(ClusterMap map) {
    List<String> older = lacking(Formats.OLDEST_SERVED, map);
    return "An upgrade is unfinished, and this release serves nothing until it ends. Stop every"
        + " node that runs an earlier release, and start all nodes on this one. "
        + (older.isEmpty()
            ? ""
            : "The coordinators have yet to see %s on it. ".formatted(Words.some(older)))
        + (map.getRequiredFormat() < Formats.OLDEST_SERVED
            ? "To go back instead, start this node on its earlier release. "
            : "It is too late to go back. ")
        + "Do not run ./tenure vouch for a node that you can start, since that can lose writes.";
  }

  private static List<String> lacking(int format, ClusterMap map) {
    return Absentees.in(new Layout(map), node -> node.getNewestFormat() >= format);
  }
}

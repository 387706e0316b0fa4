package io.tenure.wire;

import java.util.List;
import java.util.stream.Stream;

/** What stores' {@link ScrubReport}s mean for a purge. */
public final class Scrubs {
  private Scrubs() {}

  /**
   * The stores that a purge waits for. Those within a jurisdiction count too, since their replicas
   * of other shards could give old files to a store outside.
   */
  public static Stream<NodeInfo> stores(ClusterMapOrBuilder map) {
    return map.getNodesList().stream()
        .filter(node -> node.getRolesList().contains(Role.STORE))
        .filter(node -> node.getState() != NodeInfo.State.REMOVED);
  }

  /** No replica reads such folders, so they may stay within the regions. */
  public static boolean hasSetAsideOutside(List<String> regions, NodeInfo store, ScrubReport said) {
    return said.getSetAsideCount() > 0 && !regions.contains(store.getRegion());
  }
}

package io.tenure.wire;

import java.util.stream.Stream;

/** What stores' {@link ScrubReport}s mean for a purge. */
public final class Scrubs {
  private Scrubs() {}

  /** The ids of the stores that have to be clean before the jurisdiction holds. */
  public static Stream<String> storesOutside(
      ClusterMapOrBuilder map, JurisdictionOrBuilder jurisdiction) {
    return map.getNodesList().stream()
        .filter(node -> node.getRolesList().contains(Role.STORE))
        .filter(node -> node.getState() != NodeInfo.State.REMOVED)
        .filter(node -> !jurisdiction.getRegionsList().contains(node.getRegion()))
        .map(NodeInfo::getId);
  }

  /** Whether the store can have nothing that this round of purges has removed. */
  public static boolean isClean(ScrubReport store, long round) {
    return store.getRound() >= round && store.getSetAsideCount() == 0;
  }
}

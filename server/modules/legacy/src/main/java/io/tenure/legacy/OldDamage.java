package io.tenure.legacy;

import io.tenure.wire.ClusterMap;

/** What a cluster's shards have to search their objects for, by the releases that it has run. */
public enum OldDamage {
  NONE,

  /**
   * Up to 0.2.0, a forwarding record did not name its move. A transfer that merges two records may
   * then keep the wrong one, which leads in a circle.
   */
  UNNUMBERED_FORWARDS,

  /**
   * The same, and in 0.3.0 an aborted transfer could leave a second copy of an object, which may
   * have moved to any shard since. A cluster of 02eea3b8 does not show whether it has run 0.3.0.
   */
  SECOND_COPIES;

  public static OldDamage in(ClusterMap map) {
    if (map.getUpgradedFrom() == 0) {
      return NONE;
    }
    return map.getUpgradedFrom() < EarlierFormats.THIRD ? UNNUMBERED_FORWARDS : SECOND_COPIES;
  }
}

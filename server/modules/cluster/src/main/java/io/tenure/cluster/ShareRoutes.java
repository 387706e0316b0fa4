package io.tenure.cluster;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.ShareTables;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where shares have gone, by one version of the map. This only saves hops. The map may be behind,
 * but every shard that it names either has the share or forwards it: see {@link ShareTables}.
 */
final class ShareRoutes {
  /** Only the shards that have given something away. */
  private final Map<Integer, int[]> forwards = new HashMap<>();

  ShareRoutes(ClusterMap map) {
    Stream.concat(map.getGroupsList().stream(), map.getRetiredShardsList().stream())
        .filter(shard -> shard.getShareTable().getGoneCount() > 0)
        .forEach(shard -> forwards.put(shard.getId(), ShareTables.forwards(shard.getShareTable())));
  }

  /** Shards report separately, so for a moment two may name each other. Either will then do. */
  int follow(int start, int share) {
    int shard = start;
    for (int hops = 0; hops < forwards.size(); hops++) {
      int[] next = forwards.get(shard);
      if (next == null || next[share] == 0) {
        break;
      }
      shard = next[share];
    }
    return shard;
  }
}

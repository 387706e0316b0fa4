package io.tenure.edge;

import io.tenure.cluster.Layout;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.SharesOfShard;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The shares of each home that no shard's answer to a listing has covered yet. Shards answer one
 * after another, so a share can slip from one that has not answered to one that has.
 */
final class ShareCoverage {
  private final Map<Integer, BitSet> missingByHome = new HashMap<>();

  ShareCoverage(Layout layout) {
    layout.homes().forEach(home -> missingByHome.put(home.getId(), ShareTables.all()));
  }

  void add(int shard, ShareTable table) {
    for (SharesOfShard covered : ShareTables.lineageOf(shard, table, ShareTables.all())) {
      missingByHome.computeIfPresent(
          covered.getShard(),
          (_, missing) -> {
            missing.andNot(ShareTables.bits(covered.getShares()));
            return missing.isEmpty() ? null : missing;
          });
    }
  }

  boolean isComplete() {
    return missingByHome.isEmpty();
  }
}

package io.tenure.admin;

import io.tenure.cluster.Layout;
import io.tenure.cluster.Pool;
import io.tenure.wire.Group;
import io.tenure.wire.Overview;
import io.tenure.wire.ShardLoad;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.TransferOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What one shard has of its region's names, and what it is giving away.
 *
 * @param percent of its region's shares of the names
 * @param bytes of its objects before compression, or null if they have not been measured
 * @param retiring whether it is giving all its shares away, because its region has become smaller
 * @param transfer the one that it is making, or null
 */
public record ShareStatus(
    double percent, Long bytes, int callsPerSecond, boolean retiring, Transfer transfer) {
  /** So many shares are on their way to this shard. */
  public record Transfer(int to, int shares) {}

  /** By shard. */
  static Map<Integer, ShareStatus> allOf(Overview overview) {
    var layout = new Layout(overview.getMap());
    Map<Integer, Integer> sharesByShard = new HashMap<>();
    Map<Pool, Integer> sharesByRegion = new HashMap<>();
    for (Group home : layout.homes()) {
      sharesByRegion.merge(Pool.of(home), Shares.COUNT, Integer::sum);
      BitSet gone = ShareTables.all();
      gone.andNot(ShareTables.kept(home.getShareTable()));
      sharesByShard.merge(home.getId(), Shares.COUNT - gone.cardinality(), Integer::sum);
      gone.stream()
          .map(share -> layout.shardOfShare(home.getId(), share))
          .forEach(shard -> sharesByShard.merge(shard, 1, Integer::sum));
    }
    Map<Integer, ShardLoad> loads = new HashMap<>();
    overview.getLoadsList().forEach(load -> loads.put(load.getShard(), load));
    Map<Integer, ShareStatus> all = new HashMap<>();
    for (Group shard : layout.groups(Group.Kind.SHARD)) {
      ShardLoad load = loads.getOrDefault(shard.getId(), ShardLoad.getDefaultInstance());
      double fraction =
          (double) sharesByShard.getOrDefault(shard.getId(), 0)
              / sharesByRegion.getOrDefault(Pool.of(shard), 1);
      TransferOrder order = shard.getTransfer();
      int leaving = ShareTables.bits(order.getShares()).cardinality();
      all.put(
          shard.getId(),
          new ShareStatus(
              Math.round(1000 * fraction) / 10.0,
              load.hasBytes() ? load.getBytes() : null,
              load.getCallsPerSecond(),
              shard.getIsRetiring(),
              shard.hasTransfer() ? new Transfer(order.getToShard(), leaving) : null));
    }
    return all;
  }

  /** What is happening to the shard, in words. Empty if nothing is. */
  Optional<String> progressOf(int shard) {
    String sending =
        transfer == null
            ? ""
            : "sending %s to shard %d"
                .formatted(Words.counted(transfer.shares(), "share"), transfer.to());
    if (retiring) {
      return Optional.of(
          "Shard %d is retiring, with %s%% of its region's names left%s."
              .formatted(shard, percent, transfer == null ? "" : ", and is " + sending));
    }
    return transfer == null
        ? Optional.empty()
        : Optional.of("Shard %d is %s.".formatted(shard, sending));
  }
}

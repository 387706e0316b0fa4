package io.tenure.coordinator.shares;

import io.tenure.cluster.Layout;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Shares that are to go from one shard to another. */
record Transfer(int from, int to, List<Integer> shares) {
  /**
   * The shares that the source has and the target may take. A shard that has given a share away
   * takes it back only from where it went: see {@link ShareTables}.
   */
  static IntStream possibleShares(int from, int to, Layout layout) {
    return ShareTables.kept(layout.group(from).getShareTable()).stream()
        .filter(share -> mayTake(from, to, share, layout));
  }

  static boolean mayTake(int from, int to, int share, Layout layout) {
    int owner = layout.shardOfShare(to, share);
    return owner == to || owner == from;
  }

  TransferOrder toOrder(long id) {
    var bits = new BitSet();
    shares.forEach(bits::set);
    return TransferOrder.newBuilder()
        .setId(id)
        .setToShard(to)
        .setShares(ShareTables.bytes(bits))
        .build();
  }
}

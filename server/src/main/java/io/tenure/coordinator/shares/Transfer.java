package io.tenure.coordinator.shares;

import io.tenure.cluster.Layout;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Shares that are to go from one shard to another. */
record Transfer(int from, int to, List<Integer> shares) {
  /** All objects in an order's shares pause together at its end, and are then claimed afresh. */
  static final int MOST_SHARES = 128;

  /** An order that is aborted has to copy everything again. */
  private static final double MOST_BYTES = 512 << 20;

  /**
   * The shares that the source has and the target may take. A shard that has given a share away
   * takes it back only from where it went: see {@link ShareTables}.
   */
  static IntStream possibleShares(int from, int to, Layout layout) {
    return ShareTables.kept(layout.group(from).getShareTable()).stream()
        .filter(
            share -> {
              int owner = layout.shardOfShare(to, share);
              return owner == to || owner == from;
            });
  }

  /** As many of the first shares as one order may have. Those of no home cost nothing. */
  Transfer withinBudget(Holding source) {
    List<Integer> taken = new ArrayList<>();
    int count = 0;
    double bytes = 0;
    for (int share : shares) {
      if (!source.has(share)) {
        taken.add(share);
      } else if (count == 0 || (count < MOST_SHARES && bytes + source.bytes[share] <= MOST_BYTES)) {
        taken.add(share);
        count++;
        bytes += source.bytes[share];
      }
    }
    return new Transfer(from, to, taken);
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

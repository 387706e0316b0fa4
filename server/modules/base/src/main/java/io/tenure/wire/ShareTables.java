package io.tenure.wire;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rules of a {@link ShareTable}, which says where a shard's names are.
 *
 * <p>Directory rows, generated names, forwarding records and hints all name a shard, and none is
 * rewritten when shares move. So every shard that was ever named for an object must lead to it: the
 * shard either has the object's share, or knows which shard it gave that share to. A transfer takes
 * all that the source has in a share, and merges it with whatever the target has in that share.
 *
 * <p>A share's <em>lineage</em> at a shard is the set of shards that lead there, itself included. A
 * shard that has given a share away may take that share again only from a lineage that includes it.
 * Otherwise it would stop forwarding while its old names were elsewhere, and they would look new.
 */
public final class ShareTables {
  private ShareTables() {}

  public static BitSet bits(ByteString shares) {
    return BitSet.valueOf(shares.toByteArray()).get(0, Shares.COUNT);
  }

  public static ByteString bytes(BitSet shares) {
    return ByteString.copyFrom(shares.toByteArray());
  }

  public static BitSet all() {
    var shares = new BitSet(Shares.COUNT);
    shares.set(0, Shares.COUNT);
    return shares;
  }

  /** By share, the shard that it was given to, or 0 if it is still here. */
  public static int[] forwards(ShareTable table) {
    int[] forwards = new int[Shares.COUNT];
    for (SharesOfShard gone : table.getGoneList()) {
      bits(gone.getShares()).stream().forEach(share -> forwards[share] = gone.getShard());
    }
    return forwards;
  }

  /** The shares that the shard has not given away. */
  public static BitSet kept(ShareTable table) {
    BitSet kept = all();
    table.getGoneList().forEach(gone -> kept.andNot(bits(gone.getShares())));
    return kept;
  }

  /** For each shard that leads to this one, those of the given shares in which it does. */
  public static List<SharesOfShard> lineageOf(int shard, ShareTable table, BitSet shares) {
    Map<Integer, BitSet> lineage = byShard(table.getTakenList());
    lineage.put(shard, kept(table));
    lineage.values().forEach(each -> each.and(shares));
    return listed(lineage);
  }

  /** The shares that a lineage is about. */
  public static BitSet sharesIn(List<SharesOfShard> lineage) {
    var shares = new BitSet();
    lineage.forEach(each -> shares.or(bits(each.getShares())));
    return shares;
  }

  /** Whether the arrival brings back all that this shard has given away in the arriving shares. */
  public static boolean mayAccept(int shard, ShareTable table, List<SharesOfShard> lineage) {
    BitSet missing = sharesIn(lineage);
    missing.andNot(kept(table));
    missing.andNot(byShard(lineage).getOrDefault(shard, new BitSet()));
    return missing.isEmpty();
  }

  /** The source's table after a transfer's commit point. */
  public static ShareTable afterDeparture(ShareTable table, int target, BitSet shares) {
    BitSet leaving = kept(table);
    leaving.and(shares);
    Map<Integer, BitSet> gone = byShard(table.getGoneList());
    gone.computeIfAbsent(target, _ -> new BitSet()).or(leaving);
    Map<Integer, BitSet> taken = byShard(table.getTakenList());
    taken.values().forEach(each -> each.andNot(leaving));
    return next(table, gone, taken);
  }

  /** The target's table after it has heard that a transfer was committed. */
  public static ShareTable afterArrival(int shard, ShareTable table, List<SharesOfShard> lineage) {
    BitSet arrived = sharesIn(lineage);
    Map<Integer, BitSet> gone = byShard(table.getGoneList());
    gone.values().forEach(each -> each.andNot(arrived));
    Map<Integer, BitSet> taken = byShard(table.getTakenList());
    byShard(lineage)
        .forEach((origin, shares) -> taken.computeIfAbsent(origin, _ -> new BitSet()).or(shares));
    taken.remove(shard);
    return next(table, gone, taken);
  }

  private static ShareTable next(
      ShareTable table, Map<Integer, BitSet> gone, Map<Integer, BitSet> taken) {
    return ShareTable.newBuilder()
        .setRevision(table.getRevision() + 1)
        .addAllGone(listed(gone))
        .addAllTaken(listed(taken))
        .build();
  }

  private static Map<Integer, BitSet> byShard(List<SharesOfShard> list) {
    Map<Integer, BitSet> byShard = new TreeMap<>();
    list.forEach(each -> byShard.put(each.getShard(), bits(each.getShares())));
    return byShard;
  }

  private static List<SharesOfShard> listed(Map<Integer, BitSet> byShard) {
    return byShard.entrySet().stream()
        .filter(each -> !each.getValue().isEmpty())
        .map(
            each ->
                SharesOfShard.newBuilder()
                    .setShard(each.getKey())
                    .setShares(bytes(each.getValue()))
                    .build())
        .toList();
  }
}

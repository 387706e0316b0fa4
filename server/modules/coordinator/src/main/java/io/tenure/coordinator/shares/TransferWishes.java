package io.tenure.coordinator.shares;

import io.tenure.cluster.Layout;
import io.tenure.wire.Generations;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Operators' requests to move shares. The asker repeats one until the map shows it done, so it is
 * kept only in memory, and only for a moment.
 */
public final class TransferWishes {
  private static final long LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

  private record Heard(Wish wish, long nanos) {}

  private final Map<Integer, Heard> bySource = new TreeMap<>();

  /** Empty while the source still has some of the shares, and the question should be repeated. */
  public Optional<WishAnswer> consider(Wish wish, Layout layout, long nowNanos) {
    Optional<String> objection = objectionTo(wish, layout);
    if (objection.isPresent() || remaining(wish, layout).isEmpty()) {
      return Optional.of(WishAnswer.newBuilder().setRefusal(objection.orElse("")).build());
    }
    bySource.put(wish.getFromShard(), new Heard(wish, nowNanos));
    return Optional.empty();
  }

  List<Transfer> standing(Layout layout, long nowNanos) {
    bySource
        .values()
        .removeIf(
            heard ->
                nowNanos - heard.nanos() > LIFETIME_NANOS
                    || objectionTo(heard.wish(), layout).isPresent()
                    || remaining(heard.wish(), layout).isEmpty());
    return bySource.values().stream().map(heard -> possiblePartOf(heard.wish(), layout)).toList();
  }

  private static BitSet remaining(Wish wish, Layout layout) {
    BitSet shares = ShareTables.kept(layout.group(wish.getFromShard()).getShareTable());
    shares.and(ShareTables.bits(wish.getTransfer().getShares()));
    return shares;
  }

  private static Transfer possiblePartOf(Wish wish, Layout layout) {
    int from = wish.getFromShard();
    int to = wish.getTransfer().getToShard();
    BitSet wanted = remaining(wish, layout);
    return new Transfer(
        from, to, Transfer.possibleShares(from, to, layout).filter(wanted::get).boxed().toList());
  }

  private static Optional<String> objectionTo(Wish wish, Layout layout) {
    int from = wish.getFromShard();
    int to = wish.getTransfer().getToShard();
    if (Generations.awaitsRestore(layout.map())) {
      return Optional.of(Generations.AWAITS_RESTORE);
    } else if (!layout.isShard(from) || !layout.isShard(to)) {
      return Optional.of("there is no shard " + (layout.isShard(from) ? to : from));
    } else if (from == to || !layout.homeRegionOf(from).equals(layout.homeRegionOf(to))) {
      return Optional.of("shares move only between two different shards of one region");
    } else if (!layout.poolOf(from).equals(layout.poolOf(to))) {
      return Optional.of("no share crosses the border of a jurisdiction");
    } else if (layout.group(to).getIsRetiring()) {
      return Optional.of("shard %d is retiring, and takes no shares".formatted(to));
    }
    int share = remaining(wish, layout).nextSetBit(0);
    return share < 0 || !possiblePartOf(wish, layout).shares().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "shard %d has given share %d away, and can take it back only from shard %d, which has it now"
                .formatted(to, share, layout.shardOfShare(to, share)));
  }
}

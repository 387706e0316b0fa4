package io.tenure.coordinator.shares;

import static java.util.Comparator.comparingDouble;

import io.tenure.cluster.Layout;
import io.tenure.wire.ShareTables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses, for one plan, the transfers that empty a region's retiring shards.
 *
 * <p>A shard that stays receives one transfer at a time. If many small shards are waiting for it,
 * they first merge in pairs, until each has enough to fill an order. The time to shrink therefore
 * grows with the bytes and calls that move, and only with the logarithm of the number of shards.
 */
final class Emptying {
  /** With fewer for each shard that stays, copying shares twice would save little time. */
  private static final int MOST_WAITING_SHARDS = 4;

  /** Even a target without room takes so many, since some shares can go nowhere else. */
  private static final int FEWEST_SHARES = 64;

  private final RegionLoads loads;
  private final OrderLimits limits;
  private final Layout layout;
  private final Map<Integer, Double> weights = new HashMap<>();
  private final Map<Integer, BitSet> kept = new HashMap<>();

  // In both lists the lightest shard is first. Retiring shards that are empty are left out.
  private final List<Integer> staying;
  private final List<Integer> retiring;

  Emptying(
      List<Integer> retiring,
      List<Integer> staying,
      RegionLoads loads,
      OrderLimits limits,
      Layout layout) {
    this.loads = loads;
    this.limits = limits;
    this.layout = layout;
    for (int shard : Stream.concat(retiring.stream(), staying.stream()).toList()) {
      weights.put(shard, loads.of(shard).weight());
      kept.put(shard, ShareTables.kept(layout.group(shard).getShareTable()));
    }
    this.staying = lightestFirst(staying.stream());
    this.retiring = lightestFirst(retiring.stream().filter(it -> !kept.get(it).isEmpty()));
  }

  private List<Integer> lightestFirst(Stream<Integer> shards) {
    return shards.sorted(comparingDouble(weights::get)).toList();
  }

  /** An order must leave neither of its shards free. */
  void plan(Predicate<Integer> isFree, Consumer<Transfer> order) {
    double mean = weights.values().stream().mapToDouble(it -> it).sum() / staying.size();
    for (int to : staying) {
      if (isFree.test(to)) {
        retiring.stream()
            .filter(isFree)
            .map(from -> filling(from, to, mean - weights.get(to)))
            .filter(transfer -> !transfer.shares().isEmpty())
            .max(comparingDouble(this::weightOf))
            .ifPresent(order);
      }
    }
    if (retiring.size() > MOST_WAITING_SHARDS * staying.size()) {
      mergeInPairs(isFree, order);
    }
  }

  /** The quietest shares go first, so that all of those can share one order. */
  private Transfer filling(int from, int to, double room) {
    Holding source = loads.of(from);
    List<Integer> shares = new ArrayList<>();
    double weight = 0;
    for (int share : Transfer.possibleShares(from, to, layout).toArray()) {
      if (weight < room || shares.size() < FEWEST_SHARES) {
        shares.add(share);
        weight += source.weight(share);
      }
    }
    shares.sort(comparingDouble(share -> source.callsPerSecond[share]));
    return new Transfer(from, to, shares);
  }

  private double weightOf(Transfer transfer) {
    Holding source = loads.of(transfer.from());
    return transfer.shares().stream().mapToDouble(source::weight).sum();
  }

  private void mergeInPairs(Predicate<Integer> isFree, Consumer<Transfer> order) {
    for (int from : retiring) {
      if (isFree.test(from)) {
        retiring.stream()
            .filter(to -> to != from && isFree.test(to) && mayTakeAllOf(from, to))
            .findFirst()
            .filter(to -> limits.fitIntoOneOrder(from, to))
            .map(to -> new Transfer(from, to, kept.get(from).stream().boxed().toList()))
            .ifPresent(order);
      }
    }
  }

  private boolean mayTakeAllOf(int from, int to) {
    return kept.get(from).stream().allMatch(share -> Transfer.mayTake(from, to, share, layout));
  }
}

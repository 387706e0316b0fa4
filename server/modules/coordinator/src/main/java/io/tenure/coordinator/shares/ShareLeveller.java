package io.tenure.coordinator.shares;

import static java.util.Comparator.comparingDouble;

import io.tenure.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the transfers that level the bytes and the calls of one region's shards.
 *
 * <p>Both are measured as fractions of the region's mean. A share moves only if that lowers the sum
 * of their squares over all shards, so under a steady load the moves come to an end. Three further
 * rules keep an unsteady load from moving shares to and fro: levelling begins only after one and
 * the same clear difference has been seen to last, it takes a larger gain to begin than to go on,
 * and a share does not soon return to a shard that it has left.
 *
 * <p>A shard makes one transfer at a time, and reads its whole table for each. So one that has
 * enough for many others does not fill them in turn. It gives up to half of what it has to one of
 * them, and both then go on. The number of shards at work doubles with each round.
 */
final class ShareLeveller {
  private static final double CLEAR_DIFFERENCE = 0.15;
  private static final long LASTING_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long NO_RETURN_NANOS = Duration.ofMinutes(5).toNanos();

  /** These are the gains of closing gaps of 14% and 6% between two shards. */
  private static final double GAIN_TO_BEGIN = 0.01;

  private static final double GAIN_TO_GO_ON = 0.002;

  /**
   * A shard may pass the mean by this much, if the transfer would not be worth making otherwise.
   */
  private static final double OVERSHOOT = 0.04;

  /** Differences far below this many calls a second are not worth moving anything for. */
  private static final double TRIFLING_CALLS = 200;

  /** A shard with this many times the mean in bytes has others help to pass its shares on. */
  private static final double LEVEL_THAT_SPLITS = 5;

  /** A shard this full has a whole shard's worth to give, and waits for no fuller one. */
  private static final double LEVEL_THAT_NEVER_WAITS = 1.9;

  private static final int BYTES = 0;
  private static final int CALLS = 1;

  private record Departure(int shard, int share) {}

  private record Difference(int shard, int measure, boolean isAbove) {}

  private final RegionLoads loads;
  private final Map<Departure, Long> departedNanos = new HashMap<>();

  /** For each clear difference, the first of the looks in a row that have found it. */
  private final Map<Difference, Long> seenSinceNanos = new HashMap<>();

  private long lookedNanos;
  private boolean isUnderWay;

  ShareLeveller(RegionLoads loads, long nowNanos) {
    this.loads = loads;
    this.lookedNanos = nowNanos;
  }

  /** To be called for an operator's transfers too, so that levelling does not undo them at once. */
  void ordered(Transfer transfer, long nowNanos) {
    transfer
        .shares()
        .forEach(it -> departedNanos.put(new Departure(transfer.from(), it), nowNanos));
  }

  /** The next transfer between two of the free shards, which are among those that are staying. */
  Optional<Transfer> next(List<Integer> staying, Set<Integer> free, Layout layout, long nowNanos) {
    departedNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > NO_RETURN_NANOS);
    var scales = new Scales(staying);
    boolean hasLasted = anyHasLasted(scales.clearDifferences(), nowNanos);
    if (!isUnderWay && !scales.hasNewShard() && !hasLasted) {
      return Optional.empty();
    }
    List<Integer> candidates = staying.stream().filter(free::contains).toList();
    Optional<Transfer> next =
        scales.level(BYTES, candidates, layout).or(() -> scales.level(CALLS, candidates, layout));
    isUnderWay = next.isPresent() || (isUnderWay && candidates.size() < staying.size());
    return next;
  }

  /**
   * Among many shards some is nearly always uneven, and nothing is known of the time between looks.
   */
  private boolean anyHasLasted(Set<Difference> differences, long nowNanos) {
    if (nowNanos - lookedNanos > LASTING_NANOS / 2) {
      seenSinceNanos.clear();
    }
    lookedNanos = nowNanos;
    seenSinceNanos.keySet().retainAll(differences);
    differences.forEach(it -> seenSinceNanos.putIfAbsent(it, nowNanos));
    return seenSinceNanos.values().stream().anyMatch(since -> nowNanos - since >= LASTING_NANOS);
  }

  /** Each shard's bytes and calls, where 1 is the mean. */
  private final class Scales {
    /** The fullest shard may have nothing that can move, such as one very busy object. */
    private static final int SHARDS_TRIED = 4;

    private final Map<Integer, double[]> levels = new HashMap<>();
    private final double[] means = new double[2];

    Scales(List<Integer> shards) {
      for (int shard : shards) {
        Holding holding = loads.of(shard);
        double[] level = {holding.weight(), holding.calls() + TRIFLING_CALLS};
        levels.put(shard, level);
        Arrays.setAll(means, it -> means[it] + level[it] / shards.size());
      }
      Arrays.setAll(means, it -> Math.max(1, means[it]));
      levels.values().forEach(level -> Arrays.setAll(level, it -> level[it] / means[it]));
    }

    Set<Difference> clearDifferences() {
      Set<Difference> differences = new HashSet<>();
      levels.forEach(
          (shard, level) -> {
            for (int measure : List.of(BYTES, CALLS)) {
              if (Math.abs(level[measure] - 1) > CLEAR_DIFFERENCE) {
                differences.add(new Difference(shard, measure, level[measure] > 1));
              }
            }
          });
      return differences;
    }

    /** Bytes do not come in bursts, so a shard with under half of the mean need not wait. */
    boolean hasNewShard() {
      return levels.values().stream().anyMatch(level -> level[BYTES] < 0.5);
    }

    Optional<Transfer> level(int measure, List<Integer> shards, Layout layout) {
      List<Integer> rising =
          shards.stream().sorted(comparingDouble(it -> levels.get(it)[measure])).toList();
      // While a much fuller shard is busy, a gap is better left for that one to fill.
      double fullestBusy =
          levels.keySet().stream()
              .filter(shard -> !shards.contains(shard))
              .mapToDouble(shard -> levels.get(shard)[measure])
              .reduce(1, Math::max);
      double leastToGive = Math.min((1 + fullestBusy) / 2, LEVEL_THAT_NEVER_WAITS);
      int tried = Math.min(SHARDS_TRIED, rising.size());
      for (int from : rising.reversed().subList(0, tried)) {
        for (int to : rising.subList(0, tried)) {
          double higher = levels.get(from)[measure];
          double lower = levels.get(to)[measure];
          if (higher > leastToGive && lower < 1 && higher - lower > OVERSHOOT) {
            Optional<Transfer> transfer = between(from, to, measure, layout);
            if (transfer.isPresent()) {
              return transfer;
            }
          }
        }
      }
      return Optional.empty();
    }

    private Optional<Transfer> between(int from, int to, int measure, Layout layout) {
      Holding holding = loads.of(from);
      double[] source = levels.get(from).clone();
      double[] target = levels.get(to).clone();
      List<Integer> bestFirst =
          Transfer.possibleShares(from, to, layout)
              .filter(it -> holding.has(it) && !departedNanos.containsKey(new Departure(to, it)))
              .boxed()
              .sorted(comparingDouble(it -> -gain(source, target, sizeOf(holding, it))))
              .toList();
      List<Integer> chosen = new ArrayList<>();
      boolean splits = measure == BYTES && source[BYTES] >= LEVEL_THAT_SPLITS;
      double goal = splits ? Math.floor(source[BYTES] / 2) : 1;
      double gained = 0;
      for (int share : bestFirst) {
        double surplus = source[measure] - 1;
        double room = goal - target[measure];
        double overshoot = gained < GAIN_TO_BEGIN ? OVERSHOOT : 0;
        if (Math.max(surplus, room) <= 0 || Math.min(surplus, room) <= -overshoot) {
          break;
        }
        double[] size = sizeOf(holding, share);
        double gain = gain(source, target, size);
        if (gain > 0) {
          chosen.add(share);
          gained += gain;
          Arrays.setAll(source, it -> source[it] - size[it]);
          Arrays.setAll(target, it -> target[it] + size[it]);
        }
      }
      return gained >= (isUnderWay ? GAIN_TO_GO_ON : GAIN_TO_BEGIN)
          ? Optional.of(new Transfer(from, to, chosen))
          : Optional.empty();
    }

    private double[] sizeOf(Holding holding, int share) {
      return new double[] {
        holding.weight(share) / means[BYTES], holding.callsPerSecond[share] / means[CALLS]
      };
    }

    /** By how much moving something of this size lowers the sum of the squares. */
    private static double gain(double[] source, double[] target, double[] size) {
      return 2 * size[BYTES] * (source[BYTES] - target[BYTES] - size[BYTES])
          + 2 * size[CALLS] * (source[CALLS] - target[CALLS] - size[CALLS]);
    }
  }
}

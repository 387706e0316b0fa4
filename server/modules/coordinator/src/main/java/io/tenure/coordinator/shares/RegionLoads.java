package io.tenure.coordinator.shares;

import io.tenure.cluster.Layout;
import io.tenure.wire.CallRate;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import io.tenure.wire.ShareReport;
import io.tenure.wire.ShareSizes;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Estimates the bytes and the calls of each share in one region's shards. An estimate moves with
 * its share, so a run of transfers needs no new measurement.
 *
 * <p>All the shards measure their bytes at the same time. Otherwise a region that is filling fast
 * would look uneven only because some figures were older than others. Even so, a shard whose leader
 * changes begins later. So a survey that contradicts the estimates counts only once the next
 * agrees.
 */
final class RegionLoads {
  /** As a part of the region's mean. */
  private static final double SURPRISE = 0.1;

  /** Hosts count calls over five seconds, so for this long some still count a share's old shard. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(12).toNanos();

  private static final double WEIGHT_OF_A_SAMPLE = 0.25;

  final Surveys surveys = new Surveys();
  private final Map<Integer, Holding> holdings = new TreeMap<>();
  private final Set<Integer> everSeen = new HashSet<>();
  private final Map<Integer, Long> revisions = new HashMap<>();
  private Set<Integer> measured = Set.of();

  /** What the last survey found in each shard, if that was not believed. */
  private Map<Integer, Double> surprise = Map.of();

  private long settledNanos;

  RegionLoads(long nowNanos) {
    this.settledNanos = nowNanos;
  }

  Holding of(int shard) {
    return holdings.get(shard);
  }

  /** Moves the estimates to where the map has their shares. The shards include retired ones. */
  void follow(List<Group> shards, Layout layout, long nowNanos) {
    boolean hasMoved = false;
    for (Group shard : shards) {
      if (everSeen.add(shard.getId())) {
        holdings.put(shard.getId(), new Holding());
      }
      long revision = shard.getShareTable().getRevision();
      hasMoved |= revisions.getOrDefault(shard.getId(), 0L) != revision;
      revisions.put(shard.getId(), revision);
    }
    if (hasMoved) {
      settledNanos = nowNanos + SETTLE_NANOS;
      surveys.sharesMoved(nowNanos);
      holdings.forEach((shard, holding) -> passOn(shard, holding, layout));
    }
    holdings.keySet().removeIf(layout::hasRetired);
  }

  private void passOn(int shard, Holding holding, Layout layout) {
    for (int share = 0; share < Shares.COUNT; share++) {
      int owner = holding.has(share) ? layout.shardOfShare(shard, share) : shard;
      if (owner != shard && holdings.containsKey(owner)) {
        holding.give(share, holdings.get(owner));
      }
    }
  }

  boolean isMeasured(int shard) {
    return measured.contains(shard);
  }

  /** Begins a survey when one is due, and takes its results once every shard has reported. */
  void survey(Map<Integer, ShareReport> reports, boolean isShrinking, long nowNanos) {
    Set<Integer> shards = holdings.keySet();
    if (!reports.keySet().containsAll(shards)) {
      // A shard without a leader would measure itself later than the others.
      surveys.callOff();
    } else if (!surveys.isUnderWay()) {
      if (shards.size() > 1 && (!measured.containsAll(shards) || surveys.isDue(nowNanos))) {
        surveys.begin(nowNanos);
      }
    } else {
      long answers = shards.stream().filter(it -> hasAnswered(it, reports.get(it))).count();
      if (answers < shards.size()) {
        surveys.goOn(answers > 0, nowNanos);
      } else {
        end(reports, nowNanos);
      }
    }
    boolean hasNewShard = !measured.isEmpty() && !measured.containsAll(shards);
    if (hasNewShard || isShrinking || !surprise.isEmpty()) {
      surveys.hurry(nowNanos);
    }
  }

  private void end(Map<Integer, ShareReport> reports, long nowNanos) {
    Map<Integer, Double> expected = new TreeMap<>();
    Map<Integer, Double> found = new TreeMap<>();
    holdings.forEach(
        (shard, holding) -> {
          if (measured.contains(shard)) {
            expected.put(shard, holding.weight());
            long bytes = reports.get(shard).getSizes().getTotalBytes();
            found.put(shard, holding.weightWith((double) bytes));
          }
        });
    if (measured.containsAll(holdings.keySet())
        && !areAlike(found, expected)
        && !areAlike(found, surprise)) {
      surprise = found;
      surveys.endInDoubt(nowNanos);
      return;
    }
    holdings.forEach((shard, holding) -> take(reports.get(shard).getSizes(), holding));
    measured = Set.copyOf(holdings.keySet());
    surprise = Map.of();
    surveys.end(nowNanos);
  }

  /** Whether each shard has about the same part of the whole in both. */
  private static boolean areAlike(Map<Integer, Double> one, Map<Integer, Double> other) {
    double oneMean = one.values().stream().mapToDouble(it -> it).average().orElse(0);
    double otherMean = other.values().stream().mapToDouble(it -> it).average().orElse(0);
    return one.keySet().equals(other.keySet())
        && one.keySet().stream()
            .allMatch(it -> Math.abs(one.get(it) / oneMean - other.get(it) / otherMean) < SURPRISE);
  }

  private boolean hasAnswered(int shard, ShareReport report) {
    return report.getSizes().getSurvey() == surveys.number()
        && report.getRevision() == revisions.get(shard);
  }

  private static void take(ShareSizes sizes, Holding holding) {
    Map<Integer, Double> large = new HashMap<>();
    sizes.getLargeList().stream()
        .filter(it -> holding.has(it.getShare()))
        .forEach(it -> large.put(it.getShare(), (double) it.getBytes()));
    holding.measure((double) sizes.getTotalBytes(), large);
  }

  /**
   * Takes a sample of the calls, from the reports of the hosts that serve each shard.
   *
   * @param refusedPerSecond in the whole cluster. A shard whose host is slow serves fewer calls
   *     than it is sent, and must not be given more for that. So a fall counts only beyond this
   */
  void sampleCalls(
      Map<Integer, List<Report>> hostsByShard, double refusedPerSecond, long nowNanos) {
    if (nowNanos - settledNanos < 0) {
      return;
    }
    holdings.forEach(
        (shard, holding) -> {
          double total = 0;
          Map<Integer, Double> hot = new HashMap<>();
          for (Report host : hostsByShard.getOrDefault(shard, List.of())) {
            total += host.getTrafficOrThrow(shard);
            for (CallRate object : host.getVitals().getTraffic().getHotObjectsList()) {
              int share = Shares.of(object.getName());
              if (object.getPerSecond() > 0 && likeliestShard(host, share) == shard) {
                double calls = Math.min(object.getPerSecond(), host.getTrafficOrThrow(shard));
                hot.merge(share, calls, Double::sum);
              }
            }
          }
          total = Math.max(total, Math.min(holding.calls(), total + refusedPerSecond));
          double[] sample = holding.spread(total, hot);
          double[] calls = holding.callsPerSecond;
          Arrays.setAll(calls, it -> calls[it] + WEIGHT_OF_A_SAMPLE * (sample[it] - calls[it]));
        });
  }

  /**
   * A host does not say in which shard a hot object is. This gives 0 if none here has its share.
   */
  private int likeliestShard(Report host, int share) {
    return host.getTrafficMap().entrySet().stream()
        .filter(it -> holdings.containsKey(it.getKey()) && of(it.getKey()).has(share))
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0);
  }
}

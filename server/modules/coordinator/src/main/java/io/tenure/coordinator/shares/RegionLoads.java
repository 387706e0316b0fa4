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
 * would look uneven only because some figures were older than others.
 */
final class RegionLoads {
  /** The pause after a survey is this many times its length, which bounds the cost of surveys. */
  private static final int REST_FACTOR = 30;

  private static final long SHORTEST_REST_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofHours(6).toNanos();

  /** Hosts count calls over five seconds, so for this long some still count a share's old shard. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(12).toNanos();

  private static final double WEIGHT_OF_A_SAMPLE = 0.25;

  private final Map<Integer, Holding> holdings = new TreeMap<>();
  private final Set<Integer> everSeen = new HashSet<>();
  private final Map<Integer, Long> revisions = new HashMap<>();
  private Set<Integer> measured = Set.of();

  /** The number of the survey that is under way, or 0. */
  private long survey;

  private long surveyBeganNanos;
  private long nextSurveyNanos;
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

  long wantedSurvey() {
    return survey;
  }

  boolean isMeasured(int shard) {
    return measured.contains(shard);
  }

  /** Begins a survey when one is due, and takes its results once every shard has reported. */
  void survey(Map<Integer, ShareReport> reports, long nowNanos) {
    Set<Integer> shards = holdings.keySet();
    if (!reports.keySet().containsAll(shards)) {
      // A shard without a leader would measure itself later than the others.
      survey = 0;
    } else if (survey == 0) {
      if (shards.size() > 1 && (!measured.containsAll(shards) || nowNanos - nextSurveyNanos >= 0)) {
        survey = nowNanos | 1;
        surveyBeganNanos = nowNanos;
      }
    } else if (shards.stream().allMatch(shard -> hasAnswered(shard, reports.get(shard)))) {
      holdings.forEach((shard, holding) -> take(reports.get(shard).getSizes(), holding));
      measured = Set.copyOf(shards);
      survey = 0;
      long restNanos = REST_FACTOR * (nowNanos - surveyBeganNanos);
      nextSurveyNanos = nowNanos + Math.clamp(restNanos, SHORTEST_REST_NANOS, LONGEST_REST_NANOS);
    }
  }

  private boolean hasAnswered(int shard, ShareReport report) {
    return report.getSizes().getSurvey() == survey && report.getRevision() == revisions.get(shard);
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

package io.tenure.coordinator;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps in the map how many calls each shard gets, smoothed so that only a lasting change shows.
 * That is the callers' doing and not the plan's, so acting on it cannot feed back.
 */
final class Traffic {
  private static final long SAMPLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double WEIGHT_OF_A_SAMPLE = 0.2;
  private static final double NOTABLE_CHANGE = 0.15;

  /** Differences far below this many calls a second are not worth moving anything for. */
  private static final int TRIFLE = 200;

  private final Map<Integer, Double> smoothed = new HashMap<>();
  private long sampledNanos;
  private boolean hasSampled;

  static double loadOf(Group.Builder shard) {
    return TRIFLE + shard.getCallsPerSecond();
  }

  void note(ClusterMap.Builder map, Census census, Workforce workforce) {
    if (hasSampled && census.nowNanos() - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    hasSampled = true;
    sampledNanos = census.nowNanos();
    Map<Integer, Integer> reported = new HashMap<>();
    for (Report report : census.reports()) {
      if (workforce.isAlive(report.getNode().getId())) {
        report
            .getTrafficMap()
            .forEach((shard, calls) -> reported.merge(shard, calls, Integer::sum));
      }
    }
    map.getGroupsBuilderList().stream()
        .filter(group -> group.getKind() == Group.Kind.SHARD)
        .collect(groupingBy(Group.Builder::getHome))
        .values()
        .forEach(shards -> note(shards, reported, workforce));
  }

  /** A region's figures change together, or traffic that rises for all would look uneven. */
  private void note(
      List<Group.Builder> shards, Map<Integer, Integer> reported, Workforce workforce) {
    // In a failover, the calls that are served say little about the calls that are made.
    if (!shards.stream().allMatch(it -> it.getHostsList().stream().allMatch(workforce::isAlive))) {
      return;
    }
    boolean isNotable = false;
    double load = 0;
    double lag = 0;
    for (Group.Builder shard : shards) {
      double before = smoothed.getOrDefault(shard.getId(), (double) shard.getCallsPerSecond());
      int sample = reported.getOrDefault(shard.getId(), 0);
      double now = before + WEIGHT_OF_A_SAMPLE * (sample - before);
      load += TRIFLE + now;
      lag += sample - now;
      smoothed.put(shard.getId(), now);
      isNotable |= Math.abs(now - shard.getCallsPerSecond()) > NOTABLE_CHANGE * loadOf(shard);
    }
    // On the way up or down, a few samples would decide, and some shards are ahead of others.
    if (isNotable && Math.abs(lag) < NOTABLE_CHANGE * load) {
      shards.forEach(shard -> shard.setCallsPerSecond(smoothed.get(shard.getId()).intValue()));
    }
  }
}

package io.tenure.coordinator.placement;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows how many calls each shard gets. That is the callers' doing and not the plan's, so acting
 * on it cannot feed back. New figures in the map make objects move, so they go there only once a
 * busy region has been well out of level for some time.
 */
public final class ShardTraffic {
  private static final long SAMPLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double WEIGHT_OF_A_SAMPLE = 0.2;
  private static final int SAMPLES_OF_STRAIN = 8;
  private static final double WELL_OVER = 1.2;
  private static final double NOTABLE_CHANGE = 0.15;

  /** Of each core. A host's threads are full long before its machine is. */
  private static final int BUSY_PERCENT = 33;

  /** Differences far below this many calls a second are not worth moving anything for. */
  private static final long TRIFLE = 200;

  private final Map<Integer, Double> smoothed = new HashMap<>();
  private final Map<String, Integer> samplesOfStrain = new HashMap<>();
  private long sampledNanos;

  static long loadOf(Group.Builder shard) {
    return TRIFLE + Math.max(0, shard.getCallsPerSecond());
  }

  public void note(ClusterMap.Builder map, Census census, Workforce workforce) {
    if (!smoothed.isEmpty() && census.nowNanos() - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    sampledNanos = census.nowNanos();
    Map<Integer, Integer> sample = new HashMap<>();
    Set<String> busy = new HashSet<>();
    for (Report report : census.reports()) {
      String node = report.getNode().getId();
      if (workforce.isAlive(node)) {
        report.getTrafficMap().forEach((shard, calls) -> sample.merge(shard, calls, Integer::sum));
        if (report.getVitals().getCpuPercent() >= BUSY_PERCENT * workforce.cores(node)) {
          busy.add(node);
        }
      }
    }
    map.getGroupsBuilderList().stream()
        .filter(group -> group.getKind() == Group.Kind.SHARD)
        .collect(groupingBy(Group.Builder::getHome))
        .forEach(
            (home, shards) -> {
              shards.forEach(shard -> smooth(shard, sample.getOrDefault(shard.getId(), 0)));
              boolean isStrained = isStrained(shards, busy, workforce);
              samplesOfStrain.put(home, isStrained ? samplesOfStrain.getOrDefault(home, 0) + 1 : 0);
              if (samplesOfStrain.get(home) >= SAMPLES_OF_STRAIN) {
                publish(shards);
              }
            });
  }

  private void smooth(Group.Builder shard, int sample) {
    double before = smoothed.getOrDefault(shard.getId(), (double) shard.getCallsPerSecond());
    smoothed.put(shard.getId(), before + WEIGHT_OF_A_SAMPLE * (sample - before));
  }

  /** The standbys count too, since they would have to carry it all if the region were lost. */
  private boolean isStrained(List<Group.Builder> shards, Set<String> busy, Workforce workforce) {
    Map<String, Map<String, Double>> loadsByRegion = new HashMap<>();
    Set<String> serving = new HashSet<>();
    for (Group.Builder shard : shards) {
      double load = TRIFLE + smoothed.get(shard.getId());
      Map<String, Integer> slots = new HashMap<>();
      for (int i = 0; i < shard.getWeightsCount(); i++) {
        slots.merge(
            workforce.layout.regionOf(shard.getHosts(i)), shard.getWeights(i), Integer::sum);
      }
      for (int i = 0; i < shard.getWeightsCount(); i++) {
        String host = shard.getHosts(i);
        String region = workforce.layout.regionOf(host);
        if (shard.getWeights(i) > 0) {
          loadsByRegion
              .computeIfAbsent(region, _ -> new HashMap<>())
              .merge(host, load * shard.getWeights(i) / slots.get(region), Double::sum);
        }
        if (workforce.layout.crew(shard.getId()).isAtFront(host)) {
          serving.add(host);
        }
      }
    }
    // In a failover, the calls that are served say little about the calls that are made.
    return serving.stream().allMatch(workforce::isAlive)
        && serving.stream().anyMatch(busy::contains)
        && loadsByRegion.values().stream().anyMatch(loads -> isUneven(loads, workforce));
  }

  private static boolean isUneven(Map<String, Double> loads, Workforce workforce) {
    double meanPerCore =
        loads.values().stream().mapToDouble(Double::doubleValue).sum()
            / loads.keySet().stream().mapToInt(workforce::cores).sum();
    return loads.keySet().stream()
        .anyMatch(host -> loads.get(host) / workforce.cores(host) > WELL_OVER * meanPerCore);
  }

  /** A region's figures change together, or traffic that rises for all would look uneven. */
  private void publish(List<Group.Builder> shards) {
    if (shards.stream().anyMatch(this::isOutOfDate)) {
      shards.forEach(shard -> shard.setCallsPerSecond(smoothed.get(shard.getId()).intValue()));
    }
  }

  private boolean isOutOfDate(Group.Builder shard) {
    double change = smoothed.get(shard.getId()) - shard.getCallsPerSecond();
    return Math.abs(change) > NOTABLE_CHANGE * loadOf(shard);
  }
}

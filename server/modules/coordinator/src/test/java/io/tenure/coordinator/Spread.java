package io.tenure.coordinator;

import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How evenly a fleet's map spreads the work. */
public record Spread(Fleet fleet) {
  /** A refuge that has so many at work for each shard may leave its other hosts out. */
  private static final int ENOUGH_STANDBYS = 16;

  DoubleSummaryStatistics replicas(Predicate<NodeInfo> stores) {
    return count(Role.STORE, stores, shard -> shard.getMembersList().stream());
  }

  DoubleSummaryStatistics leaders(String region) {
    return count(Role.STORE, in(region), shard -> Stream.of(shard.getMembers(0)));
  }

  /** How many shards each host serves while all is well. */
  DoubleSummaryStatistics pairs() {
    return count(Role.HOST, _ -> true, shard -> weights(shard, shard.getHome()).keySet().stream());
  }

  /** The busiest core over the mean, when the hosts of a region serve the shards of a home. */
  public double peakOverMean(String home, String region) {
    Map<String, Double> loads = new HashMap<>();
    int served = 0;
    for (Group shard : fleet.shards()) {
      Map<String, Integer> weights = weights(shard, region);
      if (shard.getHome().equals(home) && !weights.isEmpty()) {
        served++;
        double load = Math.max(1, fleet.traffic.applyAsInt(shard));
        double perSlot = load / weights.values().stream().mapToInt(it -> it).sum();
        weights.forEach((host, slots) -> loads.merge(host, slots * perSlot, Double::sum));
      }
    }
    boolean areEnough = !region.equals(home) && loads.size() >= ENOUGH_STANDBYS * served;
    List<NodeInfo> hosts =
        serving(Role.HOST)
            .filter(in(region))
            .filter(it -> !areEnough || loads.containsKey(it.getId()))
            .toList();
    double mean =
        loads.values().stream().mapToDouble(it -> it).sum()
            / hosts.stream().mapToInt(NodeInfo::getCores).sum();
    return hosts.stream()
        .mapToDouble(host -> loads.getOrDefault(host.getId(), 0.0) / host.getCores() / mean)
        .max()
        .orElseThrow();
  }

  /** The most that a lost home adds to a core, over what an even share of that region's would. */
  double mostAddedOverEvenShare(String home, String region) {
    Map<String, Double> loads = new HashMap<>();
    for (Group shard : fleet.shards()) {
      if (shard.getHome().equals(home)) {
        Map<String, Integer> weights = weights(shard, refugeOf(shard));
        double load = Math.max(1, fleet.traffic.applyAsInt(shard));
        double perSlot = load / weights.values().stream().mapToInt(it -> it).sum();
        weights.forEach((host, slots) -> loads.merge(host, slots * perSlot, Double::sum));
      }
    }
    double evenShare =
        loads.values().stream().mapToDouble(it -> it).sum()
            / serving(Role.HOST).filter(in(region)).mapToInt(NodeInfo::getCores).sum();
    return serving(Role.HOST)
        .mapToDouble(host -> loads.getOrDefault(host.getId(), 0.0) / host.getCores() / evenShare)
        .max()
        .orElseThrow();
  }

  /** The regions that would serve the shards of this home if it were lost. */
  List<String> refuges(String home) {
    return fleet.shards().stream()
        .filter(shard -> shard.getHome().equals(home))
        .map(this::refugeOf)
        .distinct()
        .toList();
  }

  private String refugeOf(Group shard) {
    return shard.getHostsList().stream()
        .map(fleet.layout()::regionOf)
        .filter(region -> !region.equals(shard.getHome()))
        .findFirst()
        .orElseThrow();
  }

  static Predicate<NodeInfo> in(String region) {
    return node -> node.getRegion().equals(region);
  }

  public static Map<String, Integer> weights(Group shard, String region) {
    Map<String, Integer> weights = new HashMap<>();
    for (int i = 0; i < shard.getHostsCount(); i++) {
      if (shard.getHosts(i).startsWith(region) && shard.getWeights(i) > 0) {
        weights.put(shard.getHosts(i), shard.getWeights(i));
      }
    }
    return weights;
  }

  private DoubleSummaryStatistics count(
      Role role, Predicate<NodeInfo> which, Function<Group, Stream<String>> named) {
    Map<String, Integer> counts = new HashMap<>();
    fleet.shards().stream().flatMap(named).forEach(node -> counts.merge(node, 1, Integer::sum));
    return serving(role)
        .filter(which)
        .mapToDouble(node -> counts.getOrDefault(node.getId(), 0))
        .summaryStatistics();
  }

  private Stream<NodeInfo> serving(Role role) {
    return fleet.running.values().stream()
        .filter(node -> node.getRolesList().contains(role))
        .filter(node -> fleet.layout().isServing(node.getId()));
  }
}

package io.tenure.bench.growth;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/** How evenly the stores are loaded, by a cluster's status. Each replica counts its whole shard. */
record Spread(JsonNode status) {
  private static final double TOLERANCE = 0.25;

  List<JsonNode> shards() {
    return status.path("groups").valueStream().filter(it -> it.hasNonNull("shares")).toList();
  }

  List<String> stores() {
    return status
        .path("nodes")
        .valueStream()
        .filter(
            node -> node.path("roles").valueStream().anyMatch(it -> it.asString().equals("store")))
        .map(node -> node.path("id").asString())
        .toList();
  }

  boolean isLevel() {
    return inBytes() <= TOLERANCE && inCalls() <= TOLERANCE;
  }

  private double inBytes() {
    return farthestFromMean(shard -> shard.at("/shares/bytes").asDouble(0));
  }

  private double inCalls() {
    return farthestFromMean(shard -> shard.at("/shares/callsPerSecond").asDouble(0));
  }

  /** As a fraction of the mean. It is not a number while nothing has been measured. */
  double farthestFromMean(ToDoubleFunction<JsonNode> sizeOfShard) {
    Map<String, Double> sizes = new TreeMap<>();
    stores().forEach(store -> sizes.put(store, 0.0));
    for (JsonNode shard : shards()) {
      for (JsonNode replica : shard.path("replicas")) {
        sizes.merge(replica.asString(), sizeOfShard.applyAsDouble(shard), Double::sum);
      }
    }
    DoubleSummaryStatistics all = sizes.values().stream().mapToDouble(it -> it).summaryStatistics();
    return Math.max(all.getMax() / all.getAverage() - 1, 1 - all.getMin() / all.getAverage());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d stores and %d shards; the farthest store is %.0f%% from the mean in bytes, %.0f%% in calls",
        stores().size(),
        shards().size(),
        100 * inBytes(),
        100 * inCalls());
  }
}

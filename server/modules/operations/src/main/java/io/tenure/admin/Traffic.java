package io.tenure.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toMap;

import io.tenure.telemetry.MetricCatalog;
import io.tenure.wire.CallRate;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.ObjectUses;
import io.tenure.wire.TrafficVitals;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The calls of the last second or two, summed over some nodes.
 *
 * @param waitMillis from when an edge took a call until it had the answer; null if none ended
 * @param refusedPerSecond calls that were answered 429
 * @param failedPerSecond calls that were answered 500, 503 or 504
 * @param hottestObjects each named "type/name"
 * @param costliestObjects those whose code ran longest
 * @param largestObjects those that take the most of a store's disk
 * @param busiestMethods each named "type.method"
 */
public record Traffic(
    Waits waitMillis,
    double refusedPerSecond,
    double failedPerSecond,
    List<Rate> hottestObjects,
    List<Cost> costliestObjects,
    List<Size> largestObjects,
    List<Rate> busiestMethods) {

  private static final int LISTED = 10;

  /** Percentiles. They are interpolated within buckets whose bounds are powers of two. */
  public record Waits(double p50, double p99) {}

  public record Rate(String name, double callsPerSecond) {}

  public record Cost(String name, double millisPerSecond) {}

  public record Size(String name, long bytes) {}

  static Traffic of(Collection<TrafficVitals> nodes) {
    return new Traffic(
        waitsOf(nodes),
        rounded(nodes.stream().mapToDouble(TrafficVitals::getRefusedPerSecond).sum()),
        rounded(nodes.stream().mapToDouble(TrafficVitals::getFailedPerSecond).sum()),
        highest(nodes, TrafficVitals::getHotObjectsList),
        ranked(nodes, TrafficVitals::getCostlyObjectsList)
            .map(it -> new Cost(it.getObject(), rounded((double) it.getAmount() / 1000)))
            .toList(),
        ranked(nodes, TrafficVitals::getLargeObjectsList)
            .map(it -> new Size(it.getObject(), it.getAmount()))
            .toList(),
        highest(nodes, TrafficVitals::getBusyMethodsList));
  }

  /** Percentiles of several nodes cannot be combined, but their histograms can. */
  static Waits waitsOf(Collection<TrafficVitals> nodes) {
    long[] counts = new long[MetricCatalog.WAIT_BUCKETS.size() + 1];
    for (TrafficVitals node : nodes) {
      for (int i = 0; i < Math.min(counts.length, node.getWaitCountsCount()); i++) {
        counts[i] += Integer.toUnsignedLong(node.getWaitCounts(i));
      }
    }
    return LongStream.of(counts).sum() == 0
        ? null
        : new Waits(percentile(counts, 0.5), percentile(counts, 0.99));
  }

  private static double percentile(long[] counts, double share) {
    double rank = share * (double) LongStream.of(counts).sum();
    double lowerMillis = 0;
    for (int i = 0; i < MetricCatalog.WAIT_BUCKETS.size(); i++) {
      double upperMillis = (double) MetricCatalog.WAIT_BUCKETS.get(i).toMillis();
      if (rank <= counts[i]) {
        return rounded(lowerMillis + (upperMillis - lowerMillis) * rank / (double) counts[i]);
      }
      rank -= (double) counts[i];
      lowerMillis = upperMillis;
    }
    return lowerMillis;
  }

  private static List<Rate> highest(
      Collection<TrafficVitals> nodes, Function<TrafficVitals, List<CallRate>> ratesOf) {
    return nodes.stream()
        .flatMap(node -> ratesOf.apply(node).stream())
        .collect(groupingBy(CallRate::getName, summingDouble(CallRate::getPerSecond)))
        .entrySet()
        .stream()
        .map(sum -> new Rate(sum.getKey(), rounded(sum.getValue())))
        .sorted(
            Comparator.comparingDouble(Rate::callsPerSecond).reversed().thenComparing(Rate::name))
        .limit(LISTED)
        .toList();
  }

  /** Two nodes may report an object that has just moved, and the higher figure then counts. */
  private static Stream<ObjectUse> ranked(
      Collection<TrafficVitals> nodes, Function<TrafficVitals, List<ObjectUse>> usesOf) {
    Map<String, Long> amounts =
        nodes.stream()
            .flatMap(node -> usesOf.apply(node).stream())
            .collect(toMap(ObjectUse::getObject, ObjectUse::getAmount, Math::max));
    return ObjectUses.highest(
        amounts.entrySet().stream().map(it -> ObjectUses.of(it.getKey(), it.getValue())))
        .stream();
  }

  private static double rounded(double value) {
    return Math.round(value * 10) / 10.0;
  }
}

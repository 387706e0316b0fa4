package io.tenure.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.tenure.edge.Code;
import io.tenure.edge.Lane;
import io.tenure.telemetry.MetricCatalog;
import io.tenure.wire.CallRate;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.ObjectUses;
import io.tenure.wire.TrafficVitals;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns a node's ever-growing metrics into the rates and waits of the last second, for the console.
 * Only the member loop may use it.
 */
final class TrafficMeter {
  private static final int REPORTED = 10;

  private final MeterRegistry meters;
  private final Supplier<List<CallRate>> hotObjects;
  private final Supplier<Stream<ObjectUse>> costlyObjects;
  private final Supplier<Stream<ObjectUse>> largeObjects;
  private final Map<Object, Double> previous = new HashMap<>();

  TrafficMeter(
      MeterRegistry meters,
      Supplier<List<CallRate>> hotObjects,
      Supplier<Stream<ObjectUse>> costlyObjects,
      Supplier<Stream<ObjectUse>> largeObjects) {
    this.costlyObjects = costlyObjects;
    this.largeObjects = largeObjects;
    this.meters = meters;
    this.hotObjects = hotObjects;
  }

  TrafficVitals sample(long passedNanos) {
    double seconds = passedNanos / 1e9;
    double refused = rise("refused", sum(Lane.SHED_METER) + answers(Code.OVERLOADED));
    double failed =
        rise(
            "failed",
            answers(Code.OBJECT_FAILED) + answers(Code.UNAVAILABLE) + answers(Code.TIMEOUT));
    TrafficVitals.Builder traffic =
        TrafficVitals.newBuilder()
            .setRefusedPerSecond((float) (refused / seconds))
            .setFailedPerSecond((float) (failed / seconds))
            .addAllHotObjects(highest(hotObjects.get()))
            .addAllCostlyObjects(ObjectUses.highest(costlyObjects.get()))
            .addAllLargeObjects(ObjectUses.highest(largeObjects.get()))
            .addAllBusyMethods(highest(methodRates(seconds)));
    Timer waits = meters.find("tenure.edge.wait").timer();
    if (waits != null) {
      addWaits(waits.takeSnapshot(), traffic);
    }
    return traffic.build();
  }

  float servedPerSecond(long passedNanos) {
    String calls = MetricCatalog.BY_METHOD + "calls";
    double served = sum(calls) - sum(calls, "code", "overloaded") - sum(calls, "code", "expired");
    return (float) (rise("served", served) * 1e9 / passedNanos);
  }

  /** The snapshot's counts are cumulative, both over time and from one bucket to the next. */
  private void addWaits(HistogramSnapshot snapshot, TrafficVitals.Builder traffic) {
    CountAtBucket[] buckets = snapshot.histogramCounts();
    double below = 0;
    for (int i = 0; i <= MetricCatalog.WAIT_BUCKETS.size(); i++) {
      double upTo = i < buckets.length ? buckets[i].count() : snapshot.count();
      traffic.addWaitCounts((int) Math.max(0, rise(i, upTo - below)));
      below = upTo;
    }
    if (traffic.getWaitCountsList().stream().allMatch(count -> count == 0)) {
      traffic.clearWaitCounts();
    }
  }

  private List<CallRate> methodRates(double seconds) {
    return meters.find(MetricCatalog.BY_METHOD + "wait").timers().stream()
        .map(
            timer ->
                CallRate.newBuilder()
                    .setName(timer.getId().getTag("type") + "." + timer.getId().getTag("method"))
                    .setPerSecond((float) (rise(timer.getId(), (double) timer.count()) / seconds))
                    .build())
        .toList();
  }

  private static List<CallRate> highest(List<CallRate> rates) {
    return rates.stream()
        .filter(rate -> rate.getPerSecond() > 0)
        .sorted(Comparator.comparingDouble(CallRate::getPerSecond).reversed())
        .limit(REPORTED)
        .toList();
  }

  private double answers(Code code) {
    return sum("tenure.edge.answers", "code", code.word);
  }

  private double sum(String name, String... tags) {
    return meters.find(name).tags(tags).counters().stream().mapToDouble(Counter::count).sum();
  }

  /** By how much the total under this key has grown since the last sample. */
  private double rise(Object key, double total) {
    Double before = previous.put(key, total);
    return total - (before == null ? 0 : before);
  }
}

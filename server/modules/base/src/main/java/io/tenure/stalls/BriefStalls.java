package io.tenure.stalls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tenure.loop.Stopwatch;
import io.tenure.loop.Stopwatch.SlowLap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Counts the stalls that are over before the recorder could sample them. To look often enough for
 * that would keep a node awake, so each {@link Stopwatch} notes these by itself.
 */
final class BriefStalls {
  private final long belowNanos;
  private final Timer timer;
  private final Map<String, LongSummaryStatistics> millisByThread = new TreeMap<>();

  BriefStalls(long belowNanos, MeterRegistry meters) {
    this.belowNanos = belowNanos;
    this.timer = meters.timer("tenure.brief.stalls");
  }

  void add(SlowLap lap) {
    if (lap.nanos() < belowNanos) {
      timer.record(lap.nanos(), NANOSECONDS);
      millisByThread
          .computeIfAbsent(lap.worker().thread().getName(), _ -> new LongSummaryStatistics())
          .accept(NANOSECONDS.toMillis(lap.nanos()));
    }
  }

  /** Describes those since the last call, if there were any. */
  Optional<String> takeSummary() {
    String summary =
        millisByThread.entrySet().stream()
            .map(
                it ->
                    "%s %d (up to %d ms)"
                        .formatted(it.getKey(), it.getValue().getCount(), it.getValue().getMax()))
            .collect(joining(", "));
    millisByThread.clear();
    return summary.isEmpty() ? Optional.empty() : Optional.of(summary);
  }
}

package io.tenure.edge.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.tenure.cluster.Context;
import io.tenure.edge.Code;
import io.tenure.loop.EndOfPass;
import io.tenure.telemetry.MetricCatalog;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * Counts a lane's calls. The counts reach the registry once for each pass, and the waits at each
 * tick.
 */
final class CallMeters {
  private static final int MOST_GATHERED_WAITS = 256;

  private final Map<Code, Counter> answers = new EnumMap<>(Code.class);
  private final Counter taken;
  private final Timer waits;
  private final EndOfPass flush;
  private final long[] gatheredWaitNanos = new long[MOST_GATHERED_WAITS];
  private int gatheredWaits;
  private int gatheredCalls;
  private int gatheredSuccesses;

  CallMeters(Context context) {
    flush = new EndOfPass(context.loop(), this::flushCounts);
    taken = context.meters().counter("tenure.edge.calls");
    waits =
        Timer.builder("tenure.edge.wait")
            .serviceLevelObjectives(MetricCatalog.WAIT_BUCKETS.toArray(Duration[]::new))
            .register(context.meters());
    for (Code code : Code.values()) {
      answers.put(code, context.meters().counter("tenure.edge.answers", "code", code.word));
    }
  }

  void taken() {
    gatheredCalls++;
    flush.request();
  }

  void answered(Code code, long waitNanos) {
    if (code == Code.OK) {
      gatheredSuccesses++;
      flush.request();
    } else {
      answers.get(code).increment();
    }
    gatheredWaitNanos[gatheredWaits++] = waitNanos;
    if (gatheredWaits == MOST_GATHERED_WAITS) {
      flushWaits();
    }
  }

  private void flushCounts() {
    if (gatheredCalls > 0) {
      taken.increment(gatheredCalls);
      gatheredCalls = 0;
    }
    if (gatheredSuccesses > 0) {
      answers.get(Code.OK).increment(gatheredSuccesses);
      gatheredSuccesses = 0;
    }
  }

  void flushWaits() {
    while (gatheredWaits > 0) {
      waits.record(gatheredWaitNanos[--gatheredWaits], NANOSECONDS);
    }
  }
}

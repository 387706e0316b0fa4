package io.tenure.telemetry;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.tenure.host.usage.HotObjects;
import io.tenure.host.usage.MethodMeters;
import io.tenure.wire.Status;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The measurements in journal/telemetry.md and journal/console.md: what each kind of observation
 * costs one call. Not a test: run it with the tests' class path.
 */
final class TelemetryCosts {
  private static final int CALLS = 60_000;
  private static final int ROUNDS = 101;
  private static final String SAMPLED = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  private TelemetryCosts() {}

  static void main() {
    var prometheus = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var methods =
        new MethodMeters.Index(new CompositeMeterRegistry().add(prometheus), System::nanoTime);
    measure(
        "metrics by method",
        i -> {
          long arrivedNanos = System.nanoTime();
          MethodMeters meters = methods.of("counter", "add");
          meters.turnTook(i);
          meters.replied(Status.OK, System.nanoTime() - arrivedNanos + 1000L * i);
        });

    String[] names = IntStream.range(0, CALLS).mapToObj(i -> "a/" + i).toArray(String[]::new);
    var sampled = new HotObjects[1];
    measure(
        "hottest objects, sampled",
        i -> {
          sampled[0] = i == 0 ? new HotObjects(0) : sampled[0];
          sampled[0].count(names[i]);
        });
    Map<String, Long> exact = new HashMap<>();
    measure(
        "hottest objects, every call counted",
        i -> {
          if (i == 0) {
            exact.clear();
          }
          exact.merge(names[i], 1L, Long::sum);
        });

    var tracing = new Tracing(tracer(Sampler.alwaysOn()), 0, Integer.MAX_VALUE, System::nanoTime);
    measure("a call that is not traced", _ -> tracing.startAtEdge(null, null).end());
    Tracer declining = tracer(Sampler.alwaysOff());
    measure(
        "the same, left to the SDK's sampler", _ -> declining.spanBuilder("").startSpan().end());
    measure(
        "a traced write's four spans, without their export",
        _ -> {
          Span call = tracing.startAtEdge(SAMPLED, null);
          Span serve = tracing.continueTrace(Tracing.contextOf(call), "serve");
          tracing.startChild(serve, "turn").end();
          tracing.startChild(serve, "commit").end();
          serve.end();
          call.end();
        });
  }

  private static Tracer tracer(Sampler sampler) {
    var discard = SimpleSpanProcessor.create(SpanExporter.composite());
    return SdkTracerProvider.builder()
        .setSampler(sampler)
        .addSpanProcessor(discard)
        .build()
        .get("");
  }

  private static void measure(String what, IntConsumer call) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] nanos = new long[ROUNDS];
    long bytes = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int i = 0; i < CALLS; i++) {
        call.accept(i);
      }
      nanos[round] = (threads.getCurrentThreadCpuTime() - startNanos) / CALLS;
      bytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / CALLS;
    }
    Arrays.sort(nanos);
    System.out.printf("%s: %d ns, %d bytes%n", what, nanos[ROUNDS / 2], bytes);
  }
}

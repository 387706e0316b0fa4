package io.tenure.telemetry;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SpanLimits;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.Map;

/**
 * Sends spans to a collector by OTLP over HTTP, from a thread of its own. Spans wait in a bounded
 * queue, and are dropped if it is full, so a collector that is slow or down never holds up a call.
 */
public final class TraceExport {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MOST_QUEUED_SPANS = 8192;
  private static final int LONGEST_ATTRIBUTE = 512;

  private final SdkTracerProvider provider;

  /**
   * @param endpoint the collector's base URL, such as {@code http://localhost:4318}
   * @throws IllegalArgumentException if that is not an HTTP or HTTPS URL
   */
  public TraceExport(NodeInfo node, String endpoint, Map<String, String> headers) {
    var exporter =
        OtlpHttpSpanExporter.builder()
            .setEndpoint(endpoint.replaceFirst("/*(/v1/traces)?$", "") + "/v1/traces")
            .setHeaders(() -> headers)
            .build();
    Resource resource =
        Resource.getDefault().toBuilder()
            .put("service.name", "tenure")
            .put("service.instance.id", node.getId())
            .put("cloud.region", node.getRegion())
            .build();
    provider =
        SdkTracerProvider.builder()
            .setResource(resource)
            .setSpanLimits(
                SpanLimits.builder().setMaxAttributeValueLength(LONGEST_ATTRIBUTE).build())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter)
                    .setScheduleDelay(INTERVAL)
                    .setMaxQueueSize(MOST_QUEUED_SPANS)
                    .build())
            .build();
  }

  public Tracing tracing(double ratio, int tracesPerSecond) {
    return new Tracing(provider.get("io.tenure"), ratio, tracesPerSecond, System::nanoTime);
  }

  /** Sends what is queued, and waits a second at most. */
  public void flush() {
    provider.forceFlush().join(1, SECONDS);
  }
}

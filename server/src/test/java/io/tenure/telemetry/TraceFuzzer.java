package io.tenure.telemetry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.tenure.fuzz.Piece;
import io.tenure.wire.TraceContext;

/**
 * Any bytes as a client's traceparent and, after a line feed, its tracestate. What the edge then
 * sends to a host must be short and well formed.
 */
public final class TraceFuzzer {
  private static final Tracer TRACER =
      SdkTracerProvider.builder()
          .addSpanProcessor(SimpleSpanProcessor.create(SpanExporter.composite()))
          .build()
          .get("");

  private TraceFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    String[] headers = new String(Piece.expanded(input), ISO_8859_1).split("\n", 2);
    var tracing = new Tracing(TRACER, 1, 1, () -> 0);
    Span span = tracing.startAtEdge(headers[0], headers.length > 1 ? headers[1] : null);
    if (span.isRecording()) {
      TraceContext sent = Tracing.contextOf(span);
      assertThat(sent.getParent()).matches("00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");
      assertThat(sent.getState()).matches("[ -~]{0,512}");
      assertThat(tracing.continueTrace(sent, "serve").getSpanContext().getTraceId())
          .isEqualTo(span.getSpanContext().getTraceId());
    }
  }
}

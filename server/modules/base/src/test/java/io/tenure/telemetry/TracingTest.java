package io.tenure.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.tenure.wire.TraceContext;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TracingTest {
  private static final String TRACE = "0af7651916cd43dd8448eb211c80319c";
  private static final String SAMPLED = "00-" + TRACE + "-b7ad6b7169203331-01";
  private static final String UNSAMPLED = "00-" + TRACE + "-b7ad6b7169203331-00";

  private long nowNanos = Long.MAX_VALUE - 1;

  private Tracing tracing(double ratio, int tracesPerSecond) {
    var discard = SimpleSpanProcessor.create(SpanExporter.composite());
    return new Tracing(
        SdkTracerProvider.builder().addSpanProcessor(discard).build().get(""),
        ratio,
        tracesPerSecond,
        () -> nowNanos);
  }

  @Test
  void clientAsksForATrace_itsIdAndStateReachTheNextNode() {
    Tracing tracing = tracing(0, 100);

    TraceContext sent = Tracing.contextOf(tracing.startAtEdge(SAMPLED, "vendor=x"));

    assertThat(sent.getParent()).startsWith("00-" + TRACE).isNotEqualTo(SAMPLED);
    assertThat(sent.getState()).isEqualTo("vendor=x");
    assertThat(tracing.continueTrace(sent, "serve").getSpanContext().getTraceId()).isEqualTo(TRACE);
  }

  @Test
  void clientSaysNotToTrace_theRatioDoesNotOverruleIt() {
    assertThat(tracing(1, 100).startAtEdge(UNSAMPLED, null)).isSameAs(Tracing.UNTRACED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00-" + TRACE,
        "00-00000000000000000000000000000000-b7ad6b7169203331-01",
        "ff-" + TRACE + "-b7ad6b7169203331-01",
        "00-" + TRACE + "-b7ad6b716920333\ud800-01",
        SAMPLED + "-more"
      })
  void traceparentIsMalformed_countsAsNone(String traceparent) {
    assertThat(tracing(0, 100).startAtEdge(traceparent, "=")).isSameAs(Tracing.UNTRACED);

    Span drawn = tracing(1, 100).startAtEdge(traceparent, "=");
    assertThat(drawn.isRecording()).isTrue();
    assertThat(drawn.getSpanContext().getTraceId()).isNotEqualTo(TRACE);
  }

  @Test
  void clientsAskForEveryCall_onlySoManyASecondAreTraced() {
    Tracing tracing = tracing(0, 10);

    assertThat(tracedOf(1000, tracing)).isEqualTo(10);
    nowNanos += 500_000_000;
    assertThat(tracedOf(1000, tracing)).isEqualTo(5);
    nowNanos += 60_000_000_000L;
    assertThat(tracedOf(1000, tracing)).isEqualTo(10);
  }

  private static long tracedOf(int calls, Tracing tracing) {
    return IntStream.range(0, calls)
        .filter(_ -> tracing.startAtEdge(SAMPLED, null).isRecording())
        .count();
  }
}

package io.tenure.telemetry;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.TracerProvider;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.tenure.wire.TraceContext;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Starts OpenTelemetry spans, and carries W3C trace context between nodes.
 *
 * <p>The edge decides whether a call is traced. If it is not, every stage holds {@link #UNTRACED}
 * in place of a span, so nothing is allocated for it and nothing more is sent between the nodes.
 */
public final class Tracing {
  public static final Span UNTRACED = Span.getInvalid();
  public static final Tracing OFF = new Tracing(TracerProvider.noop().get(""), 0, 0, () -> 0);

  private static final W3CTraceContextPropagator W3C = W3CTraceContextPropagator.getInstance();
  private static final String PARENT = "traceparent";
  private static final String STATE = "tracestate";

  /** The W3C recommendation lets a longer {@code tracestate} be dropped. */
  private static final int LONGEST_STATE = 512;

  /** The flags are the last two of the 55 characters that every version has. */
  private static final int LAST_FLAG_DIGIT = 54;

  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private static final TextMapGetter<TraceContext> FIELDS =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(TraceContext context) {
          return List.of(PARENT, STATE);
        }

        @Override
        public String get(TraceContext context, String key) {
          return key.equals(PARENT) ? context.getParent() : context.getState();
        }
      };

  private final Tracer tracer;
  private final double ratio;
  private final long nanosPerTrace;
  private final LongSupplier nanoTime;

  /** A token bucket, kept as the time at which it will be full again. */
  private final AtomicLong fullAtNanos;

  /**
   * @param ratio the share of calls to trace among those that come with no trace context
   * @param tracesPerSecond the most that an edge starts, since any client may ask for a trace
   */
  public Tracing(Tracer tracer, double ratio, int tracesPerSecond, LongSupplier nanoTime) {
    this.tracer = tracer;
    this.ratio = ratio;
    this.nanosPerTrace = tracesPerSecond == 0 ? 0 : Math.max(1, BURST_NANOS / tracesPerSecond);
    this.nanoTime = nanoTime;
    this.fullAtNanos = new AtomicLong(nanoTime.getAsLong());
  }

  public boolean isOn() {
    return nanosPerTrace != 0;
  }

  /**
   * Decides whether a client's call is traced, and if so starts the edge's span for it.
   *
   * @param traceparent as the client sent it, or null. One that is malformed counts as none
   * @param tracestate the same
   */
  public Span startAtEdge(String traceparent, String tracestate) {
    if (!isOn()) {
      return UNTRACED;
    }
    boolean hasFlags = traceparent != null && traceparent.length() > LAST_FLAG_DIGIT;
    boolean isAsked = hasFlags && Character.digit(traceparent.charAt(LAST_FLAG_DIGIT), 16) % 2 == 1;
    boolean isDrawn = ThreadLocalRandom.current().nextDouble() < ratio;
    if ((!isAsked && !isDrawn) || !hasToken()) {
      return UNTRACED;
    }
    // Only now is the header parsed, so a call that is not traced never pays for that.
    TraceContext.Builder given = TraceContext.newBuilder().setParent(hasFlags ? traceparent : "");
    if (tracestate != null && tracestate.length() <= LONGEST_STATE) {
      given.setState(tracestate);
    }
    Context parent = extract(given.build());
    SpanContext clients = Span.fromContext(parent).getSpanContext();
    if (clients.isValid() ? !clients.isSampled() : !isDrawn) {
      return UNTRACED;
    }
    takeToken();
    return tracer.spanBuilder("call").setSpanKind(SpanKind.SERVER).setParent(parent).startSpan();
  }

  /** Starts a span whose parent is on another node. */
  public Span continueTrace(TraceContext parent, String name) {
    return isOn()
        ? tracer
            .spanBuilder(name)
            .setSpanKind(SpanKind.SERVER)
            .setParent(extract(parent))
            .startSpan()
        : UNTRACED;
  }

  /** Returns {@link #UNTRACED} if the parent is not being recorded. */
  public Span startChild(Span parent, String name) {
    return parent.isRecording()
        ? tracer.spanBuilder(name).setParent(Context.root().with(parent)).startSpan()
        : UNTRACED;
  }

  /** What another node needs in order to continue the trace under this span. */
  public static TraceContext contextOf(Span span) {
    TraceContext.Builder context = TraceContext.newBuilder();
    W3C.inject(
        Context.root().with(span),
        context,
        (into, key, value) -> {
          if (key.equals(PARENT)) {
            into.setParent(value);
          } else {
            into.setState(value);
          }
        });
    return context.build();
  }

  private static Context extract(TraceContext context) {
    return W3C.extract(Context.root(), context, FIELDS);
  }

  private boolean hasToken() {
    return fullAtNanos.get() + nanosPerTrace - nanoTime.getAsLong() <= BURST_NANOS;
  }

  /** Threads that race may overdraw the bucket. The debt is then paid before the next trace. */
  private void takeToken() {
    long nowNanos = nanoTime.getAsLong();
    fullAtNanos.updateAndGet(full -> (full - nowNanos > 0 ? full : nowNanos) + nanosPerTrace);
  }
}

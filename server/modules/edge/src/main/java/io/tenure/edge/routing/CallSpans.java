package io.tenure.edge.routing;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.tenure.edge.Answerable;
import io.tenure.edge.Invocation;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Call;

/** Fills in the edge's span of a traced call. For any other call, these methods do nothing. */
public final class CallSpans {
  private CallSpans() {}

  /** Returns what passes the result on, and then ends the span. */
  public static Answerable endingAfter(Invocation invocation, Answerable to) {
    Span span = invocation.span();
    if (!span.isRecording()) {
      return to;
    }
    String[] typeAndName = invocation.object().split("/", 2);
    span.updateName(typeAndName[0] + "." + invocation.method())
        .setAttribute("tenure.type", typeAndName[0])
        .setAttribute("tenure.name", typeAndName[1])
        .setAttribute("tenure.method", invocation.method());
    return (tag, result) -> {
      to.answer(tag, result);
      span.setAttribute("tenure.code", result.code().word);
      if (result.code().httpStatus >= 500) {
        span.setStatus(StatusCode.ERROR, result.code().word);
      }
      span.end();
    };
  }

  /** Each attempt is an event of the span, and carries the trace to its host. */
  static void attempt(Invocation invocation, Call.Builder call, int shard) {
    Span span = invocation.span();
    if (span.isRecording()) {
      span.addEvent("attempt", Attributes.builder().put("tenure.shard", shard).build());
      call.setTrace(Tracing.contextOf(span));
    }
  }
}

package io.tenure.host.usage;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Scope;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * The spans of one traced call on its host: "serve" from arrival to reply, and within it each
 * "turn" and the "commit". What lies between them is time spent on the lease, on loads or in a
 * queue.
 */
public final class CallTrace {
  private final Tracing tracing;
  private final Span serve;
  private Span commit = Tracing.UNTRACED;

  public CallTrace(Tracing tracing, Call call) {
    this.tracing = tracing;
    this.serve = tracing.continueTrace(call.getTrace(), "serve");
    int slash = call.getObject().indexOf('/');
    serve
        .setAttribute("tenure.type", call.getObject().substring(0, Math.max(0, slash)))
        .setAttribute("tenure.name", call.getObject().substring(slash + 1))
        .setAttribute("tenure.method", call.getMethod())
        .setAttribute("tenure.shard", call.getShard());
  }

  /** The span is current while the code runs, so that what it logs carries the trace's id. */
  public <T> Supplier<T> aroundTurn(Supplier<T> code) {
    return () -> {
      Span turn = tracing.startChild(serve, "turn");
      try (Scope _ = turn.makeCurrent()) {
        return code.get();
      } finally {
        turn.end();
      }
    };
  }

  /** For a call that the turn makes to another object, whose spans then lie within "serve". */
  public void passOn(Call.Builder outgoing) {
    if (serve.isRecording()) {
      outgoing.setTrace(Tracing.contextOf(serve));
    }
  }

  /** The span lasts until the reply, which leaves as soon as the commit is durable. */
  public void committing(long sequence, long batch, int bytes) {
    commit =
        tracing
            .startChild(serve, "commit")
            .setAttribute("tenure.sequence", sequence)
            .setAttribute("tenure.batch", batch)
            .setAttribute("tenure.bytes", bytes);
  }

  public void replied(Reply.Builder reply) {
    if (reply.getStatus() == Status.INTERRUPTED) {
      commit.setStatus(StatusCode.ERROR, "the tenancy ended before the commit was acknowledged");
    } else if (reply.getStatus() == Status.OBJECT_FAILED) {
      serve.setStatus(StatusCode.ERROR, "the object failed");
    }
    commit.end();
    serve
        .setAttribute("tenure.code", reply.getStatus().name().toLowerCase(Locale.ROOT))
        .setAttribute("tenure.epoch", reply.getEpoch())
        .end();
  }
}

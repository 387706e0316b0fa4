package io.tenure.edge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.routing.RoutedCall;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallRouter;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lends an edge's routing to one loop of a host, so that its objects reach others just as clients
 * do, but through no edge. The {@link Lane} is made at the first call, so a host whose objects
 * never send anything does not pay for it.
 */
public final class HostLane implements CallRouter, Receiver {
  private final Context context;
  private final Hints hints;
  private final Budgets budgets;
  private Lane lane;

  public HostLane(Context context, Hints hints, Budgets budgets) {
    this.context = context;
    this.hints = hints;
    this.budgets = budgets;
  }

  @Override
  public void route(Call call, BooleanSupplier maySend, Consumer<Reply> then) {
    lane = lane != null ? lane : new Lane(context, hints, budgets);
    long startedNanos = context.nanoTime();
    var invocation =
        new Invocation(
            call.body(),
            false,
            "",
            call.getQuorum(),
            CallerInfo.getDefaultInstance(),
            Tracing.UNTRACED,
            List.of(),
            "");
    RoutedCall.Arrival arrival =
        (result, reply, _) ->
            context.loop().execute(() -> then.accept(reply != null ? reply : unanswered(result)));
    var routed = new RoutedCall(lane.router(), invocation, null, arrival);
    if (call.getOrigin().hasCallNumber()) {
      routed.waitForSlowHost();
    }
    routed.startChecked(
        attempt -> {
          long spentMillis = NANOSECONDS.toMillis(context.nanoTime() - startedNanos);
          int leftMillis = (int) (call.getTimeLeftMillis() - spentMillis);
          // The key is the host's own choice, even if it is empty: a message needs none.
          attempt.setOrigin(call.getOrigin()).setBody(call.body()).setEdgeKey(false);
          attempt.setRivalKey(call.getRivalKey()).setMarkerKey(call.getMarkerKey());
          attempt.setTimeLeftMillis(Math.min(leftMillis, attempt.getTimeLeftMillis()));
          if (call.hasTrace()) {
            attempt.setTrace(call.getTrace());
          }
          return leftMillis > 0 && maySend.getAsBoolean();
        });
  }

  private static Reply unanswered(Result result) {
    return Reply.newBuilder().setStatus(Status.INTERRUPTED).setValue(result.value()).build();
  }

  @Override
  public void receive(Address from, Message message) {
    if (lane != null) {
      lane.receive(from, message);
    }
  }

  @Override
  public void linkLost(String node) {
    if (lane != null) {
      lane.linkLost(node);
    }
  }
}

package io.tenure.edge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.routing.RoutedCall;
import io.tenure.edge.routing.Router;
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
    new ObjectCall(lane.router(), call, maySend, then).start();
  }

  private static final class ObjectCall extends RoutedCall {
    private final Call call;
    private final BooleanSupplier maySend;
    private final Consumer<Reply> then;
    private final long askedNanos;

    ObjectCall(Router router, Call call, BooleanSupplier maySend, Consumer<Reply> then) {
      super(
          router,
          new Invocation(
              call.body(),
              false,
              "",
              call.getQuorum(),
              CallerInfo.getDefaultInstance(),
              Tracing.UNTRACED,
              List.of(),
              ""));
      this.call = call;
      this.maySend = maySend;
      this.then = then;
      this.askedNanos = router.context.nanoTime();
    }

    @Override
    protected boolean prepare(Call.Builder attempt) {
      long spentMillis = NANOSECONDS.toMillis(router.context.nanoTime() - askedNanos);
      int leftMillis = (int) (call.getTimeLeftMillis() - spentMillis);
      // The key is the host's own choice, even if it is empty: a message needs none.
      attempt.setOrigin(call.getOrigin()).setBody(call.body()).setEdgeKey(false);
      attempt.setRivalKey(call.getRivalKey()).setMarkerKey(call.getMarkerKey());
      attempt.setTimeLeftMillis(Math.min(leftMillis, attempt.getTimeLeftMillis()));
      if (call.hasTrace()) {
        attempt.setTrace(call.getTrace());
      }
      return leftMillis > 0 && maySend.getAsBoolean();
    }

    @Override
    protected boolean areAttemptsAlike() {
      return false;
    }

    @Override
    protected boolean waitsForSlowHost() {
      return call.getOrigin().hasCallNumber();
    }

    @Override
    protected void arrived(Result result, Reply reply) {
      router.context.loop().execute(() -> then.accept(reply != null ? reply : unanswered(result)));
    }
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
  public void receiveAll(Address from, List<Message> messages) {
    if (lane != null) {
      lane.receiveAll(from, messages);
    }
  }

  @Override
  public void linkLost(String node) {
    if (lane != null) {
      lane.linkLost(node);
    }
  }
}

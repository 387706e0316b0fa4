package io.tenure.host.calls;

import io.tenure.host.Messaging;
import io.tenure.host.Replies;
import io.tenure.host.Request;
import io.tenure.host.TurnPlan;
import io.tenure.host.object.Activation;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Finds cycles that no single chain of calls shows, as when two objects call each other at the same
 * moment for two different clients. This is edge chasing.
 *
 * <p>An object that waits, and has another object's call queued behind that, asks its callee whom
 * that is waiting for, and so on. If the answers lead back to it, it refuses the queued call that
 * closes the cycle. Each answer vouches that the previous object's call is still open there, so a
 * reply that is merely on its way is not taken for a wait.
 */
public final class DeadlockProbe {
  /** The answer of an object that is not waiting, given in an ordinary turn. */
  public static final TurnPlan NOT_WAITING = _ -> Reply.newBuilder().setStatus(Status.OK);

  private static final int LONGEST_CYCLE = 32;
  private static final int STEP_MILLIS = 1_000;

  private final Activation activation;
  private final Messaging messaging;
  private final BooleanSupplier isStillWaiting;
  private final List<String> path = new ArrayList<>();

  DeadlockProbe(Activation activation, BooleanSupplier isStillWaiting) {
    this.activation = activation;
    this.messaging = activation.tenancy.shared.messaging();
    this.isStillWaiting = isStillWaiting;
    path.add(activation.object);
  }

  /** Answers a probe at once if the object is waiting, since its turn might never come. */
  public static boolean answerIfWaiting(Activation activation, Request probe) {
    String callee = activation.awaitedCallee();
    if (callee == null || !activation.tenancy.isValid()) {
      return false;
    }
    String previous = probe.call.getOrigin().getObject();
    boolean holdsItsCall =
        activation.openCalls().stream().anyMatch(it -> it.waitingObject().equals(previous));
    probe.reply(Replies.error(Status.OK, holdsItsCall ? callee : ""));
    return true;
  }

  void start(String callee) {
    if (activation.openCalls().stream().skip(1).anyMatch(it -> !it.waitingObject().isEmpty())) {
      visit(callee);
    }
  }

  private void visit(String object) {
    if (object.equals(activation.object)) {
      breakCycle();
    } else if (!object.isEmpty() && !path.contains(object) && path.size() < LONGEST_CYCLE) {
      Call probe =
          Call.newBuilder()
              .setObject(object)
              .setMethod(Methods.WAITS_FOR)
              .setTimeLeftMillis(STEP_MILLIS)
              .setOrigin(ObjectOrigin.newBuilder().setObject(path.getLast()))
              .build();
      path.add(object);
      messaging.router.route(
          probe,
          isStillWaiting,
          reply -> {
            if (reply.getStatus() == Status.OK && isStillWaiting.getAsBoolean()) {
              visit(reply.getValue().toStringUtf8());
            }
          });
    }
  }

  private void breakCycle() {
    activation.refuseQueued(
        it -> it.waitingObject().equals(path.getLast()),
        () -> {
          messaging.cycles.increment();
          return Replies.error(Status.CYCLE, CallAnswer.cycle(path).detail());
        });
  }
}

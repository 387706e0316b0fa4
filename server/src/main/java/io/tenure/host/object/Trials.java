package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.Replies;
import io.tenure.host.Request;
import io.tenure.host.state.StateCache;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Turns;
import io.tenure.wire.Methods;
import io.tenure.wire.Outbox;
import io.tenure.wire.Status;

/**
 * Calls to names that have no home yet. A read is answered from empty state, and a write is only
 * checked, so that neither a read nor a mistake leaves anything behind in the directory.
 */
public record Trials(Turns turns, Outbox outbox) {
  private static final Outcome UNSTOPPABLE = new Outcome.Failed("its code would not stop");
  private static final Outcome NOTHING = new Outcome.Returned(ByteString.EMPTY);

  /** Such a call may be tried only once the name is confirmed to be unused. */
  public static boolean makesInstance(Request request) {
    return !needsHomeUnseen(request) && request.readOnly && !request.isKeyed();
  }

  private static boolean needsHomeUnseen(Request request) {
    String method = request.call.getMethod();
    return method.isEmpty() || Methods.isOperators(method) || request.plan != null;
  }

  public void run(Request request) {
    String method = request.call.getMethod();
    Runnable abandoned = () -> request.reply(Replies.of(UNSTOPPABLE));
    if (needsHomeUnseen(request)) {
      request.reply(Status.NEEDS_HOME);
    } else if (makesInstance(request)) {
      ObjectType.Instance instance = request.type.newInstance(request.call.getObject());
      Turn turn = new Turn(StateCache.knownToBeEmpty(), 0);
      turns.run(
          request.kind(),
          () -> instance.run(method, request.arguments(), turn),
          outcome -> {
            if (turn.wantedCall() != null) {
              // Only an object with a lease may call another.
              request.reply(Status.NEEDS_HOME);
            } else {
              request.reply(Replies.ifRoom(Replies.of(outcome), outbox, request.edge));
            }
          },
          abandoned);
    } else {
      checkArguments(request, abandoned);
    }
  }

  /** Binding them may run the user's code, so it takes a turn, which returns nothing. */
  private void checkArguments(Request request, Runnable abandoned) {
    turns.run(
        request.kind(),
        () ->
            request
                .type
                .check(request.call.getMethod(), request.arguments())
                .map(Outcome.class::cast)
                .orElse(NOTHING),
        outcome -> {
          if (outcome instanceof Outcome.BadArguments) {
            request.reply(Replies.of(outcome));
          } else {
            request.reply(Status.NEEDS_HOME);
          }
        },
        abandoned);
  }
}

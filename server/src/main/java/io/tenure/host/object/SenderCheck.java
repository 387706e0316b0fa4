package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Messaging;
import io.tenure.host.turn.Turn;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * Decides what a stranger is told who repeats an applied HTTP request with other headers. That may
 * be its sender, who signs each attempt afresh, or somebody who is after the first response. So the
 * handler runs again, in a turn that is always rolled back, and the first response is shown only if
 * the handler would have acted on the repeat too.
 */
final class SenderCheck {
  private static final Outcome ROLL_BACK = new Outcome.Rejected("the request is a repeat");
  private static final ByteString WITHHELD =
      ByteString.copyFromUtf8(
          "a request with this idempotency key was applied, and its response cannot be shown"
              + " because the handler does not accept this repeat of it");

  private final KeyRecord first;
  private final Messaging messaging;

  /** Null unless the handler's latest run has accepted the repeat. */
  private volatile ByteString response;

  SenderCheck(KeyRecord first, Messaging messaging) {
    this.messaging = messaging;
    this.first = first;
  }

  /** Notes how a run of the handler has ended, and returns an outcome that saves nothing. */
  Outcome judge(Turn turn, Outcome outcome) {
    response = null;
    if (turn.wantedCall() != null && mayWrite(turn.wantedCall())) {
      // The call is not made, since its callee may do what cannot be rolled back.
      response = first.getValue();
      turn.failWith(ROLL_BACK);
    } else if (outcome instanceof Outcome.Returned(ByteString fresh) && turn.failure() == null) {
      if (Committer.hasEffects(turn)) {
        response = areAlike(statusOf(fresh), statusOf(first.getValue())) ? first.getValue() : null;
      } else if (statusOf(fresh) < 400) {
        // The handler has recognised the repeat by itself, and its answer rests on no lost write.
        response = fresh;
      }
    }
    return outcome instanceof Outcome.Returned ? ROLL_BACK : outcome;
  }

  void answer(Reply.Builder reply) {
    ByteString shown = response;
    if (shown == null) {
      reply.setStatus(Status.KEY_EXPIRED).setValue(WITHHELD);
    } else {
      reply.setStatus(Status.OK).setValue(shown);
    }
  }

  private boolean mayWrite(ObjectCall call) {
    ObjectType callee = messaging.typeOf(call.callee());
    return call.mayWrite() && callee != null && !callee.readOnlyMethods().contains(call.method());
  }

  /** A handler may answer 201 when it creates, and 200 when it then replaces. */
  private static boolean areAlike(int status, int other) {
    return status == other || (status / 100 == 2 && other / 100 == 2);
  }

  private static int statusOf(ByteString answer) {
    return WebCalls.answerIn(answer).map(WebAnswer::getStatus).orElse(500);
  }
}

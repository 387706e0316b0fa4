package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Outcome;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.function.Supplier;

/**
 * Decides what a stranger is told who repeats an applied HTTP request with other headers. That may
 * be its sender, who signs each attempt afresh, or somebody who is after the first response. So the
 * handler runs again, in a turn that is always rolled back, and the first response is shown only if
 * the handler would have acted on the repeat too. Its calls are rolled back with it. An independent
 * call that writes could not be, so the run ends there.
 */
final class SenderCheck {
  private static final Outcome ROLL_BACK = new Outcome.Rejected("the request is a repeat");
  private static final ByteString WITHHELD =
      ByteString.copyFromUtf8(
          "a request with this idempotency key was applied, and its response cannot be shown"
              + " because the handler does not accept this repeat of it");

  private final Request repeat;
  private final KeyRecord first;

  /** Null unless the handler's latest run has accepted the repeat. */
  private volatile ByteString response;

  /** Null unless a run with the first request's ids has given an answer that may hold one. */
  private volatile ByteString doubtful;

  SenderCheck(Request repeat, KeyRecord first) {
    this.repeat = repeat;
    this.first = first;
  }

  /** A run of the handler that notes how it has ended, and whose outcome saves nothing. */
  Supplier<Outcome> around(Supplier<Outcome> handler, Turn turn) {
    boolean hasCalledAWrite = repeat.calls() != null && repeat.calls().needsVotes();
    return () -> {
      response = null;
      Outcome outcome = handler.get();
      if (outcome instanceof Outcome.Returned(ByteString fresh) && turn.failure() == null) {
        judge(fresh, /* hasActed= */ hasCalledAWrite || Committer.hasEffects(turn));
      }
      return outcome instanceof Outcome.Returned ? ROLL_BACK : outcome;
    };
  }

  private void judge(ByteString fresh, boolean hasActed) {
    if (hasActed) {
      response = areAlike(statusOf(fresh), statusOf(first.getValue())) ? first.getValue() : null;
    } else if (repeat.hasDecoyKey()) {
      response = fresh.equals(doubtful) ? fresh : null;
    } else if (statusOf(fresh) < 400) {
      // The handler has recognised the repeat by itself, and its answer rests on no lost write.
      doubtful = mayGiveIdsAway(fresh) ? fresh : null;
      response = doubtful == null ? fresh : null;
    }
  }

  /** The handler has come to an independent call that writes, and that counts as accepting. */
  Outcome endAtIndependentCall() {
    response = first.getValue();
    return ROLL_BACK;
  }

  /** An answer that stays the same with other ids holds none. */
  boolean needsRunWithOtherIds() {
    return response == null && doubtful != null && !repeat.hasDecoyKey();
  }

  void answer(Reply.Builder reply) {
    ByteString shown = response;
    if (shown == null) {
      reply.setStatus(Status.KEY_EXPIRED).setValue(WITHHELD);
    } else {
      reply.setStatus(Status.OK).setValue(shown);
    }
  }

  /** The repeat draws the first request's ids, and a handler may put one into a polite refusal. */
  private boolean mayGiveIdsAway(ByteString fresh) {
    return repeat.hasRandomId() && !withoutStatus(fresh).equals(withoutStatus(first.getValue()));
  }

  private static WebAnswer withoutStatus(ByteString answer) {
    return WebCalls.answerIn(answer).orElse(WebAnswer.getDefaultInstance()).toBuilder()
        .clearStatus()
        .build();
  }

  /** A handler may answer 201 when it creates, and 200 when it then replaces. */
  private static boolean areAlike(int status, int other) {
    return status == other || (status / 100 == 2 && other / 100 == 2);
  }

  private static int statusOf(ByteString answer) {
    return WebCalls.answerIn(answer).map(WebAnswer::getStatus).orElse(500);
  }
}

package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.function.Supplier;

/**
 * Decides what a stranger is told who repeats an applied HTTP request with other headers. That may
 * be its sender, who signs each attempt afresh, or somebody who is after the first response. A host
 * cannot tell whether a handler has accepted a sender, so a repeat is shown only what the handler
 * itself answers to it.
 *
 * <p>The handler runs again, with ids of its own, in a turn that is rolled back with its calls. Its
 * answer is given if it is still true after that: it equals the first response, or it rests on no
 * write and holds no id.
 */
final class SenderCheck {
  private static final Outcome ROLL_BACK = new Outcome.Rejected("the request is a repeat");
  private static final ByteString WITHHELD =
      ByteString.copyFromUtf8(
          "a request with this idempotency key was applied, and its response is shown only to a"
              + " repeat with the same headers, unless the key is a UUIDv7");

  /** An answer that may hold an id, and the key from which the ids of its run followed. */
  private record Doubtful(ByteString response, String decoyKey) {}

  private final Request repeat;
  private final KeyRecord first;

  /** Null unless the answer of the handler's latest run may be shown. */
  private volatile ByteString response;

  private volatile Doubtful doubtful;

  private SenderCheck(Request repeat, KeyRecord first) {
    this.repeat = repeat;
    this.first = first;
  }

  /**
   * Returns the repeat's answer, or null if its handler is to run. It does not run after a refusal,
   * or a stranger could use a refused request's key to try passwords in turns that are never saved.
   */
  static Start begin(Request repeat, KeyRecord first) {
    boolean wasRefused =
        first.getStatus() != Status.OK || answerIn(first.getValue()).getStatus() / 100 == 4;
    if (wasRefused || repeat.mistake() != null) {
      return Start.answer(withhold(Reply.newBuilder()));
    } else if (repeat.senderCheck == null) {
      repeat.senderCheck = new SenderCheck(repeat, first);
      repeat.setDecoyKey(RandomIds.newKey());
    }
    return null;
  }

  /** A stranger who changes nothing must not learn the ids that the key's real sender will get. */
  static boolean wouldShowIdsOfAFreeKey(Request request, Turn turn, Outcome outcome) {
    if (request.senderCheck != null) {
      return request.senderCheck.needsRunWithOtherIds();
    } else if (!request.call.getIsKeyGuessable()
        || !request.hasRandomId()
        || request.standInKey() != null
        || request.mayHaveChangedOthers()) {
      return false;
    }
    return outcome instanceof Outcome.Returned
        ? !Committer.hasEffects(turn) && (request.calls() == null || !request.calls().needsVotes())
        : !(outcome instanceof Outcome.Harmed || outcome instanceof Outcome.Unavailable);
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
    WebAnswer answer = answerIn(fresh);
    if (areAlike(answer, answerIn(first.getValue()))) {
      response = first.getValue();
    } else if (hasActed || answer.getStatus() >= 400) {
      response = null;
    } else if (!repeat.hasRandomId()) {
      response = fresh;
    } else if (doubtful == null || needsRunWithOtherIds()) {
      doubtful = new Doubtful(fresh, repeat.standInKey());
    } else {
      response = fresh.equals(doubtful.response()) ? fresh : null;
    }
  }

  /** An independent call that writes could not be rolled back, so the run ends with no answer. */
  Outcome endAtIndependentCall() {
    response = null;
    return ROLL_BACK;
  }

  /** An answer that stays the same with other ids holds none. */
  boolean needsRunWithOtherIds() {
    return doubtful != null && doubtful.decoyKey().equals(repeat.standInKey());
  }

  void answer(Reply.Builder reply) {
    ByteString shown = response;
    if (shown == null) {
      withhold(reply);
    } else {
      reply.setStatus(Status.OK).setValue(shown);
    }
  }

  private static Reply.Builder withhold(Reply.Builder reply) {
    return reply.setStatus(Status.KEY_EXPIRED).setValue(WITHHELD);
  }

  /** A handler may answer 201 when it creates, and 200 when it then replaces. */
  private static boolean areAlike(WebAnswer fresh, WebAnswer first) {
    boolean areSuccesses = fresh.getStatus() / 100 == 2 && first.getStatus() / 100 == 2;
    return first.equals(
        areSuccesses ? fresh.toBuilder().setStatus(first.getStatus()).build() : fresh);
  }

  private static WebAnswer answerIn(ByteString result) {
    return WebCalls.answerIn(result).orElseGet(() -> WebAnswer.newBuilder().setStatus(500).build());
  }
}

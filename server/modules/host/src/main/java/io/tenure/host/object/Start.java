package io.tenure.host.object;

import io.tenure.host.idempotency.CallRecords;
import io.tenure.runtime.Outcome;
import io.tenure.wire.KeyDraft;
import io.tenure.wire.Reply;

/** What a {@link Work} has decided at the start of its turn. The runner carries it out. */
public sealed interface Start {
  Start RUN_CODE = new RunCode();
  Start AWAIT_KEY = new AwaitKey();

  record RunCode() implements Start {}

  /** Nothing can be decided until storage has said whether the call's key was used. */
  record AwaitKey() implements Start {}

  /** The turn ends as if the object's code had ended so. */
  record End(Outcome outcome) implements Start {}

  /** The turn is committed as it is, with the record unless that is null, and then answered. */
  record Answer(Reply.Builder reply, KeyDraft record) implements Start {}

  static Start answer(Reply.Builder reply) {
    return new Answer(reply, null);
  }

  /** Every repeat under the call's key gets the same reply. */
  static Start recorded(Reply.Builder reply, Request request, Activation activation) {
    return new Answer(reply, CallRecords.of(request, reply, activation.wallMillis()));
  }
}

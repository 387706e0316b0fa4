package io.tenure.host;

import io.tenure.app.Outcome;
import io.tenure.wire.Commit;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Operation;
import io.tenure.wire.Reply;

/** Puts what a turn did into the form that its shard takes. Any thread may do that. */
final class Commits {
  private Commits() {}

  /**
   * Completes the commit, and returns null if it has nothing to save. Refusals and failures are
   * recorded under the key too, or a delayed copy of the call might yet succeed.
   */
  static Operation of(Commit.Builder commit, Request request, Outcome outcome, long wallMillis) {
    if (request.isKeyed() && !(outcome instanceof Outcome.BadArguments)) {
      Reply.Builder reply = Replies.of(outcome);
      commit.setKey(
          KeyRecord.newBuilder()
              .setKey(request.call.getKey())
              .setFingerprint(Fingerprints.of(request.call))
              .setStatus(reply.getStatus())
              .setValue(reply.getValue())
              .setRecordedMillis(wallMillis));
    } else if (!commit.hasStrikes() && commit.getWritesCount() + commit.getEventsCount() == 0) {
      return null;
    }
    Operation operation =
        Operation.newBuilder().setObject(request.call.getObject()).setCommit(commit).build();
    // A message remembers its size, and finding it is cheapest while the parts are in the cache.
    int _ = operation.getSerializedSize();
    return operation;
  }
}

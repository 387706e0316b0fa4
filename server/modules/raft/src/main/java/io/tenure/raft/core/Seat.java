package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;

/** The parts of a replica that outlast its roles. */
record Seat(
    ReplicaId self,
    long electionNanos,
    Ballot ballot,
    ReplicaLog log,
    Mail mail,
    Disk disk,
    Peers peers) {

  Call.Builder newCall(Call.Kind kind) {
    return Call.newBuilder().setKind(kind).setTerm(ballot.term());
  }

  Reply.Builder newReply(Call call, Reply.Verdict verdict) {
    return Calls.replyTo(call, verdict).setTerm(ballot.term());
  }
}

package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.HashMap;
import java.util.Map;

/** A replica's request for the pre-votes or the votes of some voters, for one term. */
final class Canvass {
  final Voters voters;
  final long begunNanos;

  /** Where the log ends of each voter that has agreed. */
  final Map<ReplicaId, Position> grants = new HashMap<>();

  private final Seat seat;
  private final Call.Kind kind;
  private final long term;
  private final long firstId;

  Canvass(Seat seat, Call.Kind kind, long term, Voters voters, long nowNanos) {
    this.seat = seat;
    this.kind = kind;
    this.term = term;
    this.voters = voters;
    this.begunNanos = nowNanos;
    this.firstId = seat.mail().nextId();
  }

  /** Earlier grants are forgotten. Those that are still on their way will count. */
  void ask(long nowNanos) {
    grants.clear();
    for (ReplicaId voter : voters.all()) {
      if (!voter.equals(seat.self())) {
        Call.Builder call =
            Call.newBuilder()
                .setKind(kind)
                .setTerm(term)
                .setPrevious(seat.log().outline.end().toLogEnd())
                .setFromPartialVoter(voters.includePartly(seat.self()));
        seat.mail().call(voter, call, nowNanos);
      }
    }
  }

  void granted(ReplicaId voter, Reply reply) {
    if (reply.getTerm() == term && seat.mail().isSince(firstId, reply)) {
      grants.put(voter, Position.of(reply.getLogEnd()));
    }
  }

  boolean isWon() {
    return voters.haveQuorumOf(voter -> voter.equals(seat.self()) || grants.containsKey(voter));
  }
}

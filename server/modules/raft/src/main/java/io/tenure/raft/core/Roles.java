package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Calls.Checked;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import io.tenure.wire.RaftMessage.Reply.Verdict;
import java.util.List;
import java.util.Set;

/** How a replica comes to follow, to stand and to lead, and whom it votes for. */
final class Roles {
  /** How long a vote may take. A new election need not wait so long. */
  private static final int VOTE_WAIT_ELECTION_TIMEOUTS = 16;

  // It has at most one of these three. With none, it is a follower that knows no leader.
  Following following;
  Canvass election;
  Leading leading;

  private final Seat seat;
  private final Ballot ballot;
  private final Voters founders;

  /**
   * Null unless it is asking for them. A candidate does so without giving up its election, since a
   * voter with a slow disk may still be saving its vote. A voter answers in order. So once a quorum
   * has granted pre-votes for the next term, no vote of theirs is still to come.
   */
  private Canvass preVotes;

  Roles(Seat seat, List<ReplicaId> founders) {
    this.seat = seat;
    this.ballot = seat.ballot();
    this.founders = Voters.of(founders);
  }

  /** Those among which it would stand. */
  Voters voters() {
    Voters voters = seat.log().voters();
    return voters.current().isEmpty() ? founders : voters;
  }

  boolean isFollower() {
    return election == null && leading == null;
  }

  boolean tryToOverride(Voters wanted) {
    boolean isInForce =
        voters().areChanging() == wanted.areChanging()
            && Set.copyOf(voters().current()).equals(Set.copyOf(wanted.current()));
    boolean isChanged = !isInForce && isFollower() && following == null;
    if (isChanged) {
      seat.log().overrideVoters(wanted);
    }
    return isChanged;
  }

  void stepDown(long term) {
    ballot.raiseTo(term);
    if (leading != null) {
      leading.close();
    }
    following = null;
    election = null;
    leading = null;
    preVotes = null;
  }

  /** Returns whether it now follows the sender. If not, the call has been refused. */
  boolean tryToFollow(ReplicaId sender, Call call) {
    boolean hasOtherLeader =
        leading != null || (following != null && !following.leader.equals(sender));
    if (call.getTerm() == ballot.term() && hasOtherLeader) {
      // Only a quorum that has forgotten its votes can cause this. A new term deposes both.
      stepDown(ballot.term() + 1);
    }
    if (call.getTerm() < ballot.term()) {
      refuse(sender, call);
      return false;
    }
    if (call.getTerm() > ballot.term() || !isFollower()) {
      stepDown(call.getTerm());
    }
    if (following == null) {
      following = new Following(seat, sender);
      preVotes = null;
    }
    return true;
  }

  /** The term lets a sender that is behind come back with a higher one. */
  void refuse(ReplicaId sender, Call call) {
    seat.mail().reply(sender, seat.newReply(call, Verdict.NO));
  }

  /** It need not know the candidate, which may be the only one after a move that it has missed. */
  boolean askedForPreVote(ReplicaId candidate, Checked checked) {
    Call call = checked.call();
    boolean isGranted =
        leading == null
            && following == null
            && call.getTerm() >= ballot.term()
            && isUpToDate(checked.previous());
    if (isGranted && call.getFromPartialVoter() && call.getTerm() > ballot.term()) {
      stepDown(call.getTerm()); // See VoterChange.
    }
    return answer(candidate, call, isGranted);
  }

  boolean askedForVote(ReplicaId candidate, Checked checked) {
    Call call = checked.call();
    if (call.getTerm() > ballot.term()) {
      stepDown(call.getTerm());
    }
    boolean isOfThisTerm = call.getTerm() == ballot.term();
    if (isOfThisTerm && ballot.isFree() && isUpToDate(checked.previous())) {
      stepDown(ballot.term());
      ballot.giveTo(candidate);
    }
    return answer(candidate, call, isOfThisTerm && ballot.isGivenTo(candidate));
  }

  private boolean isUpToDate(Position candidatesLog) {
    return !candidatesLog.isBelow(seat.log().outline.end());
  }

  private boolean answer(ReplicaId candidate, Call call, boolean isGranted) {
    if (isGranted) {
      Reply.Builder grant = Calls.replyTo(call, Verdict.YES).setTerm(call.getTerm());
      seat.mail().reply(candidate, grant.setLogEnd(seat.log().outline.end().toLogEnd()));
    } else {
      refuse(candidate, call);
    }
    return isGranted;
  }

  void askForPreVotes(long nowNanos) {
    if (leading != null || !voters().include(seat.self())) {
      return;
    }
    if (preVotes == null || !preVotes.voters.equals(voters())) {
      preVotes = new Canvass(seat, Call.Kind.PRE_VOTE, ballot.term() + 1, voters(), nowNanos);
    }
    preVotes.ask(nowNanos);
    standIfGranted(nowNanos);
  }

  void preVoteGranted(ReplicaId voter, Reply reply, long nowNanos) {
    if (preVotes != null && preVotes.voters.equals(voters())) {
      preVotes.granted(voter, reply);
      standIfGranted(nowNanos);
    }
  }

  private void standIfGranted(long nowNanos) {
    if (preVotes.isWon()) {
      stand(nowNanos);
    }
  }

  /** A partial voter stands only after a pre-vote. */
  boolean toldToStand(Call call, long nowNanos) {
    boolean mayStand =
        call.getTerm() == ballot.term()
            && isFollower()
            && seat.log().matches(call.getPrevious().getIndex(), call.getPrevious().getTerm())
            && voters().include(seat.self())
            && !voters().includePartly(seat.self());
    if (mayStand) {
      stand(nowNanos);
    }
    return mayStand;
  }

  private void stand(long nowNanos) {
    stepDown(ballot.term() + 1);
    ballot.giveTo(seat.self());
    election = new Canvass(seat, Call.Kind.VOTE, ballot.term(), voters(), nowNanos);
    election.ask(nowNanos);
    leadIfElected(nowNanos);
  }

  void voteGranted(ReplicaId voter, Reply reply, long nowNanos) {
    if (election != null) {
      election.granted(voter, reply);
      leadIfElected(nowNanos);
    }
  }

  private void leadIfElected(long nowNanos) {
    if (election.isWon()) {
      lead(nowNanos);
    }
  }

  private void lead(long nowNanos) {
    leading = new Leading(seat, election, nowNanos);
    election = null;
    preVotes = null;
  }

  void beat(long nowNanos) {
    if (leading != null) {
      leading.beat(nowNanos);
    } else if (election != null
        && nowNanos - election.begunNanos > VOTE_WAIT_ELECTION_TIMEOUTS * seat.electionNanos()) {
      stepDown(ballot.term());
    }
  }
}

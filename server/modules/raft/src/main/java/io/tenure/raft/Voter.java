package io.tenure.raft;

import io.tenure.raft.core.Calls;
import io.tenure.raft.core.Calls.Checked;
import io.tenure.raft.core.Raft;
import io.tenure.raft.election.CommittedEntries;
import io.tenure.raft.election.ElectionTimer;
import io.tenure.raft.election.RestartGate;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An admitted replica's part in Raft. Every call and reply passes through here on its way to Raft,
 * and so past the gate's rules and the election timer's. Only the raft loop runs it.
 */
final class Voter {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  private final Engine engine;
  private final Raft raft;
  private final RestartGate gate;
  private final CommittedEntries committed;
  private final BeforeVouchCopy copy;
  private final Supplier<Placement> placement;
  private final String self;
  private final ElectionTimer electionTimer;
  private boolean hasReportedABadCall;

  /** Appends of this term may still be on their way, but they are no sign of a leader. */
  private long resignedTerm;

  private String resignedLeader = "";

  Voter(
      Engine engine, RestartGate gate, CommittedEntries committed, Supplier<Placement> placement) {
    this.engine = engine;
    this.raft = engine.raft;
    this.gate = gate;
    this.committed = committed;
    this.copy = new BeforeVouchCopy(engine, placement);
    this.placement = placement;
    this.self = engine.context.shared().node();
    this.electionTimer = new ElectionTimer(engine.electionNanos, rank(self) == 0, now());
    // An election gets a whole time-out from when the vote leaves, however slow the disk was.
    engine.disk.onVoted = () -> electionTimer.contented(now());
  }

  /** Whether a leader may hand over to it. */
  boolean isFitToLead() {
    return mayStand() && !raft.isPartialVoter();
  }

  private boolean mayStand() {
    return gate.mayStand()
        && !engine.isStuck()
        && !engine.transfers.isInstalling()
        && !engine.context.shared().stopping().get();
  }

  /** How long it has been without a leader's word. */
  long quietNanos() {
    return electionTimer.quietNanos(now());
  }

  void tick() {
    if (raft.leads()) {
      electionTimer.contented(now());
    } else if ((raft.isFollower() || raft.isCandidate()) && electionTimer.isLeaderless(now())) {
      raft.forgetLeader();
      if (mayStand() && electionTimer.takeTurn(ownRank(), now())) {
        raft.askForPreVotes(now());
      }
    }
  }

  void leaderResigned(String leader, long term) {
    if (term == raft.term()) {
      resignedTerm = term;
      resignedLeader = leader;
      electionTimer.leaderResigned(now());
    }
  }

  /** A pre-vote counts only if the replica may stand, as Raft may then do at once. */
  void replied(ReplicaId peer, Reply reply) {
    long nowNanos = now();
    boolean isPreVote =
        reply.getKind() == Call.Kind.PRE_VOTE && reply.getVerdict() == Reply.Verdict.YES;
    boolean counts = !isPreVote || (mayStand() && electionTimer.mayStand(nowNanos));
    if (counts && raft.replied(peer, reply, nowNanos) && reply.getKind() != Call.Kind.APPEND) {
      engine.peerClocks.replied(
          peer.node(), reply.getWallMillis(), raft.askedNanos(reply), nowNanos);
    }
  }

  void called(ReplicaId peer, Call call) {
    Checked checked;
    try {
      checked = Calls.check(call);
    } catch (IllegalArgumentException e) {
      reportOnce(peer, e);
      engine.links.putOff(peer, call);
      return;
    }
    // The node may have had another replica of this group, for which a peer is still calling.
    if (call.getToReplica() != engine.context.self().number()) {
      engine.links.putOff(peer, call);
    } else if (Raft.isAboutTheLog(call.getKind())) {
      calledByLeader(peer, checked);
    } else if (call.getKind() == Call.Kind.PRE_VOTE || call.getKind() == Call.Kind.VOTE) {
      calledByCandidate(peer, checked);
    } else if (call.getKind() == Call.Kind.STAND_NOW && isFitToLead()) {
      raft.called(peer, checked, now());
    }
  }

  private void reportOnce(ReplicaId peer, IllegalArgumentException fault) {
    if (!hasReportedABadCall) {
      hasReportedABadCall = true;
      LOG.warn(
          "Group {}: it has refused a call from {}: {}",
          engine.context.group(),
          peer,
          fault.getMessage());
    }
  }

  private void calledByLeader(ReplicaId peer, Checked checked) {
    Call call = checked.call();
    if (isContradictedBy(checked)) {
      engine.aside(() -> Divergence.recordAndThrow(engine.context.folder()));
      return;
    }
    if (!copy.isReadyFor(checked) || (call.getKind() == Call.Kind.APPEND && !mayTake(call))) {
      engine.links.putOff(peer, call);
      return;
    }
    if (!checked.entries().isEmpty()) {
      engine.proposals.entriesArrive();
    }
    boolean isTaken = raft.called(peer, checked, now());
    if (!raft.follows(peer, call.getTerm())) {
      return;
    }
    if (call.getTerm() != resignedTerm) {
      electionTimer.contented(now());
    }
    engine.transfers.heardOfCommit(call.getCommittedIndex());
    if (isTaken && !checked.entries().isEmpty()) {
      engine.intake.taken(call.getBody().size());
      engine.transfers.followsTheLog();
    } else if (!isTaken && call.getKind() == Call.Kind.INSTALL_CHECKPOINT) {
      engine.transfers.offered(peer.node(), checked.offered());
    }
  }

  /** A probe is put off too, or else the leader would send a window of entries in vain. */
  private boolean mayTake(Call append) {
    return !engine.transfers.isInstalling() && engine.intake.makeRoomFor(append.getBody().size());
  }

  /**
   * A leader of an earlier term may lack committed entries by right. And while a checkpoint is
   * being installed, the log may still hold the uncommitted entries that it replaces.
   */
  private boolean isContradictedBy(Checked checked) {
    return checked.call().getTerm() >= raft.term()
        && !engine.transfers.isInstalling()
        && committed.areContradictedBy(
            checked.previous(), checked.entries(), raft.committedIndex());
  }

  private void calledByCandidate(ReplicaId peer, Checked checked) {
    Call call = checked.call();
    if (!gate.mayVote(call.getTerm(), checked.previous())) {
      raft.refuse(peer, call);
    } else if (call.getKind() == Call.Kind.PRE_VOTE) {
      if (electionTimer.isLeaderless(now())) {
        raft.forgetLeader();
      }
      if (raft.called(peer, checked, now())) {
        holdBackFor(peer.node(), call);
      }
    } else if (raft.called(peer, checked, now())) {
      electionTimer.contented(now());
    }
  }

  /** It has granted this pre-vote. */
  private void holdBackFor(String peer, Call call) {
    int askerRank = call.getFromPartialVoter() ? ElectionTimer.LAST_RANK : rank(peer);
    // A leader that has resigned will probably not hear the answer, so nobody holds back for it.
    boolean willHear = !peer.equals(resignedLeader) || call.getTerm() != resignedTerm + 1;
    if (willHear && call.getFromPartialVoter() && raft.isPartialVoter()) {
      electionTimer.grantedToRival(self.compareTo(peer) < 0, now());
    } else if (willHear) {
      electionTimer.granted(ownRank(), askerRank, now());
    }
  }

  /** A partial voter's election only prepares another, so it waits to see whether it is needed. */
  private int ownRank() {
    return raft.isPartialVoter() ? ElectionTimer.LAST_RANK : rank(self);
  }

  private int rank(String node) {
    return placement.get().rank(node);
  }

  private long now() {
    return engine.nanoTime();
  }
}

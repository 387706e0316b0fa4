package io.tenure.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.CommittedEntries;
import io.tenure.raft.election.ElectionTimer;
import io.tenure.raft.election.RestartGate;
import io.tenure.raft.jraft.RaftCalls;
import io.tenure.raft.jraft.Responder;
import io.tenure.raft.log.LogMatching;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.LogEnd;
import io.tenure.wire.RaftMessage.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * An admitted replica's part in Raft. Every request and reply passes through here on its way to
 * JRaft, and so past the gate's rules and the stagger's. Only the raft loop runs it.
 */
final class Voter {
  /** Nobody waits for a follower to apply, and much of the cost is in waking up to cold caches. */
  private static final long APPLY_EVERY_NANOS = Duration.ofMillis(40).toNanos();

  private static final String COPY_FIRST = "the replica has yet to copy what this would replace";

  private final Engine engine;
  private final RaftServerService raft;
  private final RestartGate gate;
  private final CommittedEntries committed;
  private final BeforeVouchCopy copy;
  private final Supplier<Placement> placement;
  private final String self;
  private final ElectionTimer electionTimer;
  private long appliedNanos;
  private long stoodInTerm;

  /** Appends of this term may still be on their way, but they are no sign of a leader. */
  private long resignedTerm;

  private String resignedLeader = "";

  Voter(
      Engine engine, RestartGate gate, CommittedEntries committed, Supplier<Placement> placement) {
    this.engine = engine;
    this.raft = engine.raft.requests();
    this.gate = gate;
    this.committed = committed;
    this.copy = new BeforeVouchCopy(engine);
    this.placement = placement;
    this.self = engine.context.shared().node();
    this.electionTimer = new ElectionTimer(engine.electionNanos, rank(self) == 0, now());
    this.appliedNanos = now();
  }

  /** Whether a leader may hand over to it. */
  boolean isFitToLead() {
    return mayStand() && !engine.raft.isPartialVoter();
  }

  private boolean mayStand() {
    return gate.mayStand() && !engine.isStuck() && !engine.context.shared().stopping().get();
  }

  /** How long it has been without a leader's word. */
  long quietNanos() {
    return electionTimer.quietNanos(now());
  }

  void tick() {
    noteCandidacy();
    if (engine.raft.leads()) {
      electionTimer.contented(now());
    } else if (engine.raft.mayAskForPreVotes() && electionTimer.isLeaderless(now())) {
      engine.raft.forgetLeader();
      if (mayStand() && electionTimer.takeTurn(ownRank(), now())) {
        engine.raft.askForPreVotes();
      }
    }
  }

  void leaderResigned(String leader, long term) {
    if (term == engine.term()) {
      resignedTerm = term;
      resignedLeader = leader;
      electionTimer.leaderResigned(now());
    }
  }

  /** A candidate gives its voters a time-out before it asks them about a further election. */
  private void noteCandidacy() {
    if (engine.raft.isCandidate() && stoodInTerm != engine.term()) {
      stoodInTerm = engine.term();
      electionTimer.contented(now());
    }
  }

  void replied(String peer, Reply reply) {
    if (engine.raft.leads() && engine.raft.isPartialVoter()) {
      engine.raft.stopCommitting();
    }
    engine.calls.replied(peer, reply, () -> mayStand() && electionTimer.mayStand(now()));
    noteCandidacy();
  }

  void called(Call call, Responder responder) {
    if (call.getChecksum() != RaftCalls.checksum(call.getBody())) {
      responder.sendResponse(Responder.refusal("the request does not match its checksum"));
      return;
    }
    CodedInputStream body = call.getBody().newCodedInput();
    body.enableAliasing(true);
    try {
      switch (call.getKind()) {
        case APPEND -> append(AppendEntriesRequest.parseFrom(body), responder);
        case VOTE -> vote(RequestVoteRequest.parseFrom(body), call, responder);
        case TIMEOUT_NOW -> standNow(TimeoutNowRequest.parseFrom(body), responder);
        case INSTALL_CHECKPOINT -> install(InstallSnapshotRequest.parseFrom(body), responder);
        case DELIVERY_CHECK -> responder.sendResponse(Empty.getDefaultInstance());
        default -> responder.sendResponse(Responder.refusal("unknown request"));
      }
    } catch (IOException e) {
      responder.sendResponse(Responder.refusal("malformed request"));
    }
  }

  /** The node may have had another replica of this group, for which a peer is still calling. */
  private boolean refusesAsMisaddressed(String peerId, Responder responder) {
    boolean isMisaddressed = !engine.raft.isAddressee(peerId);
    if (isMisaddressed) {
      responder.sendResponse(Responder.refusal("this node does not have that replica"));
    }
    return isMisaddressed;
  }

  /**
   * A leader of an earlier term may lack committed entries by right. And while a checkpoint is
   * being installed, the log may still hold the uncommitted entries that it replaces.
   */
  private void stopIfContradicted(long leaderTerm, LongPredicate isContradictedUpTo) {
    if (leaderTerm >= engine.term()
        && !engine.transfers.isInstalling()
        && isContradictedUpTo.test(engine.raft.committedIndex())) {
      throw Divergence.recordIn(engine.context.folder());
    }
  }

  private void install(InstallSnapshotRequest request, Responder responder) {
    if (!refusesAsMisaddressed(request.getPeerId(), responder)) {
      SnapshotMeta last = request.getMeta();
      stopIfContradicted(
          request.getTerm(),
          upTo ->
              committed.areContradictedBy(
                  last.getLastIncludedIndex(), last.getLastIncludedTerm(), upTo));
      if (copy.isReadyFor(request)) {
        engine.transfers.offered(request, engine.term(), responder);
      } else {
        responder.sendResponse(Responder.refusal(COPY_FIRST));
      }
    }
  }

  private void append(AppendEntriesRequest request, Responder responder) {
    if (refusesAsMisaddressed(request.getPeerId(), responder)) {
      return;
    }
    stopIfContradicted(request.getTerm(), upTo -> committed.areContradictedBy(request, upTo));
    if (!copy.isReadyFor(request)) {
      responder.sendResponse(Responder.refusal(COPY_FIRST));
      return;
    }
    long arrivedNanos = now();
    RpcRequestClosure onceSynced =
        new RpcRequestClosure(responder) {
          @Override
          public void sendResponse(Message written) {
            engine.syncs.afterAll(
                () ->
                    responder.sendResponse(
                        written, Reply.newBuilder().setSavingNanos(now() - arrivedNanos)));
          }
        };
    if (request.getEntriesCount() > 0) {
      engine.entriesArrive();
      if (!engine.raft.makeRoomForEntries(request.getData().size(), request.getCommittedIndex())) {
        responder.sendResponse(Responder.refusal("the node has no room for more entries yet"));
        return;
      }
    }
    Message response = raft.handleAppendEntriesRequest(bunched(request), onceSynced);
    if (request.getTerm() == engine.term() && request.getTerm() != resignedTerm) {
      electionTimer.contented(now());
    }
    engine.transfers.heardOfCommit(request.getCommittedIndex());
    if (response == null) {
      engine.transfers.followsTheLog();
    } else if (LogMatching.isMismatch(response)) {
      mismatched(request, (AppendEntriesResponse) response, responder);
    } else {
      responder.sendResponse(response);
    }
  }

  private void mismatched(
      AppendEntriesRequest request, AppendEntriesResponse response, Responder responder) {
    long checkpointIndex = engine.raft.checkpointIndex();
    if (request.getPrevLogIndex() > 0 && request.getPrevLogIndex() < checkpointIndex) {
      append(engine.matching.after(checkpointIndex, request), responder);
    } else {
      long lastIndex = response.getLastLogIndex();
      responder.sendResponse(
          response,
          Reply.newBuilder().setConflict(engine.matching.conflictWith(request, lastIndex)));
    }
  }

  /** Hides how much is committed, which is always safe. The next heartbeat tells at the latest. */
  private AppendEntriesRequest bunched(AppendEntriesRequest request) {
    if (request.getEntriesCount() > 0) {
      if (now() - appliedNanos < APPLY_EVERY_NANOS) {
        return request.toBuilder().setCommittedIndex(0).build();
      }
      appliedNanos = now();
    }
    return request;
  }

  private void vote(RequestVoteRequest request, Call call, Responder responder) {
    if (refusesAsMisaddressed(request.getPeerId(), responder)) {
      return;
    }
    Position candidate = new Position(request.getLastLogTerm(), request.getLastLogIndex());
    if (!gate.mayVote(request.getTerm(), candidate)) {
      responder.sendResponse(noVote());
    } else if (request.getPreVote()) {
      responder.sendResponse(preVote(request.getTerm(), candidate, call, responder.peer()));
    } else {
      Message response = engine.savingVoteOnce(() -> raft.handleRequestVoteRequest(request));
      if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
        electionTimer.contented(now());
        Position own = engine.raft.standing(engine.term(), List.of()).log();
        LogEnd.Builder logEnd = LogEnd.newBuilder().setIndex(own.index()).setTerm(own.term());
        responder.sendResponse(response, Reply.newBuilder().setLogEnd(logEnd));
      } else {
        responder.sendResponse(response);
      }
    }
  }

  /**
   * Not left to JRaft, which refuses a candidate that its own log does not name. After a move that
   * this replica missed, that may be the only candidate there is.
   */
  private RequestVoteResponse preVote(long term, Position candidate, Call call, String peer) {
    Position own = engine.raft.standing(engine.term(), List.of()).log();
    boolean hasLeader =
        engine.raft.leads() || (engine.raft.knowsLeader() && !electionTimer.isLeaderless(now()));
    if (hasLeader || term < engine.term() || candidate.compareTo(own) < 0) {
      return noVote();
    }
    if (call.getFromPartialVoter() && term > engine.term()) {
      engine.raft.stepDown(term, "a partial voter may stand in this term");
    }
    int askerRank = call.getFromPartialVoter() ? ElectionTimer.LAST_RANK : rank(peer);
    // A leader that has resigned will probably not hear this answer, so nobody holds back for it.
    boolean willHear = !peer.equals(resignedLeader) || term != resignedTerm + 1;
    if (willHear && call.getFromPartialVoter() && engine.raft.isPartialVoter()) {
      electionTimer.grantedToRival(self.compareTo(peer) < 0, now());
    } else if (willHear) {
      electionTimer.granted(ownRank(), askerRank, now());
    }
    // A term above the candidate's present one would make it give up.
    return RequestVoteResponse.newBuilder().setTerm(term - 1).setGranted(true).build();
  }

  /** The term lets a candidate that is behind come back with a higher one. */
  private RequestVoteResponse noVote() {
    return RequestVoteResponse.newBuilder().setTerm(engine.term()).setGranted(false).build();
  }

  private void standNow(TimeoutNowRequest request, Responder responder) {
    if (refusesAsMisaddressed(request.getPeerId(), responder)) {
      return;
    }
    Message response =
        isFitToLead()
            ? raft.handleTimeoutNowRequest(request, new RpcRequestClosure(responder))
            : Responder.refusal("not fit to lead");
    if (response != null) {
      responder.sendResponse(response);
    }
  }

  /** A partial voter's election only prepares another, so it waits to see whether it is needed. */
  private int ownRank() {
    return engine.raft.isPartialVoter() ? ElectionTimer.LAST_RANK : rank(self);
  }

  private int rank(String node) {
    return placement.get().rank(node);
  }

  private long now() {
    return engine.context.loop().nanoTime();
  }
}

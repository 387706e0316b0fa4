package io.tenure.raft;

import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import io.tenure.raft.election.ElectionTimer;
import io.tenure.raft.election.RestartGate;
import io.tenure.raft.election.RestartGate.Position;
import io.tenure.raft.jraft.RaftCalls;
import io.tenure.raft.jraft.Responder;
import io.tenure.raft.log.LogMatching;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * An admitted replica's part in Raft. Every request and reply passes through here on its way to
 * JRaft, and so past the gate's rules and the stagger's. Only the raft loop runs it.
 */
final class Voter {
  /** Nobody waits for a follower to apply, and much of the cost is in waking up to cold caches. */
  private static final long APPLY_EVERY_NANOS = Duration.ofMillis(40).toNanos();

  private final Engine engine;
  private final RaftServerService raft;
  private final RestartGate gate;
  private final Supplier<Placement> placement;
  private final String self;
  private final ElectionTimer electionTimer;
  private long appliedNanos;

  Voter(Engine engine, RestartGate gate, Supplier<Placement> placement) {
    this.engine = engine;
    this.raft = engine.raft.requests();
    this.gate = gate;
    this.placement = placement;
    this.self = engine.context.shared().node();
    this.electionTimer = new ElectionTimer(rank(self) == 0, now());
    this.appliedNanos = now();
  }

  boolean isFitToLead() {
    return gate.mayStand() && !engine.isStuck() && !engine.context.shared().stopping().get();
  }

  /** How long it has been without a leader's word. */
  long quietNanos() {
    return electionTimer.quietNanos(now());
  }

  void tick() {
    if (engine.raft.leads()) {
      electionTimer.contented(now());
    } else if (engine.raft.isFollower() && electionTimer.isLeaderless(now())) {
      engine.raft.forgetLeader();
      if (isFitToLead() && electionTimer.takeTurn(rank(self), now())) {
        engine.raft.askForPreVotes();
      }
    }
  }

  void replied(String peer, Reply reply) {
    engine.calls.replied(peer, reply, () -> isFitToLead() && electionTimer.mayStand(now()));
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
        case VOTE -> responder.sendResponse(vote(RequestVoteRequest.parseFrom(body), responder));
        case TIMEOUT_NOW -> standNow(TimeoutNowRequest.parseFrom(body), responder);
        case INSTALL_CHECKPOINT ->
            engine.transfers.offered(
                InstallSnapshotRequest.parseFrom(body), engine.term(), responder);
        case UNKNOWN, UNRECOGNIZED -> responder.sendResponse(Responder.refusal("unknown request"));
      }
    } catch (IOException e) {
      responder.sendResponse(Responder.refusal("malformed request"));
    }
  }

  private void append(AppendEntriesRequest request, Responder responder) {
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
    }
    Message response = raft.handleAppendEntriesRequest(bunched(request), onceSynced);
    if (request.getTerm() == engine.term()) {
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

  private Message vote(RequestVoteRequest request, Responder responder) {
    Position candidate = new Position(request.getLastLogTerm(), request.getLastLogIndex());
    // JRaft's leader grants a pre-vote whenever its slowest follower has been quiet for long.
    boolean unwilling = request.getPreVote() && engine.raft.leads();
    if (unwilling || !gate.mayVote(request.getTerm(), candidate)) {
      // The term lets a candidate that is behind come back with a higher one.
      return RequestVoteResponse.newBuilder().setTerm(engine.term()).setGranted(false).build();
    }
    Message response =
        request.getPreVote()
            ? raft.handlePreVoteRequest(request)
            : raft.handleRequestVoteRequest(request);
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      if (request.getPreVote()) {
        electionTimer.granted(rank(self), rank(responder.peer()), now());
      } else {
        electionTimer.contented(now());
      }
    }
    return response;
  }

  private void standNow(TimeoutNowRequest request, Responder responder) {
    Message response =
        isFitToLead()
            ? raft.handleTimeoutNowRequest(request, new RpcRequestClosure(responder))
            : Responder.refusal("not fit to lead");
    if (response != null) {
      responder.sendResponse(response);
    }
  }

  private int rank(String node) {
    return placement.get().rank(node);
  }

  private long now() {
    return engine.context.loop().nanoTime();
  }
}

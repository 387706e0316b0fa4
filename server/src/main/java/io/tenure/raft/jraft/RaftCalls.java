package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaContext;
import io.tenure.raft.election.JointConsensus;
import io.tenure.raft.log.LogMatching;
import io.tenure.raft.log.Slack;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Call.Kind;
import io.tenure.wire.RaftMessage.Reply;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * The requests that a replica has sent and not yet heard back from. Any thread may send; everything
 * else, JRaft's callbacks included, runs on the raft loop.
 */
public final class RaftCalls {
  private static final class Pending {
    String peer;
    Kind kind;
    Parser<? extends Message> response;
    boolean isPreVote;
    boolean isFromPartialVoter;
    int bytes;
    InvokeCallback done;
    long timeoutNanos;
    long sinceNanos;
  }

  private final ReplicaContext context;
  private final FailureLatch latch;
  private final Slack slack;
  private final LogMatching matching;
  private final RaftNode raft;
  private final AtomicLong nextId;
  private final Map<String, Appends> appends = new ConcurrentHashMap<>();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();

  /**
   * @param firstId random, so that a reply to an earlier start matches no call of this one
   */
  public RaftCalls(
      ReplicaContext context,
      FailureLatch latch,
      Slack slack,
      LogMatching matching,
      RaftNode raft,
      long firstId) {
    this.raft = raft;
    this.matching = matching;
    this.slack = slack;
    this.context = context;
    this.latch = latch;
    this.nextId = new AtomicLong(firstId);
  }

  /** Every call carries one, so that an entry that is damaged on its way is not saved. */
  public static int checksum(ByteString body) {
    CRC32C crc = new CRC32C();
    body.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  /** One replicator's appends keep their order. */
  void send(String peer, Message request, InvokeCallback done, long timeoutMillis) {
    appends
        .computeIfAbsent(peer, _ -> new Appends(peer, this::sendNow, slack, context.loop()))
        .send(request, done, timeoutMillis);
  }

  private void sendNow(String peer, Message request, InvokeCallback done, long timeoutMillis) {
    Pending call = describe(request);
    // A failing leader may still say who should follow it, which promises nothing.
    boolean silenced = latch.isBlown() && call.kind != Kind.TIMEOUT_NOW;
    boolean carriesEntries = request instanceof AppendEntriesRequest a && a.getEntriesCount() > 0;
    boolean isWithheld =
        carriesEntries
            && JointConsensus.mustWithhold((AppendEntriesRequest) request, raft::isVoter);
    if (silenced
        || isWithheld
        || (carriesEntries && !context.shared().window().hasRoom(peer, context.group()))) {
      context.loop().execute(() -> done.complete(null, new RemotingException("not sent")));
      return;
    }
    ByteString body = request.toByteString();
    Call.Builder message =
        Call.newBuilder().setKind(call.kind).setBody(body).setChecksum(checksum(body));
    call.isFromPartialVoter = call.isPreVote && raft.isPartialVoter();
    message.setFromPartialVoter(call.isFromPartialVoter);
    call.peer = peer;
    call.done = done;
    call.bytes = body.size();
    call.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    call.sinceNanos = context.loop().nanoTime();
    long id = nextId.getAndIncrement();
    context.shared().window().add(peer, context.group(), call.bytes);
    pending.put(id, call);
    context.send(peer, RaftMessage.newBuilder().setCall(message.setId(id)));
  }

  /** A pre-vote's reply reaches JRaft only if the replica may stand, as JRaft then does at once. */
  public void replied(String peer, Reply reply, BooleanSupplier mayStand) {
    Pending call = pending.get(reply.getId());
    if (call == null || !call.peer.equals(peer)) {
      return;
    }
    forget(reply.getId(), call);
    try {
      Message response =
          reply.hasError()
              ? ErrorResponse.parseFrom(reply.getError())
              : call.response.parseFrom(reply.getBody());
      if (reply.hasConflict() && response instanceof AppendEntriesResponse refusal) {
        response = matching.narrow(refusal, reply.getConflict());
      }
      boolean counts =
          !call.isPreVote
              || (response instanceof RequestVoteResponse vote
                  && (!vote.getGranted()
                      || (mayStand.getAsBoolean()
                          && call.isFromPartialVoter == raft.isPartialVoter())));
      if (counts) {
        call.done.complete(response, null);
      }
    } catch (InvalidProtocolBufferException e) {
      call.done.complete(null, e);
    }
  }

  public void expire(long nowNanos) {
    fail(call -> nowNanos - call.sinceNanos > call.timeoutNanos, "no reply in time");
  }

  public void linkLost(String peer) {
    fail(call -> call.peer.equals(peer), "link lost");
  }

  /** Gives back the window. JRaft has stopped, so nobody is told. */
  public void abandon() {
    pending.forEach(this::forget);
  }

  private void fail(Predicate<Pending> which, String why) {
    // In the order sent, and only those sent so far, since a callback may send more.
    pending.entrySet().stream()
        .filter(entry -> which.test(entry.getValue()))
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            entry -> {
              Pending call = entry.getValue();
              forget(entry.getKey(), call);
              if (!call.isPreVote) { // JRaft would only log it, five times a second.
                call.done.complete(null, new RemotingException(why));
              }
            });
  }

  private void forget(long id, Pending call) {
    pending.remove(id);
    context.shared().window().add(call.peer, context.group(), -call.bytes);
  }

  private static Pending describe(Message request) {
    Pending call =
        switch (request) {
          case AppendEntriesRequest _ -> of(Kind.APPEND, AppendEntriesResponse.parser());
          case RequestVoteRequest _ -> of(Kind.VOTE, RequestVoteResponse.parser());
          case TimeoutNowRequest _ -> of(Kind.TIMEOUT_NOW, TimeoutNowResponse.parser());
          case InstallSnapshotRequest _ ->
              of(Kind.INSTALL_CHECKPOINT, InstallSnapshotResponse.parser());
          default -> throw new IllegalArgumentException("not carried: " + request.getClass());
        };
    call.isPreVote = request instanceof RequestVoteRequest vote && vote.getPreVote();
    return call;
  }

  private static Pending of(Kind kind, Parser<? extends Message> response) {
    Pending call = new Pending();
    call.kind = kind;
    call.response = response;
    return call;
  }
}

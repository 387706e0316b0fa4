package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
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
import io.tenure.wire.LargeMessages;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Call.Kind;
import io.tenure.wire.RaftMessage.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requests that a replica has sent and not yet heard back from. Any thread may send; everything
 * else, JRaft's callbacks included, runs on the raft loop.
 */
public final class RaftCalls {
  private static final Logger LOG = LoggerFactory.getLogger(RaftCalls.class);

  private static final class Pending {
    String peer;
    Call.Builder message;
    boolean hasEntries;
    Kind kind;
    Parser<? extends Message> response;
    boolean isPreVote;
    RequestVoteRequest voteRequest;
    boolean isFromPartialVoter;
    int bytes;
    InvokeCallback done;
    long timeoutNanos;
    long sinceNanos;

    /** An append with entries cannot time out while it may still be queued on the link. */
    boolean mayBeQueued;

    long deadlineNanos;
  }

  public final PeerClocks peerClocks = new PeerClocks();
  private final ReplicaContext context;
  private final FailureLatch latch;
  private final Slack slack;
  private final LogMatching matching;
  private final RaftNode raft;
  private final AtomicLong nextId;
  private final ReplicatorWatchdog watchdog;
  private final FirstProbes firstProbes = new FirstProbes();
  private final Map<String, Appends> appends = new ConcurrentHashMap<>();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();

  private final Map<String, SendBudget.Account> accounts = new ConcurrentHashMap<>();

  /** Only the raft loop uses these. */
  private final Map<String, DeliveryChecks> deliveryChecks = new HashMap<>();

  /** Guarded by this object's monitor, under which JRaft is never called back. */
  private final Map<String, SendWindow<Pending>> windows = new HashMap<>();

  private volatile IntConsumer outstandingLimit = _ -> {};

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
    this.watchdog = new ReplicatorWatchdog(context.loop().nanoTime());
  }

  /** Every call carries one, so that an entry that is damaged on its way is not saved. */
  public static int checksum(ByteString body) {
    return BodyChecksum.of(body);
  }

  /** The listener is told how many appends JRaft may have outstanding, and must only store that. */
  void onOutstandingLimit(IntConsumer listener) {
    outstandingLimit = listener;
  }

  /** One replicator's appends keep their order. */
  void send(String peer, Message request, InvokeCallback done, long timeoutMillis) {
    if (request instanceof AppendEntriesRequest append && Appends.isProbe(append)) {
      Optional<AppendEntriesResponse> known = firstProbes.answer(peer, append);
      if (known.isPresent()) {
        context.loop().execute(() -> done.complete(known.get(), null));
        return;
      }
    }
    boolean hasEntries =
        request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
    appends
        .computeIfAbsent(peer, _ -> new Appends(peer, this::sendNow, slack, context.loop()))
        .send(request, hasEntries ? releasingRoom(peer, done) : done, timeoutMillis);
  }

  private InvokeCallback releasingRoom(String peer, InvokeCallback done) {
    SendBudget.Account account = accountOf(peer);
    long bytes = account.sent();
    return (response, failure) -> {
      account.release(bytes);
      done.complete(response, failure);
    };
  }

  /** Options whose replicators read only the entries that the node's budget has room for. */
  ReplicatorOptions rationed(ReplicatorOptions common) {
    return RationedLog.forEachCopyOf(common, this::accountOf, context.loop());
  }

  private SendBudget.Account accountOf(String peer) {
    SendBudget.Account account =
        accounts.computeIfAbsent(peer, _ -> context.shared().memory().sent().new Account(peer));
    if (latch.isBlown()) {
      account.close();
    }
    return account;
  }

  /** Gives back the room of the requests that will never end. The fuse must have blown. */
  public void close() {
    accounts.values().forEach(SendBudget.Account::close);
  }

  private void sendNow(String peer, Message request, InvokeCallback answer, long timeoutMillis) {
    InvokeCallback done = watched(request, answer);
    Pending call = describe(request);
    // A failing leader may still say who should follow it, which promises nothing.
    boolean silenced = latch.isBlown() && call.kind != Kind.TIMEOUT_NOW;
    call.hasEntries = request instanceof AppendEntriesRequest a && a.getEntriesCount() > 0;
    boolean isWithheld =
        call.hasEntries
            && JointConsensus.mustWithhold((AppendEntriesRequest) request, raft::isVoter);
    if (silenced || isWithheld) {
      context.loop().execute(() -> done.complete(null, new RemotingException("not sent")));
      return;
    }
    ByteString body = LargeMessages.encode(request);
    call.isFromPartialVoter = call.isPreVote && raft.isPartialVoter();
    call.message =
        Call.newBuilder()
            .setKind(call.kind)
            .setHasEntries(call.hasEntries)
            .setFromPartialVoter(call.isFromPartialVoter)
            .setBody(body)
            .setChecksum(checksum(body));
    call.peer = peer;
    call.done = done;
    call.bytes = body.size();
    call.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    if (call.kind == Kind.VOTE && !call.isPreVote) {
      // The candidate's own timer says when a vote is too late.
      call.timeoutNanos *= Tuning.VOTE_WAIT_ELECTION_TIMEOUTS;
    }
    if (call.hasEntries) {
      updateWindow(peer, window -> window.add(call, call.bytes));
    } else {
      transmit(call);
    }
  }

  /** Tells the watchdog of a replicator's request now, and of its end when that comes. */
  private InvokeCallback watched(Message request, InvokeCallback done) {
    return switch (request) {
      case AppendEntriesRequest heartbeat when Appends.isHeartbeat(heartbeat) -> {
        watchdog.heartbeatSent(heartbeat.getPeerId());
        yield (response, failure) -> {
          watchdog.heartbeatEnded(heartbeat.getPeerId());
          done.complete(response, failure);
        };
      }
      case AppendEntriesRequest append ->
          watched(append.getPeerId(), append.getPrevLogIndex() + append.getEntriesCount(), done);
      case InstallSnapshotRequest offer ->
          watched(offer.getPeerId(), offer.getMeta().getLastIncludedIndex(), done);
      default -> done;
    };
  }

  private InvokeCallback watched(String peerId, long lastIndex, InvokeCallback done) {
    watchdog.transferSent(peerId);
    return (response, failure) -> {
      boolean isAccepted =
          (response instanceof AppendEntriesResponse appended && appended.getSuccess())
              || (response instanceof InstallSnapshotResponse installed && installed.getSuccess());
      watchdog.transferEnded(peerId, isAccepted ? lastIndex : 0);
      done.complete(response, failure);
    };
  }

  /** Makes the change, and then sends the appends that there is room for. */
  private synchronized void updateWindow(String peer, Consumer<SendWindow<Pending>> change) {
    SendWindow<Pending> window = windows.computeIfAbsent(peer, _ -> new SendWindow<>());
    change.accept(window);
    for (Pending call; !latch.isBlown() && (call = window.poll()) != null; ) {
      transmit(call);
    }
    int limit = SendWindow.MOST_OUTSTANDING_APPENDS;
    for (SendWindow<Pending> each : windows.values()) {
      limit = Math.min(limit, each.outstandingLimit());
    }
    outstandingLimit.accept(limit);
  }

  private void transmit(Pending call) {
    long id = nextId.getAndIncrement();
    RaftMessage.Builder message = RaftMessage.newBuilder().setCall(call.message.setId(id));
    call.message = null;
    call.sinceNanos = context.loop().nanoTime();
    call.deadlineNanos = call.sinceNanos + call.timeoutNanos;
    call.mayBeQueued = call.hasEntries;
    pending.put(id, call);
    context.send(call.peer, message);
  }

  /** A pre-vote's reply reaches JRaft only if the replica may stand, as JRaft then does at once. */
  public void replied(String peer, Reply reply, BooleanSupplier mayStand) {
    Pending call = pending.get(reply.getId());
    if (call == null || !call.peer.equals(peer)) {
      if (deliveryChecksOf(peer).answered(reply.getId())) {
        startTimeoutsBefore(reply.getId(), peer);
      }
      return;
    }
    pending.remove(reply.getId());
    peerClocks.replied(peer, reply.getWallMillis(), call.sinceNanos, context.loop().nanoTime());
    long travelNanos = context.loop().nanoTime() - call.sinceNanos - reply.getSavingNanos();
    List<Pending> unsent = new ArrayList<>();
    if (call.hasEntries) {
      updateWindow(
          peer,
          window -> {
            window.answered(call.bytes, travelNanos);
            // The follower would refuse all that follow a refused append.
            if (reply.hasError() || reply.hasConflict()) {
              unsent.addAll(window.clear());
            }
          });
    } else if (call.kind == Kind.APPEND) {
      updateWindow(peer, window -> window.heartbeatAnswered(travelNanos));
      failOvertakenBy(call);
    }
    try {
      Message response =
          reply.hasError()
              ? ErrorResponse.parseFrom(reply.getError())
              : call.response.parseFrom(reply.getBody());
      if (reply.hasConflict() && response instanceof AppendEntriesResponse refusal) {
        response = matching.narrow(refusal, reply.getConflict());
      }
      if (reply.hasLogEnd() && response instanceof RequestVoteResponse vote) {
        firstProbes.voted(peer, vote.getTerm(), reply.getLogEnd());
      }
      boolean counts =
          !call.isPreVote
              || (response instanceof RequestVoteResponse vote
                  && (!vote.getGranted()
                      || (mayStand.getAsBoolean()
                          && call.isFromPartialVoter == raft.isPartialVoter())));
      if (counts) {
        if (call.isPreVote && ((RequestVoteResponse) response).getGranted()) {
          raft.preVoteGranted(call.voteRequest);
        }
        call.done.complete(response, null);
      }
    } catch (InvalidProtocolBufferException e) {
      call.done.complete(null, e);
    }
    unsent.forEach(it -> it.done.complete(null, new RemotingException("not sent")));
  }

  /**
   * Heartbeats and probes are answered at once and in order. So an earlier one that is still open
   * was dropped, as by a replica that was starting, and JRaft need not wait seconds to probe again.
   */
  private void failOvertakenBy(Pending answered) {
    fail(
        call ->
            call.kind == Kind.APPEND
                && !call.hasEntries
                && call.peer.equals(answered.peer)
                && call.sinceNanos - answered.sinceNanos < 0,
        "a later call was answered first");
  }

  public void expire(long nowNanos) {
    accounts.values().forEach(SendBudget.Account::tick);
    fail(call -> !call.mayBeQueued && nowNanos - call.deadlineNanos > 0, "no reply in time");
    for (Pending call : pending.values()) {
      if (call.mayBeQueued && deliveryChecksOf(call.peer).isDue(call.sinceNanos, nowNanos)) {
        checkDelivery(call.peer, nowNanos);
      }
    }
  }

  /** It holds the monitor, as the sending of an append does, so that ids show their order. */
  private synchronized void checkDelivery(String peer, long nowNanos) {
    long id = nextId.getAndIncrement();
    deliveryChecksOf(peer).sent(id, nowNanos);
    Call.Builder check = Call.newBuilder().setId(id).setKind(Kind.DELIVERY_CHECK);
    context.send(peer, RaftMessage.newBuilder().setCall(check.setHasEntries(true)));
  }

  private void startTimeoutsBefore(long checkId, String peer) {
    long nowNanos = context.loop().nanoTime();
    pending.forEach(
        (id, call) -> {
          if (call.mayBeQueued && call.peer.equals(peer) && id - checkId < 0) {
            call.mayBeQueued = false;
            call.deadlineNanos = nowNanos + call.timeoutNanos;
          }
        });
  }

  private DeliveryChecks deliveryChecksOf(String peer) {
    return deliveryChecks.computeIfAbsent(peer, _ -> new DeliveryChecks());
  }

  /** See {@link ReplicatorWatchdog}. */
  public void replaceStalledReplicators(long nowNanos) {
    if (!raft.leads()) {
      watchdog.excuseAll();
    }
    for (String peerId : watchdog.takeOverdue(raft.lastIndex(), nowNanos)) {
      if (!accountOf(PeerId.parsePeer(peerId).getIp()).isWaiting()
          && raft.replaceReplicator(peerId)) {
        LOG.warn("Group {}: replication to {} stalled, and starts afresh", context.group(), peerId);
      }
    }
  }

  public void linkLost(String peer) {
    fail(call -> call.peer.equals(peer), "link lost");
  }

  private void fail(Predicate<Pending> which, String why) {
    // In the order sent, and only those sent so far, since a callback may send more.
    List<Pending> failed = new ArrayList<>();
    List<Pending> unsent = new ArrayList<>();
    pending.entrySet().stream()
        .filter(entry -> which.test(entry.getValue()))
        .sorted(Map.Entry.comparingByKey())
        .forEach(entry -> failed.add(pending.remove(entry.getKey())));
    for (Pending call : failed) {
      if (call.hasEntries) {
        updateWindow(
            call.peer,
            window -> {
              window.lost(call.bytes);
              unsent.addAll(window.clear());
            });
      }
    }
    failed.addAll(unsent);
    for (Pending call : failed) {
      if (!call.isPreVote) { // JRaft would only log it, five times a second.
        call.done.complete(null, new RemotingException(why));
      }
    }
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
    if (request instanceof RequestVoteRequest vote) {
      call.voteRequest = vote;
      call.isPreVote = vote.getPreVote();
    }
    return call;
  }

  private static Pending of(Kind kind, Parser<? extends Message> response) {
    Pending call = new Pending();
    call.kind = kind;
    call.response = response;
    return call;
  }
}

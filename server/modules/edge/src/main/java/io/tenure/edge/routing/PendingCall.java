package io.tenure.edge.routing;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * A client's call, from when the edge takes it until it is answered, over however many attempts. It
 * is its own entry in the lane's tables, and holds the one attempt that it has out.
 */
public abstract class PendingCall {
  public final Invocation invocation;
  protected final Router router;

  /** What the lane has counted for this call. */
  final int heldBytes;

  long startedNanos;

  /** It works for another call, which is counted in its place and ends it in time. */
  boolean isWithinAnother;

  /** Its id among the {@link OpenCalls}, or 0. */
  long openId;

  // These two belong to Hosts. The peer is null unless that waits for the attempt's reply.
  long attemptId;
  Peer peer;

  /** That of the attempt that is out, or whose end is being dealt with. Otherwise null. */
  Hint route;

  // These two belong to SharedReads. The list is null while there are none.
  short readSlot = -1;
  List<PendingCall> latecomers;

  private final boolean isEdgeKey;
  private CallBody body;
  private boolean hasUnknownAttempt;
  private boolean finished;
  private int lastShard;

  protected PendingCall(Router router, Invocation invocation) {
    this(router, invocation, /* isSentOnce= */ false);
  }

  /** A call that is not sent again once it {@linkplain #mayHaveRun may have run} needs no key. */
  protected PendingCall(Router router, Invocation invocation, boolean isSentOnce) {
    this.router = router;
    this.invocation = invocation;
    CallBody asked = invocation.body();
    this.heldBytes = asked.arguments().size();
    this.isEdgeKey = !asked.hasKey() && invocation.mayWrite() && !isSentOnce;
    this.body = isEdgeKey ? asked.withKey(router.calls.keys.next()) : asked;
  }

  /** Takes the one and only answer. The reply is null if no host gave one. */
  protected abstract void answered(Result result, Reply reply);

  /** This host has answered the attempt that was out. */
  protected abstract void replied(String host, Reply reply);

  /** Nothing more will be heard of the attempt. If its route is to blame, the hint should go. */
  protected abstract void lost(boolean blameRoute);

  /** Sends a read that was given to {@link SharedReads}. Its answer is for these others too. */
  protected void sendFor(List<PendingCall> others) {
    throw new IllegalStateException("this kind of call is not shared");
  }

  /** A gateway has sent the attempt on by this route. Returns false if that cannot be followed. */
  boolean passedOn(Hint next) {
    return false;
  }

  boolean takesLateReply() {
    return false;
  }

  /** The answer to an attempt that was {@linkplain #lost given up} for taking too long. */
  void repliedLate(Hint lateRoute, Reply reply) {}

  /** Whether a missing answer is to be taken for late rather than lost, as in an overload. */
  boolean mayBeQueued() {
    return false;
  }

  /**
   * Reads what answering it will need, so that the processor fetches that. The sum means nothing.
   */
  protected int touch() {
    return heldBytes + lastShard;
  }

  public final boolean isFinished() {
    return finished;
  }

  protected final boolean mayHaveRun() {
    return hasUnknownAttempt;
  }

  public final boolean hasAttemptOut() {
    return route != null;
  }

  /** Begins an attempt, which must be sent or dropped before the lane begins another. */
  final Call.Builder beginAttempt(int shard) {
    if (route != null) {
      giveUpAttempt();
    }
    lastShard = shard;
    Call.Builder call = router.hosts.newAttempt().setBody(body);
    CallerInfo caller = invocation.caller();
    if (!caller.getSubject().isEmpty()) {
      call.setCaller(caller);
    }
    if (!isEdgeKey && body.hasKey()) {
      CallerKeys.assign(call, caller);
    }
    if (!invocation.bytesArgument().isEmpty()) {
      call.setBytesArgument(invocation.bytesArgument());
    }
    if (!invocation.strings().isEmpty()) {
      call.addAllStringArguments(invocation.strings());
    }
    CallSpans.attempt(invocation, call, shard);
    return call.setShard(shard)
        .setFromQuery(invocation.fromQuery())
        .setEdgeKey(isEdgeKey)
        .setQuorum(invocation.quorum())
        .setTimeLeftMillis(OpenCalls.timeLeftMillis(this, call.getSentNanos()));
  }

  protected final Call.Builder beginAttemptIn(Subscription subscription) {
    return beginAttempt(subscription.shard);
  }

  protected final void sendIn(Subscription subscription, Call.Builder attempt) {
    router.hosts.send(subscription.peer, subscription.route(), attempt, this);
  }

  /** The host's reply has said what became of the attempt. */
  protected final void attemptEnded() {
    route = null;
  }

  protected boolean mayWrite() {
    return invocation.mayWrite();
  }

  /** Stops waiting for the attempt that is out, which may have run or may yet. */
  public void giveUpAttempt() {
    if (route != null) {
      // An attempt for a name with no home is only a trial, and cannot apply.
      hasUnknownAttempt |= invocation.mayWrite() && route.shard() != 0;
      router.hosts.forget(this);
      route = null;
    }
  }

  /** Replaces a key of our own that was refused as too old, if no attempt can have used it. */
  boolean renewKey(Reply reply) {
    if (reply.getStatus() != Status.KEY_EXPIRED || !isEdgeKey || hasUnknownAttempt) {
      return false;
    }
    router.calls.keys.catchUpWith(reply.getKeyClockMillis());
    body = body.withKey(router.calls.keys.next());
    return true;
  }

  public void finish(Code code, Reply reply, String host) {
    router.calls.admission.answered(body, startedNanos, host, reply);
    if (code == Code.KEY_EXPIRED && isEdgeKey) {
      router.calls.keys.catchUpWith(reply.getKeyClockMillis());
      fail(Code.UNAVAILABLE, "the key that the edge gave this call has expired");
      return;
    }
    // These outcomes are recorded under the key, so every other attempt gets the same.
    boolean isRecorded = code == Code.REJECTED || code == Code.OBJECT_FAILED;
    String owner = reply.getEpoch() == 0 ? "" : host;
    hasUnknownAttempt |= reply.getStatus() == Status.CALLEE_TIMED_OUT;
    boolean mayHaveApplied =
        reply.getMayHaveChangedOthers()
            || (code == Code.OK ? mayWrite() : hasUnknownAttempt && !isRecorded);
    // The host does not answer KEY_EXPIRED itself, since that tells an edge that nothing has run.
    Code told =
        reply.getHasOutlivedKey() && code == Code.OBJECT_FAILED && !isEdgeKey
            ? Code.KEY_EXPIRED
            : code;
    finish(
        new Result(
            told, reply.getValue(), owner, reply.getEpoch(), mayHaveApplied, hasUnknownAttempt),
        reply);
  }

  public void fail(Code code, String detail) {
    giveUpAttempt();
    finish(new Result(code, ByteString.copyFromUtf8(detail), "", 0, hasUnknownAttempt), null);
  }

  /** How long ago the edge took it. */
  public final long ageNanos() {
    return router.context.nanoTime() - startedNanos;
  }

  public final void timeOut() {
    giveUpAttempt();
    String cause =
        lastShard != 0 && router.calls.leaders.hasDiskTrouble(lastShard)
            ? ". A disk of its shard is full, or takes no writes"
            : "";
    if (hasUnknownAttempt) {
      fail(Code.TIMEOUT, "the object's owner did not answer in time" + cause);
    } else {
      fail(Code.UNAVAILABLE, "the object cannot be reached just now" + cause);
    }
  }

  /** The reply is null if no host gave one. */
  public void finish(Result result, Reply reply) {
    finished = true;
    if (!isWithinAnother) {
      router.calls.finished(this, result);
    }
    answered(result, reply);
  }
}

package io.tenure.edge.routing;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * A client's call, from when the edge takes it until it is answered, over however many attempts.
 */
public abstract class PendingCall {
  public final Invocation invocation;
  final long startedNanos;

  /** The attempt that is out now, or null. */
  public Hosts.Sent sent;

  /** What the lane has counted for this call. */
  final int heldBytes;

  /** It works for another call, which is counted in its place and ends it in time. */
  boolean isWithinAnother;

  /** Null unless it has been admitted. */
  Chain.Link<PendingCall> amongOpen;

  private final OpenCalls calls;
  private final boolean isEdgeKey;
  private CallBody body;
  private boolean hasUnknownAttempt;
  private boolean finished;
  private int lastShard;

  public PendingCall(Invocation invocation, OpenCalls calls) {
    this.invocation = invocation;
    this.calls = calls;
    this.heldBytes = invocation.arguments().size();
    this.startedNanos = calls.nanoTime();
    this.isEdgeKey = !invocation.body().hasKey() && invocation.mayWrite();
    this.body = isEdgeKey ? invocation.body().withKey(calls.keys.next()) : invocation.body();
  }

  /** Takes the one and only answer. The reply is null if no host gave one. */
  public abstract void answered(Result result, Reply reply);

  public boolean isFinished() {
    return finished;
  }

  public Call.Builder toCall(int shard) {
    lastShard = shard;
    long nowNanos = calls.nanoTime();
    Call.Builder call = Call.newBuilder().setSentNanos(nowNanos).setClockId(calls.clockId);
    call.setBody(body);
    if (!invocation.caller().getSubject().isEmpty()) {
      call.setCaller(invocation.caller());
    }
    if (!isEdgeKey && body.hasKey()) {
      CallerKeys.assign(call, invocation.caller());
    }
    if (!invocation.bytesArgument().isEmpty()) {
      call.setBytesArgument(invocation.bytesArgument());
    }
    if (!invocation.strings().isEmpty()) {
      // Even an empty list would give the call a list of its own.
      call.addAllStringArguments(invocation.strings());
    }
    CallSpans.attempt(invocation, call, shard);
    return call.setShard(shard)
        .setFromQuery(invocation.fromQuery())
        .setEdgeKey(isEdgeKey)
        .setQuorum(invocation.quorum())
        .setTimeLeftMillis(calls.timeLeftMillis(this, nowNanos));
  }

  protected boolean mayWrite() {
    return invocation.mayWrite();
  }

  /** Stops waiting for the attempt that is out, which may have run or may yet. */
  public void giveUpAttempt() {
    if (sent != null) {
      // An attempt for a name with no home is only a trial, and cannot apply.
      hasUnknownAttempt |= invocation.mayWrite() && sent.route().shard() != 0;
      sent.forget();
      sent = null;
    }
  }

  /** Replaces a key of our own that was refused as too old, if no attempt can have used it. */
  boolean renewKey(Reply reply) {
    if (reply.getStatus() != Status.KEY_EXPIRED || !isEdgeKey || hasUnknownAttempt) {
      return false;
    }
    calls.keys.catchUpWith(reply.getKeyClockMillis());
    body = body.withKey(calls.keys.next());
    return true;
  }

  public void finish(Code code, Reply reply, String host) {
    calls.admission.answered(invocation.object(), startedNanos, host, reply);
    if (code == Code.KEY_EXPIRED && isEdgeKey) {
      calls.keys.catchUpWith(reply.getKeyClockMillis());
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
    finish(new Result(told, reply.getValue(), owner, reply.getEpoch(), mayHaveApplied), reply);
  }

  public void fail(Code code, String detail) {
    giveUpAttempt();
    finish(new Result(code, ByteString.copyFromUtf8(detail), "", 0, hasUnknownAttempt), null);
  }

  void timeOut() {
    giveUpAttempt();
    String cause =
        lastShard != 0 && calls.leaders.hasDiskTrouble(lastShard)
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
      calls.finished(this, result);
    }
    answered(result, reply);
  }
}

package io.tenure.host;

import io.tenure.api.Caller;
import io.tenure.api.Json;
import io.tenure.flow.Deadline;
import io.tenure.flow.Limiter;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.calls.WaitingTurn;
import io.tenure.host.idempotency.UsualSpelling;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.usage.CallTrace;
import io.tenure.host.usage.MethodMeters;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallLog;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Envelope;
import io.tenure.wire.FoundKey;
import io.tenure.wire.Keys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.UnfinishedTurn;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A call that the host has taken on, and owes exactly one reply. */
public final class Request {
  public interface Replier {
    void finish(Address edge, Call call, Reply.Builder reply);
  }

  /** Null for a call that the host makes itself. */
  public final Address edge;

  public final Call call;
  public final String typeName;
  public final ObjectType type;
  public final boolean readOnly;

  /** The time that the key carries, or {@link Keys#NO_TIME}. */
  public final long keyMillis;

  /** What storage said about the key; null until it has been asked and has answered. */
  public FoundKey found;

  /** The same for the call's rival key. */
  public FoundKey foundRival;

  /** Null unless a client has written its key in quotes or in capitals. */
  public final UsualSpelling usualSpelling;

  /** How far the tenancy's batches had been applied when storage was asked; -1 if it never was. */
  public long lookedUpAtBatch = -1;

  /** The room that is set aside for {@link #found}, or null. */
  public Limiter.Permit lookupPermit;

  /** Its plan's row has been asked for together with those of other calls. */
  public boolean isLoadedAhead;

  public long queuedNanos;

  /** It is to be dropped as if its deadline had passed. */
  public boolean isGivenUp;

  /** It was given up because its method is overloaded. */
  public boolean isRefused;

  /** Whether the object's code has run for it. The thread that runs that code sets this. */
  public boolean hasRunCode;

  /** Null unless this is a turn for an alarm. */
  public AlarmAttempt alarm;

  /** Null unless the host has a part of its own in this turn. */
  public TurnPlan plan;

  /** Null until the turn has called another object. */
  public WaitingTurn waitingTurn;

  /** The stored row of its turn, or null if there is none. */
  public UnfinishedTurn unfinished;

  /** The stored log of its turn's calls, or null if there is none. */
  public CallLog callLog;

  /** An earlier attempt under its key may have changed another object by calling it. */
  public boolean followsCallingAttempt;

  /** Its key's record says that its turn may be calling other objects. */
  public boolean isRecordedAsUnfinished;

  /** If not null, no code runs, and this is the answer unless the key has one already. */
  public Reply.Builder mistake;

  /** Null unless the call is traced. */
  public CallTrace trace;

  /** For a guess: the name's home, once it has been found. The reply passes it on. */
  int home;

  private final Replier replier;
  private final Deadline deadline;
  private boolean isAnswered;
  private MethodMeters meters;
  private LongSupplier nanoTime;
  private long arrivedNanos;

  public Request(Address edge, Call call, String typeName, ObjectType type, Replier replier) {
    this(edge, call, typeName, type, replier, Deadline.NEVER);
  }

  public Request(
      Address edge,
      Call call,
      String typeName,
      ObjectType type,
      Replier replier,
      Deadline deadline) {
    this.deadline = deadline;
    this.edge = edge;
    this.call = call;
    this.typeName = typeName;
    this.type = type;
    this.readOnly = call.getMethod().isEmpty() || type.readOnlyMethods().contains(call.getMethod());
    this.keyMillis = needsKeyCheck() ? Keys.timeOf(call.getKey()) : Keys.NO_TIME;
    this.usualSpelling = UsualSpelling.of(call);
    this.replier = replier;
  }

  /** Has the call's turns and its reply counted for its method. */
  void measure(MethodMeters methodMeters, LongSupplier clock) {
    meters = methodMeters;
    nanoTime = clock;
    arrivedNanos = clock.getAsLong();
  }

  public void turnTook(long nanos) {
    if (meters != null) {
      meters.turnTook(nanos);
    }
  }

  /**
   * Whether the key is looked up and the outcome recorded. A client's own key counts even for a
   * read, unless its token may only read.
   */
  public boolean isKeyed() {
    boolean readIgnoresKey =
        call.getEdgeKey() || call.hasOrigin() || call.getCaller().getReadOnly();
    return !call.getKey().isEmpty() && !(readOnly && readIgnoresKey);
  }

  /**
   * Whether the key is looked up. An object's read records nothing, but under another jar its
   * method may have written, and a repeat is owed that result.
   */
  public boolean needsKeyCheck() {
    return isKeyed()
        || (call.hasOrigin() && !call.getOrigin().getReadOnly() && !call.getKey().isEmpty());
  }

  /** Whether it is for an alarm, a hook or a message, or was called by such a turn. */
  public boolean isSavedWork() {
    return alarm != null || plan != null || call.getOrigin().getIsSavedWork();
  }

  /** The key that is the same in every attempt at saved work. An alarm may have none yet. */
  public String savedWorkKey() {
    if (plan != null) {
      return plan.callKey();
    }
    return alarm != null ? alarm.callKey() : call.getKey();
  }

  /** It runs no code, and only learns the number of the last event. */
  public boolean isJoin() {
    return call.getMethod().isEmpty();
  }

  /** Whether it is too late to start its turn. Any thread may ask. */
  public boolean isExpired(long nowNanos) {
    return waitingTurn == null && (isGivenUp || deadline.hasPassed(nowNanos));
  }

  /** Whether this attempt or an earlier one may have changed another object by calling it. */
  public boolean mayHaveChangedOthers() {
    return followsCallingAttempt || (waitingTurn != null && waitingTurn.mayHaveChangedOthers());
  }

  public long leftNanos(long nowNanos) {
    return deadline.leftNanos(nowNanos);
  }

  /** The object whose turn waits for this call's answer, or empty. */
  public String waitingObject() {
    return plan == null ? call.getOrigin().getObject() : "";
  }

  /** The subscription that orders it among a room's calls, or null. */
  public Subscriptions.Id subscription() {
    return call.hasOrder() ? new Subscriptions.Id(edge, call.getOrder().getSubscription()) : null;
  }

  public boolean isAnswered() {
    return isAnswered;
  }

  public String kind() {
    return typeName + "." + call.getMethod();
  }

  public Arguments arguments() {
    Arguments planned = plan == null ? null : plan.arguments();
    if (planned != null) {
      return planned;
    }
    return alarm != null
        ? alarm.arguments()
        : new Arguments(
            call.getArguments(),
            call.getFromQuery(),
            this::caller,
            call.getSocket(),
            call.getOrigin().getObject(),
            call.hasOrigin() && plan == null,
            /* report= */ null,
            call.getStringArgumentsList(),
            reading());
  }

  private Arguments.Reading reading() {
    Envelope envelope = call.getOrigin().getEnvelope();
    if (!call.hasOrigin()) {
      return Arguments.Reading.STRICT;
    } else if (envelope.getIsUnchecked()) {
      return Arguments.Reading.AS_WRITTEN;
    }
    return envelope.getWaitsForJar()
        ? Arguments.Reading.AS_STORED_OR_LATER
        : Arguments.Reading.AS_STORED;
  }

  private Optional<Caller> caller() {
    CallerInfo info = call.getCaller();
    return call.hasCaller()
        ? Optional.of(new Caller(info.getSubject(), Json.parse(info.getClaims().toStringUtf8())))
        : Optional.empty();
  }

  public void reply(Reply.Builder reply) {
    isAnswered = true;
    if (waitingTurn != null && reply.getEpoch() == 0) {
      // It is being turned away half done, so nobody may be told that it had no effect.
      reply.clear().setStatus(Status.INTERRUPTED);
    }
    if (mayHaveChangedOthers()) {
      reply.setMayHaveChangedOthers(true);
    }
    if (meters != null) {
      meters.replied(reply.getStatus(), nanoTime.getAsLong() - arrivedNanos);
    }
    if (trace != null) {
      trace.replied(reply);
    }
    replier.finish(edge, call, reply.setHome(home).setIsReadOnly(readOnly && call.hasOrigin()));
    releaseLookupPermit();
  }

  public void releaseLookupPermit() {
    Limiter.Permit permit = lookupPermit;
    lookupPermit = null;
    if (permit != null) {
      permit.release();
    }
  }

  public void reply(Status status) {
    reply(Reply.newBuilder().setStatus(status));
  }
}

package io.tenure.host.object;

import io.tenure.api.Caller;
import io.tenure.api.Json;
import io.tenure.flow.Deadline;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.calls.CallingRequest;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.usage.CallTrace;
import io.tenure.host.usage.MethodMeters;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.WebCalls;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Envelope;
import io.tenure.wire.Keys;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.TurnKeys;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A call that the host has taken on, and owes exactly one reply. Its {@link Work} says what it is
 * for.
 */
public final class Request extends CallingRequest {
  public interface Replier {
    void finish(Address edge, Call call, Reply.Builder reply);
  }

  /** Null for a call that the host makes itself. */
  public final Address edge;

  public final Work work;

  /** Null unless its type has made one, and once its turn has first run. */
  public Forecast forecast;

  private final Replier replier;
  private final Deadline deadline;

  /** These follow from the jar that will run the call. See {@link #bind}. */
  private HostedType type;

  /** Null unless it is one of the type's own. */
  private HostedMethod method;

  private Reply.Builder mistake;
  private boolean isReadOnly;
  private boolean isKeyed;
  private boolean needsKeyCheck;
  private boolean isOrdinary;
  private long keyMillis = Keys.NO_TIME;

  /** Its object as it was found when the call came, or null. */
  private Activation found;

  /** Null unless it is a socket's call. */
  private Subscriptions.State ordering;

  private long queuedNanos;
  private Reply.Builder refusal;
  private int home;
  private boolean isAnswered;
  private boolean startsItsObject;
  private CallTrace trace;
  private MethodMeters meters;

  private long arrivedNanos;

  public Request(Address edge, Call call, Work work, Replier replier, Deadline deadline) {
    super(call);
    this.deadline = deadline;
    this.edge = edge;

    this.work = work;
    this.replier = replier;
  }

  /** A call that the host makes itself. It has no deadline. */
  public static Request ofHost(Call call, Work work, Consumer<Reply.Builder> then) {
    return new Request(null, call, work, (_, _, reply) -> then.accept(reply), Deadline.NEVER);
  }

  /** Its object was not running here when it came. */
  public void markAsStartingItsObject() {
    startsItsObject = true;
  }

  /** Whether it brings an object back, or finishes what another object has begun. */
  public boolean isRecovery() {
    return startsItsObject || work instanceof Work.Deliver || work instanceof Work.Signalled;
  }

  /**
   * Checks the call against the jar that will run it. The jar may have been replaced since the call
   * arrived, and a method that only read may write now.
   */
  public void bind(ObjectType running) {
    if (type == null || !running.equals(type.code)) {
      bind(new HostedType(ObjectNames.typeOf(call.getObject()), running));
    }
  }

  void bind(HostedType running) {
    if (!running.equals(type) && (type == null || !running.code.equals(type.code))) {
      HostedMethod own = running.methodOf(call.body());
      bind(running, own, edge == null ? null : CallCheck.mistakeIn(call, running, own));
    }
  }

  public void bind(HostedType running, HostedMethod own, Reply.Builder mistakeFound) {
    type = running;
    method = own;
    mistake = mistakeFound;
    isReadOnly =
        (own != null && own.isReadOnly)
            || (!isForOwnMethod() && isBuiltInRead(call.getMethod()))
            || isJoin()
            || work instanceof Work.QueryDatabase;
    isOrdinary =
        work instanceof Work.Invoke
            && isForOwnMethod()
            && call.isPlain()
            && !call.getIsKeyGuessable();
    boolean hasKey = call.body().hasKey();
    if (call.hasOrigin()) {
      isKeyed = hasKey && !isReadOnly && !call.getOrigin().hasTransaction();
      needsKeyCheck = isKeyed || (hasKey && !call.getOrigin().getReadOnly());
    } else {
      isKeyed = hasKey && !(isReadOnly && (call.getEdgeKey() || call.getCaller().getReadOnly()));
      needsKeyCheck = isKeyed;
    }
    keyMillis = needsKeyCheck ? timeOfKey() : Keys.NO_TIME;
  }

  @Override
  public ObjectType type() {
    return type == null ? null : type.code;
  }

  HostedType hostedType() {
    return type;
  }

  /** Whether it names one of the type's own methods, and none of the host's. */
  boolean isForOwnMethod() {
    return method != null && !method.looksBuiltIn;
  }

  /** Whether a client calls such a method, with none of a call's rare fields. */
  boolean isOrdinary() {
    return isOrdinary;
  }

  /** Saves a second search for its object. */
  public void foundAt(Activation activation) {
    found = activation;
  }

  /** Its object in this tenancy, or null. */
  public Activation activationIn(Tenancy tenancy) {
    Activation known = found;
    found = null;
    return known != null && known.tenancy.equals(tenancy) && !known.isClosed()
        ? known
        : tenancy.activations.get(call.body());
  }

  public void followOrderOf(Subscriptions.State subscription) {
    ordering = subscription;
  }

  boolean hasLostSubscription() {
    return ordering != null && ordering.hasEnded();
  }

  /** For {@link Response#touch}. */
  int touch() {
    return (int) (arrivedNanos + call.getId())
        + call.recordBytes()
        + (meters == null ? 0 : 1)
        + (calls() == null ? 0 : 1);
  }

  /** If not null, no code runs, and this is the answer unless the key has one already. */
  public Reply.Builder mistake() {
    return mistake;
  }

  @Override
  public boolean isReadOnly() {
    return isReadOnly;
  }

  @Override
  public long keyMillis() {
    return keyMillis;
  }

  /**
   * A client's own key counts even for a read, unless its token may only read. A call in a
   * transaction is applied once without a record.
   */
  @Override
  public boolean isKeyed() {
    return isKeyed;
  }

  /**
   * Whether the key is looked up. An object's call may have been applied under another jar or in an
   * earlier format, and a repeat is owed that result.
   */
  public boolean needsKeyCheck() {
    return needsKeyCheck;
  }

  @Override
  protected boolean keepsIndependentFailures() {
    return work.keepsIndependentFailures(this);
  }

  @Override
  protected AlarmAttempt alarm() {
    return work instanceof Work.Ring(AlarmAttempt alarm) ? alarm : null;
  }

  @Override
  protected boolean isSavedWork() {
    return work.isSaved(this);
  }

  @Override
  protected boolean isOverAfter(Outcome outcome) {
    return work.isOverAfter(outcome);
  }

  @Override
  protected TurnKeys keys() {
    return work.keys(this);
  }

  @Override
  protected TurnKeys independentKeys() {
    return work.independentKeys(this);
  }

  @Override
  protected boolean hasChainedKeys(boolean ifUndecided) {
    return work.hasChainedKeys(this, ifUndecided);
  }

  @Override
  public boolean hasNamedKeys() {
    return work instanceof Work.Planned(var plan) ? plan.hasNamedKeys() : super.hasNamedKeys();
  }

  @Override
  protected boolean hasNewIds(boolean ifUndecided) {
    return work instanceof Work.Planned(var plan)
        ? plan.hasNewIds(ifUndecided)
        : super.hasNewIds(ifUndecided);
  }

  @Override
  protected OutboxAllowance outboxAllowance() {
    return work.outboxAllowance(this);
  }

  /** Whether a client or an object calls a method, and waits for its result. */
  public boolean isForMethod() {
    return work instanceof Work.Invoke || work instanceof Work.Step;
  }

  public boolean isJoin() {
    return work instanceof Work.Join;
  }

  public void queuedAt(long nowNanos) {
    queuedNanos = nowNanos;
  }

  @Override
  public long queuedNanos() {
    return queuedNanos;
  }

  /** It is to be dropped as if its deadline had passed, but with this reply. */
  public void giveUp(Reply.Builder reply) {
    refusal = reply;
  }

  /** Null unless it has been given up. */
  public Reply.Builder refusal() {
    return refusal;
  }

  /** Whether it is too late to start its turn. Any thread may ask. */
  public boolean isExpired(long nowNanos) {
    return !isInMidTurn() && (refusal != null || deadline.hasPassed(nowNanos));
  }

  @Override
  public long leftNanos(long nowNanos) {
    return deadline.leftNanos(nowNanos);
  }

  /** The subscription that orders it among a room's calls, or null. */
  public Subscriptions.Id subscription() {
    return call.hasOrder() ? new Subscriptions.Id(edge, call.subscription()) : null;
  }

  @Override
  public boolean isAnswered() {
    return isAnswered;
  }

  @Override
  public String kind() {
    if (method != null) {
      return method.kind;
    }
    return meters != null ? meters.kind() : type.name + "." + call.getMethod();
  }

  /** The arguments that the call itself carries. */
  public Arguments arguments() {
    if (call.isPlain()) {
      return new Arguments(
          call.getArguments(), call.getFromQuery(), Optional::empty, call.getSocket());
    }
    boolean isResultRead = call.hasOrigin() && !call.getOrigin().hasEnvelope();
    return new Arguments(
        call.getArguments(),
        call.getFromQuery() || call.getStringArgumentsCount() > 0,
        this::caller,
        call.getSocket(),
        call.getOrigin().getObject(),
        isResultRead,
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

  /** Has the call's turns and its reply counted for its method. */
  public void measure(MethodMeters methodMeters, long nowNanos) {
    meters = methodMeters;

    arrivedNanos = nowNanos;
  }

  public void turnTook(long nanos) {
    if (meters != null) {
      meters.turnTook(nanos);
    }
  }

  public void traceWith(Tracing tracing) {
    trace = new CallTrace(tracing, call);
  }

  @Override
  public CallTrace trace() {
    return trace;
  }

  /** For a guess: the name's home has been found. The reply passes it on. */
  public void foundHome(int shard) {
    home = shard;
  }

  public void reply(Reply.Builder reply) {
    reply(reply, meters == null ? 0 : meters.nanoTime());
  }

  void reply(Reply.Builder reply, long nowNanos) {
    isAnswered = true;
    abandonAttempt();
    if (calls() != null && calls().mayHaveChangedOthers() && reply.getEpoch() == 0) {
      // It is being turned away half done, so nobody may be told that it had no effect.
      reply.clear().setStatus(Status.INTERRUPTED);
    }
    if (mayHaveChangedOthers()) {
      reply.setMayHaveChangedOthers(true);
    }
    reply.setHasRandomId(hasRandomId());
    if (meters != null) {
      meters.replied(reply.getStatus(), nowNanos - arrivedNanos);
    }
    if (trace != null) {
      trace.replied(reply);
    }
    replier.finish(edge, call, reply.setHome(home).setIsReadOnly(isReadOnly && call.hasOrigin()));
    releaseLookupPermit();
  }

  public void reply(Status status) {
    reply(Reply.newBuilder().setStatus(status));
  }

  /** Runs code for this call on this thread, unless the object's turns are held back. */
  public Outcome runThrough(CodeGate gate, Supplier<Outcome> code) {
    return gate.run(CodeGate.Kind.TURN, call.getObject(), call.getMethod(), code);
  }

  private static boolean isBuiltInRead(String method) {
    return method.equals(WebCalls.READ)
        || method.equals(StreamCalls.READ)
        || YjsCalls.READS.contains(method);
  }
}

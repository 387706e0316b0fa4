package io.tenure.host.object;

import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.alarms.AlarmOwner;
import io.tenure.host.calls.CallingObject;
import io.tenure.host.calls.CallingTurn;
import io.tenure.host.calls.Decisions;
import io.tenure.host.calls.Participant;
import io.tenure.host.calls.SpentAnswers;
import io.tenure.host.code.CodeVersion;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.outbox.OutboxDispatcher;
import io.tenure.host.outbox.OutboxOwner;
import io.tenure.host.reply.Replies;
import io.tenure.host.rooms.HostPresence;
import io.tenure.host.rooms.KeptInstance;
import io.tenure.host.rooms.PresenceHook;
import io.tenure.host.rooms.RawSockets;
import io.tenure.host.rooms.RoomOwner;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.MessageId;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One object on this host, from its claim to its release: its calls, subscribers and memory. */
public final class Activation extends TimedResident
    implements CallingObject, OutboxOwner, RoomOwner, AlarmOwner {

  public final String object;

  /** These two belong to {@link Activations}. */
  final int hash;

  Activation nextInSlot;

  /** Null until the claim has been granted. */
  private LiveObject live;

  /** Null while there is nothing to run. */
  private TurnRunner runner;

  /** The type as one jar has it, from its first use here to the release. Null until then. */
  private HostedType type;

  /** The latest version of the host's code that is known to have that very type for this object. */
  private CodeVersion version;

  private boolean hasWonClaim;
  private boolean awaitsRelease;
  private boolean called;
  private boolean isKnownAtHome;
  private boolean retiring;
  private boolean closed;
  private int chargedBytes;

  public Activation(Tenancy tenancy, String object) {
    super(tenancy);
    this.object = object;
    this.hash = tenancy.activations.hashOf(object);
    account();
  }

  @Override
  public String object() {
    return object;
  }

  @Override
  public Tenancy tenancy() {
    return tenancy;
  }

  public boolean hasRoomFor(Request request) {
    return runner == null
        || runner.waiting.hasRoomFor(request)
        || (request.work instanceof Work.Signalled && isGranted())
        || runner.woundWait().passesQueue(request);
  }

  /**
   * Reads a little of what a turn needs so many links from here, for the {@link Prefetcher}. The
   * sum means nothing.
   */
  int touch(int depth) {
    int own =
        switch (depth) {
          case 0 -> object.hashCode() + (int) attached.usedSinceCallNanos;
          case 1 -> object.length() + attached.touchSubscriptions();
          default -> 0;
        };
    return own + (live == null ? 0 : live.touch(depth));
  }

  /** It lies in several lines of the processor's cache. */
  int touchItself() {
    return chargedBytes + (int) lastUsedNanos() + (closed ? 1 : 0);
  }

  /** Returns null unless this socket's call is the next of its subscription, which then ends. */
  public Subscriptions.State takeInOrder(Address edge, Call call) {
    Subscriptions.State taken =
        tenancy.shared.subscriptions().takeInOrder(edge, call, attached.latestCaller);
    if (taken != null && !taken.equals(attached.latestCaller)) {
      attach().latestCaller = taken;
    }
    return taken;
  }

  public boolean isGranted() {
    return live != null;
  }

  /** Only calls that are sure of the name's home get this far. A wake-up proves nothing. */
  public boolean isKnownAtHome() {
    return isKnownAtHome;
  }

  /** A wake-up counts as a call here. */
  public boolean hasBeenCalled() {
    return called;
  }

  @Override
  public boolean hasCalls() {
    return runner != null && !runner.waiting.isEmpty();
  }

  private boolean isBusy() {
    return runner != null && runner.isBusy();
  }

  private TurnRunner runner() {
    if (runner == null) {
      runner = tenancy.runners.takeFor(this, live);
    }
    return runner;
  }

  public boolean isInUse() {
    return attached.outbox != null
        || !canSpareLease()
        || (attached.decisions != null && attached.decisions.awaitsConfirmations());
  }

  @Override
  public boolean canSpareLease() {
    return !(hasCalls()
        || isLocked()
        || !attached.subscribers.isEmpty()
        || (attached.outbox != null && !attached.outbox.onlyWaitsForReceivers())
        || (attached.presence != null && attached.presence.isAwaited())
        || (attached.rawSockets != null && attached.rawSockets.isInUse()));
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  public boolean isRetiring() {
    return retiring;
  }

  @Override
  public HostPresence audience() {
    attach().presence =
        attached.presence != null ? attached.presence : new HostPresence(this, null);
    return attached.presence;
  }

  /** Null unless the object has had any. */
  RawSockets rawSocketsOrNull() {
    return attached.rawSockets;
  }

  RawSockets rawSockets() {
    attach().rawSockets = attached.rawSockets != null ? attached.rawSockets : new RawSockets(this);
    return attached.rawSockets;
  }

  /** Comes before each run of a type that has raw sockets, or keeps its instance. */
  void prepareRoomFor(Turn turn) {
    if (live.instance() == null && hostedType().keepsInstance) {
      live.setInstance(new KeptInstance(this, this::keptInstanceEnded));
    }
    if (attached.rawSockets != null) {
      attached.rawSockets.showTo(turn);
    }
  }

  private void keptInstanceEnded() {
    if (attached.rawSockets != null) {
      attached.rawSockets.instanceEnded();
    }
  }

  @Override
  public boolean isSubscribed(Subscriptions.Id id) {
    return attached.subscribers.contains(id);
  }

  @Override
  public OutboxDispatcher outbox() {
    attach().outbox = attached.outbox != null ? attached.outbox : new OutboxDispatcher(this);
    return attached.outbox;
  }

  @Override
  public void appendToOutbox(Turn turn) {
    outbox().append(turn);
  }

  @Override
  public void appendToOutbox(Turn turn, OutboxItem.Builder item) {
    outbox().append(turn, item);
  }

  boolean isOutboxAtStandstill() {
    return attached.outbox != null && attached.outbox.isAtStandstill();
  }

  @Override
  public void outboxEmptied() {
    attach().outbox = null;
    rest();
  }

  /** Every call here is checked against this type, and runs on it. */
  @Override
  public ObjectType type() {
    return hostedType().code;
  }

  private HostedType hostedType() {
    if (type == null) {
      version = tenancy.shared.fence().present();
      type = tenancy.shared.types().of(version, object);
    }
    return type;
  }

  /** Its type if it has one, and the host's present code has the same. Otherwise null. */
  public HostedType presentType() {
    return hasOutdatedType() ? null : type;
  }

  /**
   * Whether a turn or an effect may start on this activation's type. If not, the activation is
   * either released, or advanced once it may. See {@link DeploymentFence}.
   */
  @Override
  public boolean mayRunCode() {
    ObjectType pinned = type();
    DeploymentFence fence = tenancy.shared.fence();
    if (fence.isSettledOn(version) || object.equals(RegistryCalls.OBJECT)) {
      return true;
    }
    CodeVersion present = fence.present();
    if (!fence.allows(tenancy.shard(), present)) {
      fence.hold(this);
      // Until the shard's mark has risen, the earlier deployment is still the right one.
      return fence.allows(tenancy.shard(), version);
    } else if (pinned.equals(typeIn(present))) {
      version = present;
      return true;
    } else if (!retiring) {
      retiring = true;
      tenancy.shared.context().loop().execute(this::advance);
    }
    return false;
  }

  /** Whether the host's jars have been replaced since this activation first used them. */
  public boolean hasOutdatedType() {
    return type != null && !type.code.equals(typeIn(tenancy.shared.fence().present()));
  }

  private ObjectType typeIn(CodeVersion code) {
    return code.typeOf(type.name, object);
  }

  @Override
  public Participant participant() {
    attach().participant =
        attached.participant != null ? attached.participant : new Participant(this);
    return attached.participant;
  }

  @Override
  public Decisions decisions() {
    attach().decisions = attached.decisions != null ? attached.decisions : new Decisions(this);
    return attached.decisions;
  }

  /**
   * Whether a transaction still holds this object, by the step or the waiting turn that it names.
   */
  boolean confirms(Signal check) {
    CallingTurn turn = hasCalls() ? runner.waiting.first().calls() : null;
    return (isLocked() && attached.participant.hasStep(check))
        || (turn != null && turn.confirm(check));
  }

  @Override
  public void saveUnfinished(Consumer<Turn> writes) {
    runner.saveUnfinished(writes);
  }

  boolean isLocked() {
    return attached.participant != null && attached.participant.isLocked();
  }

  /** The object may have made a promise as a callee, or been released from one. */
  void promiseChanged() {
    if (attached.outbox != null) {
      attached.outbox.promised(participant().preparedCommit());
    }
  }

  boolean isPrepared() {
    return attached.participant != null && attached.participant.isPrepared();
  }

  @Override
  public MessageId nextId() {
    return MessageId.newBuilder()
        .setEpoch(epoch())
        .setNumber(++tenancy.shared.messaging().lastCallNumber)
        .build();
  }

  @Override
  public void onceDurable(OutputGate.Output output) {
    tenancy.hold(live.lastBatch(), output);
  }

  @Override
  public long wallMillis() {
    return tenancy.shared.context().loop().wallMillis();
  }

  @Override
  public long shardMillis() {
    return tenancy
        .shared
        .messaging()
        .shardClocks
        .nowMillis(tenancy.shard(), tenancy.keyClock().getNowMillis());
  }

  /** Whether neither a quarantine nor a hook for presence can keep its code from running. */
  boolean isUnhindered() {
    return !live.hasStrikes() && !hostedType().hasPresenceHook;
  }

  /** The turn saves the strike. */
  void strike(Outcome.Harmed harm, Turn turn) {
    tenancy.shared.strikes().increment();
    live.setQuarantine(
        live.quarantine().after(harm, tenancy.keyClock().getNowMillis(), tenancy.nanoTime()), turn);
    live.quarantine().logTermOf(object);
  }

  Optional<Outcome> quarantineRefusal() {
    return live.quarantine().strikes().getTermMillis() == 0
        ? Optional.empty()
        : live.quarantine().refusal(tenancy.keyClock().getNowMillis(), tenancy.nanoTime());
  }

  LiveObject live() {
    return live;
  }

  void committing(Request request, Commit commit, long batch) {
    assert !closed : "nothing is committed after the lease has been given up";
    assert live.isNext(commit) : "commits have the lease's epoch, and numbers without a gap";
    assert batch > tenancy.lastAppliedBatch() : "a new commit cannot be durable already";
    tenancy.shared.alarmTimers().committing(this, commit);
    if (SpentAnswers.changesAlarms(commit)) {
      new SpentAnswers(this).alarmsChange(live.newTurn());
    }
    if (attached.outbox != null) {
      attached.outbox.committing(commit);
    }
    if (runner != null && runner.savedState != null) {
      runner.savedState.committing(request, commit, batch);
    }
  }

  @Override
  public long epoch() {
    return live.epoch;
  }

  @Override
  public int stateBytes() {
    return live.bytes();
  }

  @Override
  boolean hasLoadedFor(long nanos) {
    return hasCalls() && runner.hasLoadedFor(nanos);
  }

  /** Its hooks may keep it busy although nobody calls it, and they need its state too. */
  public boolean hasRunLately(long nowNanos) {
    return live.restedNanos(nowNanos) < tenancy.shared.idleRelease().soonest().toNanos()
        || hasTimerForSockets();
  }

  private boolean hasTimerForSockets() {
    return live.instance() instanceof KeptInstance kept
        && !attached.subscribers.isEmpty()
        && kept.nextTimerNanos() != Long.MAX_VALUE;
  }

  public void offer(Request request) {
    called = true;
    isKnownAtHome |= !(request.work instanceof Work.Ring);
    markCalled();
    tellPresence();
    enqueue(request);
  }

  /**
   * Whether the first change of presence has yet to run. It gets queued if no call has done that,
   * as after a handover.
   */
  boolean awaitsFirstPresence() {
    if (attached.presence == null && hostedType().hasPresenceHook) {
      tenancy.shared.context().loop().execute(this::tellPresence);
      return true;
    }
    return presenceHook() != null && presenceHook().isFirstDue();
  }

  private void tellPresence() {
    if (!closed && hostedType().hasPresenceHook) {
      attach().presence =
          attached.presence != null
              ? attached.presence
              : new HostPresence(this, new PresenceHook(this));
      attached.presence.tellObject();
    }
  }

  public void enqueue(Request request) {
    tenancy.shared.memory().woken(this);
    request.bind(hostedType());
    runner().add(request, lastUsedNanos());
    if (isGranted()) {
      advance();
    }
  }

  @Override
  public void enqueue(Call call, TurnPlan plan, Consumer<Reply.Builder> then) {
    enqueue(Request.ofHost(call, new Work.Planned(plan), then));
  }

  /** Null unless the type has that hook, and the object has been called. */
  private PresenceHook presenceHook() {
    return attached.presence == null ? null : attached.presence.hook();
  }

  Optional<Outcome.Failed> presenceRefusal() {
    return presenceHook() == null ? Optional.empty() : presenceHook().refusal();
  }

  @Override
  public void resendPresence(Turn turn, DeadLetter letter) {
    presenceHook().resend(turn, letter);
  }

  @Override
  public void enqueueSignal(Call call) {
    enqueue(Request.ofHost(call, new Work.Signalled(), _ -> {}));
  }

  @Override
  public boolean mayRingByTimer() {
    return !closed && !retiring && !tenancy.shared.isFull() && !tenancy.holdsSavedWork();
  }

  @Override
  public void ring(Call call, AlarmAttempt attempt, Consumer<Reply.Builder> then) {
    offer(Request.ofHost(call, new Work.Ring(attempt), then));
  }

  /** Returns false if its claim has won already, so that it can be released at once. */
  boolean putOffReleaseUntilClaimed() {
    awaitsRelease = !hasWonClaim;
    return awaitsRelease;
  }

  boolean awaitsRelease() {
    return awaitsRelease;
  }

  /** The claim is committed. If the lease was inherited, the object has been running already. */
  public void claimWon(ClaimResult grant) {
    hasWonClaim = true;
    if (awaitsRelease) {
      tenancy.release(this);
    } else if (isGranted()) {
      advance();
    } else {
      granted(grant, 0);
    }
  }

  /**
   * No output leaves before the claim's batch is applied, or it could show an epoch not in the log.
   */
  public void granted(ClaimResult grant, long claimBatch) {
    assert live == null : "an activation has one epoch for life";
    live = new LiveObject(grant, claimBatch, tenancy.nanoTime());

    // The newest key says about when the object was last written, on whichever host.
    long wallMillis = wallMillis();
    cameBackAfter(wallMillis - grant.getLease().getNewestKeyMillis());
    if (InterruptedAlarm.isPossibleIn(grant.getLease(), wallMillis)) {
      Request turn = InterruptedAlarm.turnFor(object, grant.getLease());
      turn.bind(hostedType());
      runner().waiting.addFirst(turn, tenancy.nanoTime());
    }
    runner().granted(live);
    if (grant.getLease().getOutboxMillis() != 0) {
      attach().outbox = new OutboxDispatcher(this);
    }
    advance();
  }

  @Override
  public void retire() {
    retiring = true;
    advance();
  }

  @Override
  public void hibernate() {
    if (isGranted() && !hasCalls() && live.lastBatch() > tenancy.lastAppliedBatch()) {
      // Once its writes have been applied, more of its state can be let go.
      onceDurable(OutputGate.Output.running(this::joinIdleIfFree));
    }
    if (isGranted() && !hasCalls() && live.hibernate(tenancy.lastAppliedBatch())) {
      tenancy.shared.hibernations().increment();
      account();
    }
  }

  @Override
  public void discardInstance() {
    if (isGranted()) {
      live.discardInstance();
    }
  }

  /** None of the waiting calls has had any effect, so all can be sent elsewhere. */
  public void close(Reply refusal) {
    closed = true;
    discardInstance();
    if (attached.outbox != null) {
      attached.outbox.close();
      attach().outbox = null;
    }
    refuseWaiting(refusal);
    attached.subscribers.forEach(tenancy.shared.subscriptions()::end);
    leaveLine();
    dropRunnerIfSpent();
    account();
    assert runner == null : "a closed activation owes no reply";
  }

  void refuseWaiting(Reply refusal) {
    if (hasCalls()) {
      runner.waiting.takeOut(_ -> true).forEach(request -> request.reply(refusal.toBuilder()));
    }
  }

  private void account() {
    int bytes = closed ? 0 : OVERHEAD_BYTES + object.length() + (isGranted() ? live.bytes() : 0);
    bytes += attached.outbox == null ? 0 : attached.outbox.bytes();
    bytes += closed || runner == null || runner.savedState == null ? 0 : runner.savedState.bytes();
    bytes += attached.participant == null ? 0 : attached.participant.bytes();
    tenancy.shared.memory().charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Lets the host take its memory back, unless it has work to do. */
  private void rest() {
    account();
    joinIdleIfFree();
  }

  /**
   * An inherited object stays out until its claim is committed. It could not be released before
   * then, and a host that is making room would pick it again and again.
   */
  private void joinIdleIfFree() {
    if (hasWonClaim && !hasCalls() && !closed) {
      tenancy.shared.memory().idle(this);
    }
  }

  /** Answers the calls that are past their deadline, without running them. */
  public void dropExpired() {
    if (hasCalls() && new Expiry(runner).dropExpired()) {
      advance();
    }
  }

  /** Turns away the calls of edges that picked this host, and could as well pick another. */
  public void turnAway(Reply refusal) {
    CallQueue waiting = runner().waiting;
    Request running = isBusy() ? waiting.first() : null;
    List<Request> refused =
        waiting.takeOut(
            request -> !request.equals(running) && (!isGranted() || request.call.getChosen()));
    refused.forEach(request -> request.reply(refusal.toBuilder()));
    advance();
  }

  List<Subscriptions.Id> subscribers() {
    return attached.subscribers;
  }

  @Override
  public void paceAsked(Subscriptions.Id edge, int eventsPerSecond) {
    runner().paceAsked(edge, eventsPerSecond);
  }

  @Override
  public void subscribed(Subscriptions.Id id) {
    attach().subscribers = Stream.concat(attached.subscribers.stream(), Stream.of(id)).toList();
  }

  @Override
  public void unsubscribed(Subscriptions.Id id) {
    if (attached.presence != null) {
      attached.presence.unsubscribed(id);
    }
    if (attached.rawSockets != null) {
      attached.rawSockets.unsubscribed(id);
    }
    attach().latestCaller = null;
    attach().subscribers =
        attached.subscribers.stream().filter(other -> !other.equals(id)).toList();
    rest();
  }

  /** Starts the next call, unless something has to happen first; that will call this again. */
  public void advance() {
    if (retiring && hasWonClaim && (runner == null || !runner.isInMidTurn()) && !closed) {
      tenancy.release(this);
    }
    if (isGranted() && runner != null) {
      runner.runWaiting();
    }
    dropRunnerIfSpent();
    rest();
  }

  private void dropRunnerIfSpent() {
    if (runner != null && (closed || runner.isSpent())) {
      runner.dismiss();
      runner = null;
    }
  }

  public void shed(Request request) {
    Reply.Builder refusal =
        isLocked() || (request.work instanceof Work.Step && !request.isReadOnly())
            ? Replies.contended(Status.OVERLOADED, object)
            : Replies.error(Status.OVERLOADED, "the object has too many calls waiting");
    request.reply(refusal.setObjectPressure(runner == null ? 0 : runner.waiting.pressure()));
  }

  /** Null while its outbox is empty. */
  OutboxDispatcher outboxOrNull() {
    return attached.outbox;
  }
}

package io.tenure.host.object;

import io.tenure.cluster.Layout;
import io.tenure.host.calls.CallingTurn;
import io.tenure.host.idempotency.CallRecords;
import io.tenure.host.lease.TurnDelays;
import io.tenure.host.reply.Replies;
import io.tenure.host.rooms.EventRateLimiter;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.state.IntrusiveList;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.StagedWrites;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.Upkeep;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.wire.IdSecret;
import io.tenure.wire.KeyDraft;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes the calls of one activation through their turns, one at a time. For every kind of {@link
 * Work} it checks the key, has the work prepare, runs the object's code, and commits. A run that
 * lacks some state, or the answer of another object, is thrown away and repeated once that is
 * there.
 *
 * <p>This is the way of an ordinary turn. The others branch off it, to {@link StateLoader}, {@link
 * CallOuts}, {@link UpkeepRun}, {@link Recovery} and {@link Expiry}. Most objects are at rest, and
 * then have no runner: see {@link Runners}.
 */
final class TurnRunner extends IntrusiveList.Member<TurnRunner> {
  /** After so many runs of one call have lacked state, the next is a {@link WaitingRun}. */
  private static final int MOST_RESTARTS = 3;

  /** What the first waiting call is doing. */
  enum Phase {
    READY,
    /** Its code is running, or its state is being loaded. Nothing else may touch the state. */
    WORKING,
    /** It waits for an answer or for votes from other objects. */
    CALLING
  }

  final CallQueue waiting = new CallQueue();
  final Tenancy tenancy;

  /** Null while it is spare. */
  Activation activation;

  /** Null until the claim has been granted. */
  LiveObject live;

  /** Null unless reads have lately met unsaved writes. */
  SavedState savedState;

  private EventRateLimiter eventRate;

  /** That of the call which came last, or null. */
  private Forecast latestForecast;

  Phase phase = Phase.READY;

  /** Null unless the running code may wait for the loop. */
  private WaitingRun waitingRun;

  /** What has to be done before the next call runs, or has just failed. Mostly null. */
  Upkeep upkeep;

  /** How many runs have lacked state since a call was last answered. */
  int misses;

  long firstLoadNanos;

  /** When the last run came back to the loop, or some earlier time. */
  private long endedNanos;

  /** How long the last turn took, until its call is answered. */
  private long turnNanos;

  /** How much of that its code ran. */
  private long codeNanos;

  /** What the turns have taken since the object was last at rest, with their waits for threads. */
  private long allTurnsNanos;

  /** Null while its code runs or waits to. One that is abandoned never comes back. */
  private CodeRun spareRun;

  private boolean isDismissed;
  private boolean isPinned;

  TurnRunner(Tenancy tenancy) {
    this.tenancy = tenancy;
  }

  /** For a new one, or a spare one. */
  void begin(Activation owner, LiveObject granted) {
    activation = owner;
    live = granted;
    endedNanos = owner.lastUsedNanos();
    isDismissed = false;
  }

  /** Whatever keeps a reference to the runner must call this. It then serves no other object. */
  TurnRunner pin() {
    isPinned = true;
    return this;
  }

  /** Its object has come to rest, or has been closed. */
  void dismiss() {
    stopWaiting();
    leaveLine();
    isDismissed = true;
  }

  /** Only for the end of a run, when no other method of the runner is in progress. */
  private void becomeSpareIfDismissed() {
    if (isDismissed && !isPinned && !activation.isClosed() && waiting.isAsNew() && upkeep == null) {
      assert phase == Phase.READY && misses == 0 && isSpent() : "a spare runner remembers nothing";
      activation = null;
      live = null;
      latestForecast = null;
      turnNanos = 0;
      codeNanos = 0;
      allTurnsNanos = 0;
      tenancy.runners.keepSpare(this);
    }
  }

  void granted(LiveObject granted) {
    live = granted;
    waiting.forEach(this::lookUpKeyIfNeeded);
  }

  /** Whether a new one would do as well. */
  boolean isSpent() {
    return waiting.isEmpty() && waiting.pressure() == 0 && eventRate == null && savedState == null;
  }

  /** The first waiting call is running, or waits for something that it has asked for. */
  boolean isBusy() {
    return phase != Phase.READY;
  }

  /** Whether it asked for state at least so long ago, and has answered no call since. */
  boolean hasLoadedFor(long nanos) {
    return misses > 0 && tenancy.nanoTime() - firstLoadNanos >= nanos;
  }

  /** A turn that has called another object is in progress between its runs too. */
  boolean isInMidTurn() {
    return isBusy() || (!waiting.isEmpty() && waiting.first().isInMidTurn());
  }

  /** Whether the waiting calls are held up by a transaction. */
  boolean isContended() {
    return phase == Phase.CALLING || activation.isLocked();
  }

  void add(Request request, long nowNanos) {
    if (request.hasLostSubscription()) {
      // Earlier calls may have been dropped since the host took this one, and will be sent again.
      request.reply(Status.NOT_HERE);
      return;
    }
    boolean isRecovered = live != null && live.isRecovered;
    if (request.work instanceof Work.Signalled && isRecovered) {
      callOuts().answerSignal(request);
      return;
    }
    waiting.add(request, nowNanos);
    if (live != null) {
      lookUpKeyIfNeeded(request);
    }
    if (isRecovered && request.hostedType().makesForecasts) {
      latestForecast = Forecasts.of(request, activation, !waiting.hasSeveral(), latestForecast);
      request.forecast = latestForecast;
    }
    if (isRecovered && request.call.getOrigin().hasAge()) {
      woundWait().arrived(request);
    }
  }

  /** Starts the next call, unless something has to happen first. */
  void runWaiting() {
    while (phase == Phase.READY && !waiting.isEmpty()) {
      Request request = waiting.first();
      int expectedBytes = tenancy.shared.outputSizes().expectedBytes(request);
      if (expectedBytes > 0) {
        loader().dropStateIfRoomIsScarce(expectedBytes);
      }
      long nowNanos = latestNanos();
      if (!live.isRecovered) {
        new Recovery(this).recover();
      } else if ((activation.isLocked() && !woundWait().isOfLockHolder(request))
          || !(request.isInMidTurn() || activation.mayRunCode())
          || !tenancy.mayRun(activation, expectedBytes, mayWrite(request))
          || (eventRate != null && !keepsTempo())) {
        return;
      } else if (request.isExpired(nowNanos)) {
        new Expiry(this).dropExpired();
      } else if (live.isBeingRestored) {
        new Recovery(this).restoreOn();
      } else if (!start(request, nowNanos)) {
        return;
      }
    }
  }

  private boolean mayWrite(Request request) {
    return !request.isReadOnly() || upkeep != null || live.isBeingRestored;
  }

  /** The latest time that is known without reading the clock. A run checks its deadline again. */
  private long latestNanos() {
    long passNanos = tenancy.passNanos();
    return passNanos - endedNanos > 0 ? passNanos : endedNanos;
  }

  /** Returns false if the call has to wait for its key to be looked up. */
  private boolean start(Request request, long nowNanos) {
    Turn turn = live.newTurn();
    if (upkeep != null && upkeep.failure() == null) {
      runUpkeep(request, turn);
      return true;
    }
    Start start;
    try {
      start = prepare(request, turn);
    } catch (TurnState.NotLoaded _) {
      loader().loadToPrepare(turn);
      return true;
    }
    if (start instanceof Start.RunCode) {
      run(
          request,
          request.isReadOnly() || savedState != null ? savedTurnOr(turn, request) : turn,
          nowNanos);
    } else if (start instanceof Start.End(Outcome outcome)) {
      commit(turn, outcome);
    } else if (start instanceof Start.Answer(var reply, var record)) {
      finish(turn, record, reply, null);
    } else if (!live.keys.hasFreshLookup(request)) {
      // Those behind it have waited nearly as long, and should not ask one after another.
      waiting.forEach(this::lookUpKeyIfNeeded);
    }
    return !(start instanceof Start.AwaitKey);
  }

  private Turn savedTurnOr(Turn ordinary, Request request) {
    if (savedState == null && SavedState.wouldHelp(request, activation)) {
      pin();
      savedState = new SavedState(activation, () -> savedState = null);
    }
    return savedState == null ? ordinary : savedState.chooseTurn(request, ordinary);
  }

  private boolean readsSavedState() {
    return savedState != null && savedState.isReading();
  }

  private Start prepare(Request request, Turn turn) {
    if (request.hostedType().keepsInstance) {
      live.discardInstanceIfLost();
    }
    Start start =
        mayBeRepeat(request) && !request.isInMidTurn() ? repeats().answerTo(request, turn) : null;
    boolean isDecidedByKey = start != null;
    start = isDecidedByKey ? start : request.work.prepare(request, activation, turn);
    if (start instanceof Start.RunCode && lacksSecretFor(request)) {
      return new Start.End(Outcome.notRun("this host is waiting for a newer map"));
    }
    // A callee that is refused, as by a quarantine, must still tell what its earlier runs have
    // done.
    if ((start instanceof Start.RunCode || (!isDecidedByKey && request.isCalleeOfSavedWork()))
        && request.calls() == null
        && !request.isReadOnly()
        && request.mayHaveEarlierCalls()) {
      request.setCalls(CallingTurn.resumed(activation, request, turn));
    } else if (request.calls() != null) {
      request.calls().prepareAgain(turn);
    }
    return start;
  }

  /** Another host may have begun its work under a map that has not come here yet. */
  private boolean lacksSecretFor(Request request) {
    if (request.isOrdinary() && !request.involvesOthers()) {
      return false;
    }
    Layout layout = tenancy.shared.context().layout();
    return !IdSecret.hasNewHalf(layout.map()) && request.hasNewIds(layout);
  }

  /** Nearly every key is newer than all that its object has seen, and needs no other check. */
  private boolean mayBeRepeat(Request request) {
    return request.needsKeyCheck()
        && !live.keys.isCertainlyNew(request, tenancy.oldestFreshKeyMillis());
  }

  private void run(Request request, Turn turn, long nowNanos) {
    phase = Phase.WORKING;
    turn.runFor(request, tenancy.shared.context());
    if (!request.isOrdinary() || request.calls() != null) {
      carryOverTo(turn, request);
    }
    if (upkeep != null) {
      upkeep = upkeep.mayBeTriedAgain(nowNanos) ? null : upkeep;
      turn.follow(upkeep);
    }
    boolean isOnUsedInstance = live.instance() != null;
    HostedType type = request.hostedType();
    if (type.hasRawSockets || type.keepsInstance) {
      activation.prepareRoomFor(turn);
    }
    Supplier<Outcome> code =
        readsSavedState() ? savedState.code(turn) : request.work.code(request, activation, turn);
    Turns turns = tenancy.shared.turns();
    Ticket.Mode mode = Ticket.Mode.ORDINARY;
    if ((misses >= MOST_RESTARTS || type.keepsInstance) && turns.canWait() && !readsSavedState()) {
      waitThroughLoop(request, turn, /* isUpkeep= */ false);
      mode = Ticket.Mode.WAITING;
    }
    CodeRun run = spareRun != null ? spareRun : new CodeRun(this);
    spareRun = null;
    run.begin(request, turn, code, isOnUsedInstance, mode, nowNanos);
    turns.run(run);
  }

  /** Gives the turn what it has from its caller, and from its earlier runs. */
  private void carryOverTo(Turn turn, Request request) {
    OutboxAllowance allowance = request.work.outboxAllowance(request);
    if (allowance.stage() > 0) {
      turn.setOutboxAllowance(allowance, activation.isOutboxAtStandstill());
    }
    if (request.hostedType().keepsInstance
        && !request.isReadOnly()
        && (request.call.getIsKeyGuessable() || request.work instanceof Work.Step)) {
      // Whether it uses up a stranger's key, or its root does, may depend on them alone.
      turn.watchFields();
    }
    if (request.calls() != null) {
      turn.replay(request.calls().journal());
    } else if (request.work instanceof Work.Step) {
      turn.replay(request.firstJournal());
    }
  }

  private void runUpkeep(Request request, Turn turn) {
    phase = Phase.WORKING;
    var run = new UpkeepRun(this, upkeep, turn, request.hostedType().name);
    upkeep = null;
    if (tenancy.shared.turns().canWait()) {
      waitThroughLoop(request, turn, /* isUpkeep= */ true);
    }
    tenancy.shared.turns().run(run);
  }

  private void waitThroughLoop(Request request, Turn turn, boolean isUpkeep) {
    waitingRun = new WaitingRun(activation, request, turn, isUpkeep);
    turn.waitThrough(waitingRun);
  }

  /** A run has ended, or was refused. */
  void cameBack(Turn turn, long nowNanos) {
    endedNanos = nowNanos;
    if (!turn.isPlain()) {
      stopWaiting();
      turn.waitThrough(null);
      if (turn.wasCalledOff()) {
        tenancy.doubtClock();
      }
    }
  }

  void finished(CodeRun run, Outcome outcome, long ranNanos, long nowNanos) {
    long waitedNanos = waitingRun == null ? 0 : waitingRun.waitedNanos();
    cameBack(run.turn, nowNanos);
    if (!(outcome instanceof Outcome.Returned) && Turns.REFUSED.equals(outcome)) {
      run.request.giveUp(Replies.of(outcome));
      ran(run, run.turn.callOff());
    } else {
      turnNanos = nowNanos - run.scheduledNanos - waitedNanos;
      codeNanos = Math.max(0, ranNanos - waitedNanos);
      run.request.turnTook(turnNanos);
      noteDelayOf(run.request);
      tenancy.shared.costlyObjects().ran(activation.object, codeNanos);
      ran(run, outcome);
    }
  }

  /**
   * Waits for a claim, a load or a lock are left out, since they would be as long on any host. So
   * are waits for the object's own code, unless it has come lately, and that code may be cold here.
   */
  private void noteDelayOf(Request request) {
    allTurnsNanos += turnNanos - codeNanos;
    long delayNanos = Math.min(endedNanos - request.queuedNanos() - codeNanos, allTurnsNanos);
    if (TurnDelays.mayBeWarmingUp(endedNanos - activation.claimedNanos)) {
      allTurnsNanos += codeNanos;
    }
    tenancy.shared.turnDelays().turnEnded(delayNanos, endedNanos);
    tenancy.shared.lateTurns().turnEnded(turnNanos - codeNanos, endedNanos);
  }

  /** Wakes the code if it waits for the loop, and gives it nothing further. */
  void stopWaiting() {
    if (waitingRun != null) {
      waitingRun.end();
      waitingRun = null;
    }
  }

  private void ran(CodeRun run, Outcome outcome) {
    if (activation.isClosed()) {
      return;
    }
    Turn turn = run.turn;
    phase = Phase.READY;
    boolean isRejected = readsSavedState() && savedState.rejects(turn, outcome);
    if (!isRejected && (turn.isPlain() || !wasCutShort(run, outcome))) {
      live.hadTurn(codeNanos, endedNanos);
      end(turn, outcome);
    }
    run.clear();
    spareRun = run;
    activation.advance();
    becomeSpareIfDismissed();
  }

  /** Deals with a run whose own outcome does not count. Returns false for any other. */
  private boolean wasCutShort(CodeRun run, Outcome outcome) {
    Turn turn = run.turn;
    Request request = waiting.first();
    boolean hasHarmed = outcome instanceof Outcome.Harmed;
    if (turn.missing() != null && live.isOverfull()) {
      turn.failWith(Turn.READS_TOO_MUCH);
    }
    if (turn.lackedRoom() && !hasHarmed) {
      live.discardInstance();
      tenancy.shared.outputSizes().record(request, turn.roomForNextRun());
      return true;
    } else if (turn.failure() != null) {
      end(turn, hasHarmed ? outcome : turn.failure());
      return true;
    } else if (turn.missing() == null && (hasHarmed || !turn.isToBeRepeated())) {
      return turn.wasCalledOff();
    }
    live.discardInstance();
    if (turn.missing() != null) {
      loader().load(turn);
    } else if (turn.demandedUpkeep() != null) {
      upkeep = turn.demandedUpkeep();
      if (waiting.first().work instanceof Work.Ring ring && ring.marksSweep(activation)) {
        upkeep.markAsOfSweep();
      }
      if (!(request.work instanceof Work.Step)) {
        // It may take an hour. A called turn's locks end sooner, when its root runs out of time.
        request.abandonAttempt();
      }
    } else if (!run.isOnUsedInstance) {
      // Later runs have to repeat this call on new instances, so a used one must not choose it.
      callOuts().callOut(request, turn);
    }
    return true;
  }

  /** The code still runs somewhere, and may still read the old cache. It can commit nothing. */
  void abandoned() {
    stopWaiting();
    if (!activation.isClosed()) {
      live.discardInstance();
      live.emptyCache(tenancy.lastAppliedBatch());
      phase = Phase.READY;
      if (savedState != null) {
        savedState.abandon();
      }
      FailureLog.turnEnded(waiting.first().call, Quarantine.UNSTOPPABLE);
      commit(live.newTurn(), Quarantine.UNSTOPPABLE);
      activation.advance();
    }
  }

  void saveUnfinished(Consumer<Turn> writes) {
    Turn turn = live.newTurn();
    writes.accept(turn);
    saveAside(turn, CallRecords.unfinished(waiting.first(), activation.wallMillis()));
  }

  /** Commits a turn that comes before the first call's own. The record may be null. */
  void saveAside(Turn turn, KeyDraft record) {
    var _ = tenancy.committer.save(activation, waiting.first(), turn, record);
  }

  void trimCache() {
    live.trimCache(tenancy.lastAppliedBatch(), tenancy.shared.memory().roomMaker);
  }

  /** Concludes the turn, unless it is to be repeated. */
  private void end(Turn turn, Outcome ran) {
    Request request = waiting.first();
    Outcome outcome = request.calls() == null ? ran : request.calls().judge(ran);
    if (outcome == null) {
      live.discardInstance();
    } else {
      FailureLog.turnEnded(request.call, outcome);
      conclude(turn, outcome);
    }
  }

  /** Commits the run, at once unless other objects have a say or it is very large. */
  void conclude(Turn turn, Outcome ran) {
    Request request = waiting.first();
    CallingTurn calls = request.calls();
    boolean isStep = request.work instanceof Work.Step;
    Outcome outcome = isStep ? CallOuts.withinOneCommit(turn, ran) : ran;
    if (calls != null && callOuts().checksThrow(calls, turn, outcome)) {
      return;
    } else if (calls != null) {
      callOuts().commitAfterVotes(calls, turn, outcome);
    } else if (turn.writeCount() > StagedWrites.WRITES_PER_SLICE
        && outcome instanceof Outcome.Returned
        && !isStep) {
      phase = Phase.WORKING;
      pin().commitInSlices(turn, outcome, live.stage(turn));
    } else {
      commit(turn, outcome);
    }
  }

  /** To all others it looks as if the turn's code were still running. */
  private void commitInSlices(Turn turn, Outcome outcome, StagedWrites staged) {
    Runnable slice =
        () -> {
          if (activation.isClosed()) {
            return;
          }
          if (staged.stageSlice()) {
            phase = Phase.READY;
            commit(turn, outcome);
            activation.advance();
          } else {
            commitInSlices(turn, outcome, staged);
          }
        };
    tenancy.shared.context().loop().execute(slice);
  }

  void resume() {
    phase = Phase.READY;
    activation.advance();
  }

  /** Refusals and failures are recorded too, or a delayed copy of the call might yet succeed. */
  void commit(Turn ran, Outcome outcome) {
    Request request = waiting.first();
    Reply.Builder reply = Replies.of(outcome);
    boolean hasReturned = outcome instanceof Outcome.Returned;
    boolean isFinal = !(outcome instanceof Outcome.Unavailable);
    Turn turn = hasReturned ? ran : live.newTurn();
    if (!isFinal && request.calls() != null && request.calls().mayHaveChangedOthers()) {
      // Its plain calls stay done, so nobody may be told that it had no effect.
      reply.setStatus(Status.CALLEE_TIMED_OUT);
    }
    if (!isFinal && request.calls() != null) {
      callOuts().letOtherMethodsPass(request);
    }
    request.work.record(request, activation, turn, outcome, reply);
    if (request.calls() != null) {
      CallOuts.record(request.calls(), turn, outcome, reply);
    }
    if (outcome instanceof Outcome.Harmed harm && !(request.work instanceof Work.QueryDatabase)) {
      activation.strike(harm, turn);
    }
    if (!hasReturned && !instanceOutlives(request, ran, outcome)) {
      live.discardInstance();
    }
    if (request.call.getOrigin().hasCallNumber()) {
      reply.setKnowsTime(request.knowsTime(ran.callJournal()));
    }
    if (request.work instanceof Work.Step) {
      callOuts().finishStep(request, turn, reply, ran.callJournal());
      return;
    }
    if (!turn.posted().isEmpty()) {
      activation.outbox().append(turn);
    }
    boolean usesUpKey = isFinal && !(outcome instanceof Outcome.BadArguments);
    boolean isRecorded = request.isKeyed() && (usesUpKey || request.call.hasOrder());
    finish(
        turn,
        isRecorded ? CallRecords.of(request, reply, activation.wallMillis()) : null,
        reply,
        outcome);
  }

  /**
   * Whether the instance goes on although its turn is not saved. A refusal that has changed nothing
   * must not let one client end everybody's sockets, or make a room load its document again.
   */
  private boolean instanceOutlives(Request request, Turn ran, Outcome failure) {
    HostedType type = request.hostedType();
    if (request.calls() != null || live.instance() == null || live.instance().isLost()) {
      return false;
    } else if (!ran.hasRunCode()) {
      return type.keepsInstance || type.code.isYjsRoom();
    }
    boolean isRefusal =
        failure instanceof Outcome.Rejected || failure instanceof Outcome.BadArguments;
    return type.keepsInstance && isRefusal && !ran.hasChanged();
  }

  /**
   * Commits the first call's turn, and answers it. The outcome is null unless it ends a root's
   * transaction.
   */
  void finish(Turn turn, KeyDraft record, Reply.Builder reply, Outcome outcome) {
    Request request = waiting.first();
    Response response = tenancy.committer.commit(activation, request, turn, record, reply);
    if (outcome != null && request.calls() != null) {
      request.calls().committed(outcome);
    }
    request.abandonAttempt();
    trimCache();
    boolean isHostCold = tenancy.shared.turns().isCold();
    var _ = waiting.served(turnNanos, codeNanos, isHostCold, latestNanos());
    turnNanos = 0;
    codeNanos = 0;
    if (misses > 0) {
      misses = 0;
      activation.warmedUp();
    }
    if (eventRate != null && response.events() != null) {
      eventRate.emitted(response.events().getDataCount());
    }
    reply.setObjectPressure(waiting.pressure());
    if (tenancy.shared.outputSizes().expectedBytes(request) > 0) {
      tenancy.stream.countAsLarge(response.commitBytes());
    }
    tenancy.shared.outputSizes().record(request, response.bytes());
    if (savedState != null && savedState.end(request)) {
      tenancy.hold(tenancy.lastAppliedBatch(), response);
    } else {
      tenancy.committer.send(activation, response);
    }
    if (waiting.hasBacklog()) {
      waiting.takeExcess().forEach(activation::shed);
    }
  }

  void paceAsked(Subscriptions.Id edge, int eventsPerSecond) {
    eventRate =
        eventRate != null
            ? eventRate
            : new EventRateLimiter(tenancy.shared.context().loop(), activation::advance);
    eventRate.ask(edge, eventsPerSecond);
  }

  private boolean keepsTempo() {
    eventRate = eventRate.hasLapsed() ? null : eventRate;
    return eventRate == null || eventRate.allowsTurn();
  }

  private void lookUpKeyIfNeeded(Request request) {
    if (mayBeRepeat(request)) {
      repeats().lookUpIfNeeded(request, request.equals(waiting.first()));
    }
  }

  CallOuts callOuts() {
    return new CallOuts(this);
  }

  StateLoader loader() {
    return new StateLoader(this);
  }

  WoundWait woundWait() {
    return new WoundWait(activation, pin(), waiting);
  }

  private Repeats repeats() {
    return new Repeats(activation, tenancy, live.keys);
  }
}

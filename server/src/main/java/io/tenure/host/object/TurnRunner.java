package io.tenure.host.object;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.flow.Limiter;
import io.tenure.flow.NodeBudget;
import io.tenure.host.calls.CallingTurn;
import io.tenure.host.calls.TransactionRows;
import io.tenure.host.commit.OutputGate;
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
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.ListedStep;
import io.tenure.wire.Load;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes the calls of one activation through their turns, one at a time. For every kind of {@link
 * Work} it checks the key, has the work prepare, runs the object's code, and commits. A run that
 * lacks some state, or the answer of another object, is thrown away and repeated once that is
 * there.
 *
 * <p>Most objects are at rest, and then have no runner.
 */
public final class TurnRunner extends IntrusiveList.Member<TurnRunner> {
  /** After so many runs of one call have lacked state, the next is a {@link WaitingRun}. */
  private static final int MOST_RESTARTS = 3;

  /** More would hold up the commits of the host's other objects. */
  private static final int RESTORED_PIECES_IN_FLIGHT = 4;

  private static final long RESTORE_REPORT_NANOS = 1_000_000_000;

  private static final Outcome WRITES_TOO_MUCH =
      new Outcome.Failed(
          "together, the calls of one turn to this object write more than a turn may");

  /** It is retryable, so that messages and verdicts wait and are not lost. */
  private static final Reply UNREADABLE_TRANSACTION =
      Replies.error(
              Status.OVERLOADED,
              "the object's stored record of a transaction is damaged, so it takes no calls")
          .build();

  /** What the first waiting call is doing. */
  private enum Phase {
    READY,
    /** Its code is running, or its state is being loaded. Nothing else may touch the state. */
    WORKING,
    /** It waits for an answer or for votes from other objects. */
    CALLING
  }

  final CallQueue waiting = new CallQueue();
  public final Activation activation;
  private final Tenancy tenancy;

  /** Null until the claim has been granted. */
  private LiveObject live;

  /** Null unless reads have lately met unsaved writes. */
  SavedState savedState;

  private EventRateLimiter eventRate;

  /** That of the call which came last, or null. */
  private Forecast latestForecast;

  private Phase phase = Phase.READY;

  /** Null unless the running code may wait for the loop. */
  private WaitingRun waitingRun;

  /** What has to be done before the next call runs, or has just failed. Mostly null. */
  private Upkeep upkeep;

  /** How many runs have lacked state since a call was last answered. */
  private int misses;

  private long firstLoadNanos;

  /** Whether the latest run began with plain fields that an earlier turn may have filled. */
  private boolean runsOnUsedInstance;

  /** When the last run came back to the loop. */
  private long endedNanos;

  /** How long the last turn took, until its call is answered. */
  private long turnNanos;

  /** How much of that its code ran. The thread that ran it sets this. */
  private long codeNanos;

  /** What the turns have taken since the object was last at rest, with their waits for threads. */
  private long allTurnsNanos;

  TurnRunner(Activation activation, LiveObject live) {
    this.activation = activation;
    this.tenancy = activation.tenancy;
    this.live = live;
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
    Subscriptions.Id subscription = request.subscription();
    if (subscription != null && tenancy.shared.subscriptions().hasEnded(subscription)) {
      // Earlier calls may have been dropped since the host took this one, and will be sent again.
      request.reply(Status.NOT_HERE);
      return;
    }
    boolean isRecovered = live != null && live.isRecovered;
    if (request.work instanceof Work.Signalled && isRecovered) {
      answerSignal(request);
      return;
    }
    waiting.add(request, nowNanos);
    if (live != null) {
      lookUpKeyIfNeeded(request);
    }
    if (isRecovered && activation.type().makesForecasts()) {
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
      dropStateIfRoomIsScarce();
      if (!live.isRecovered) {
        recover();
      } else if ((activation.isLocked() && !woundWait().isOfLockHolder(request))
          || !(request.isInMidTurn() || activation.mayRunCode())
          || !tenancy.mayRun(activation, expectedBytes())
          || !keepsTempo()) {
        return;
      } else {
        long nowNanos = tenancy.nanoTime();
        if (request.isExpired(nowNanos)) {
          dropExpired();
        } else if (live.isBeingRestored) {
          restoreOn(request);
        } else if (!start(request, nowNanos)) {
          return;
        }
      }
    }
  }

  /**
   * An object with waiting calls is never evicted, and any number of them may wait for room. A call
   * that has begun relies on the state that is there.
   */
  private void dropStateIfRoomIsScarce() {
    int expectedBytes = expectedBytes();
    if (expectedBytes > NodeBudget.UNCOUNTED_BYTES
        && live.bytes() > NodeBudget.UNCOUNTED_BYTES
        && tenancy.shared.buffers().node().isHalfFullWith(expectedBytes)
        && misses == 0
        && savedState == null
        && !isInMidTurn()
        && !activation.isLocked()) {
      live.emptyCache(tenancy.lastAppliedBatch());
    }
  }

  /**
   * Finds out whether the last owner has left the object locked, or has left verdicts to be given.
   */
  private void recover() {
    Turn look = live.newTurn();
    try {
      live.isBeingRestored = new RestoreRows(look).isDecided();
      TransactionRows.recover(activation, look);
    } catch (RestoreRows.Damaged _) {
      activation.refuseWaiting(RestoreRows.REFUSAL);
      return;
    } catch (TurnState.NotLoaded _) {
      load(look);
      return;
    } catch (InvalidProtocolBufferException _) {
      activation.refuseWaiting(UNREADABLE_TRANSACTION);
      return;
    }
    live.isRecovered = true;
    if (activation.isLocked()) {
      woundWait().endCallsOf(activation.participant().holder());
    }
    waiting.takeOut(it -> it.work instanceof Work.Signalled).forEach(this::answerSignal);
  }

  /** The last step gives up the lease, so that no instance, cache or subscription outlives it. */
  private void restoreOn(Request request) {
    Turn turn = live.newTurn();
    var rows = new RestoreRows(turn);
    try {
      rows.copyOn();
    } catch (RestoreRows.Damaged _) {
      activation.refuseWaiting(RestoreRows.REFUSAL);
      return;
    } catch (TurnState.NotLoaded _) {
      load(turn);
      return;
    }
    RestoreHead head = rows.head();
    var _ = committer().save(request, turn, null);
    live.trimCache(tenancy.lastAppliedBatch(), tenancy.shared.memory()::makeRoom);
    if (head.getStage() == RestoreHead.Stage.DONE) {
      tenancy.release(activation);
    } else if (head.getCopied() % RESTORED_PIECES_IN_FLIGHT == 0) {
      phase = Phase.WORKING;
      activation.onceDurable(
          OutputGate.Output.running(
              () -> tenancy.shared.context().loop().execute(() -> reportAndResume(head))));
    }
  }

  /** The command would take a long copy for an outage if it heard nothing of its progress. */
  private void reportAndResume(RestoreHead durable) {
    long askedBeforeNanos = tenancy.nanoTime() - RESTORE_REPORT_NANOS;
    waiting
        .takeOut(
            it ->
                it.work instanceof Work.Restore
                    && it.call.getArguments().isEmpty()
                    && it.queuedNanos() - askedBeforeNanos < 0)
        .forEach(it -> it.reply(RestoreRows.reportOf(durable, tenancy)));
    resume();
  }

  private void answerSignal(Request request) {
    String method = request.call.getMethod();
    if (method.equals(Methods.PREPARE) || method.equals(Methods.VERDICT)) {
      woundWait().endCallsOf(request.call.getOrigin().getSignal().getTransaction());
    }
    boolean wasLocked = activation.isLocked();
    if (wasLocked && phase == Phase.WORKING && method.equals(Methods.PREPARE)) {
      request.reply(Replies.error(Status.POSTPONED, "a call that was given up is still running"));
      return;
    }
    // While another turn uses the cache, the object is not prepared, and a signal changes no row.
    Turn turn = phase == Phase.WORKING ? Turn.onEmptyState() : live.newTurn();
    var answer = (Start.Answer) request.work.prepare(request, activation, turn);
    committer().send(committer().commit(request, turn, answer.record(), answer.reply()));
    if (wasLocked) {
      activation.promiseChanged();
    }
    if (wasLocked && !activation.isLocked()) {
      woundWait().unlocked();
    }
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
      phase = Phase.WORKING;
      if (!new MessageRows(activation, live, this::resume).startLoading(waiting)) {
        load(turn);
      }
      return true;
    }
    if (start instanceof Start.RunCode) {
      run(request, savedTurnOr(turn, request), nowNanos);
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
      savedState = new SavedState(activation, () -> savedState = null);
    }
    return savedState == null ? ordinary : savedState.chooseTurn(request, ordinary);
  }

  private boolean readsSavedState() {
    return savedState != null && savedState.isReading();
  }

  private Start prepare(Request request, Turn turn) {
    Start start =
        request.needsKeyCheck() && !request.isInMidTurn()
            ? repeats().answerTo(request, turn)
            : null;
    start = start != null ? start : request.work.prepare(request, activation, turn);
    if (start instanceof Start.RunCode && request.calls() == null && !request.isReadOnly()) {
      request.setCalls(CallingTurn.resumed(activation, request, turn));
    }
    return start;
  }

  private void run(Request request, Turn turn, long startedNanos) {
    phase = Phase.WORKING;
    turn.runFor(request, tenancy.shared.context());
    OutboxAllowance allowance = request.work.outboxAllowance(request);
    if (allowance.stage() > 0) {
      turn.setOutboxAllowance(allowance, activation.isOutboxAtStandstill());
    }
    if (request.calls() != null) {
      turn.replay(request.calls().journal());
    } else if (request.work instanceof Work.Step) {
      turn.replay(request.firstJournal());
    }
    runsOnUsedInstance = live.instance() != null;
    if (upkeep != null) {
      upkeep = upkeep.mayBeTriedAgain(startedNanos) ? null : upkeep;
      turn.follow(upkeep);
    }
    Supplier<Outcome> untraced =
        readsSavedState() ? savedState.code(turn) : request.work.code(request, activation, turn);
    Supplier<Outcome> code =
        request.trace() == null ? untraced : request.trace().aroundTurn(untraced);
    int expectedBytes = expectedBytes();
    NodeBudget.Claim room = tenancy.shared.buffers().node().new Claim();
    Supplier<Outcome> guarded =
        () -> {
          long nowNanos = tenancy.nanoTime();
          if (!tenancy.mayStart(expectedBytes)
              || request.isExpired(nowNanos)
              || !room.tryToRaiseTo(expectedBytes)) {
            return turn.callOff();
          }
          Outcome outcome =
              turn.runWithin(room, () -> request.runThrough(tenancy.shared.messaging().gate, code));
          codeNanos = tenancy.nanoTime() - nowNanos;
          return outcome;
        };
    Consumer<Outcome> finished =
        outcome -> {
          long waitedNanos = waitingRun == null ? 0 : waitingRun.waitedNanos();
          stopWaiting();
          turn.waitThrough(null);
          room.release();
          if (Turns.REFUSED.equals(outcome)) {
            request.giveUp(Replies.of(outcome));
            ran(turn, turn.callOff());
          } else {
            endedNanos = tenancy.nanoTime();
            turnNanos = endedNanos - startedNanos - waitedNanos;
            codeNanos = Math.max(0, codeNanos - waitedNanos);
            request.turnTook(turnNanos);
            noteDelayOf(request);
            tenancy.shared.costlyObjects().ran(activation.object, codeNanos);
            ran(turn, outcome);
          }
        };
    Turns turns = tenancy.shared.turns();
    Ticket ticket = ticketOf(request, startedNanos);
    if (misses >= MOST_RESTARTS && turns.canWait() && !readsSavedState()) {
      waitingRun = new WaitingRun(activation, request, turn, /* isUpkeep= */ false);
      turn.waitThrough(waitingRun);
      ticket = ticket.as(Ticket.Mode.WAITING);
    }
    Runnable abandoned =
        () -> {
          room.release();
          abandoned();
        };
    turns.run(request.kind(), ticket, guarded, finished, abandoned);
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
  }

  /** The turn has none of a transaction's steps, since their runs would have demanded it first. */
  private void runUpkeep(Request request, Turn turn) {
    phase = Phase.WORKING;
    Upkeep due = upkeep;
    upkeep = null;
    Turns turns = tenancy.shared.turns();
    if (turns.canWait()) {
      waitingRun = new WaitingRun(activation, request, turn, /* isUpkeep= */ true);
      turn.waitThrough(waitingRun);
    }
    turns.run(
        "the migration of a " + request.typeName,
        due.ticket(),
        () -> tenancy.mayStart(0) ? runUnlessHeld(due, turn) : turn.callOff(),
        outcome -> {
          stopWaiting();
          if (!activation.isClosed()) {
            ranUpkeep(due, turn, outcome);
          }
        },
        this::abandoned);
  }

  /** A hold is no failure of the upkeep. The call's next run meets that hold itself. */
  private Outcome runUnlessHeld(Upkeep due, Turn turn) {
    CodeGate gate = tenancy.shared.messaging().gate;
    Outcome outcome =
        gate.run(
            CodeGate.Kind.TURN,
            activation.object,
            "upkeep()",
            () -> due.run(turn, tenancy::nanoTime));
    return outcome.isAttempt() ? outcome : turn.callOff();
  }

  /** Upkeep that was cut short is demanded again by the call's next run. */
  private void ranUpkeep(Upkeep ran, Turn turn, Outcome outcome) {
    phase = Phase.READY;
    if (outcome.equals(Turns.REFUSED)) {
      upkeep = ran.provedLong();
    } else if (ran.failure() != null) {
      upkeep = ran;
    } else if (turn.missing() != null) {
      load(turn);
    } else if (!turn.wasCalledOff() && outcome instanceof Outcome.Returned) {
      var _ = committer().save(waiting.first(), turn, null);
      live.trimCache(tenancy.lastAppliedBatch(), tenancy.shared.memory()::makeRoom);
    } else if (!turn.wasCalledOff()) {
      upkeep = ran.failedWith(outcome, tenancy.nanoTime());
    }
    activation.advance();
  }

  /** Wakes the code if it waits for the loop, and gives it nothing further. */
  void stopWaiting() {
    if (waitingRun != null) {
      waitingRun.end();
      waitingRun = null;
    }
  }

  /** Only a turn that could also miss its deadline may be refused. */
  private Ticket ticketOf(Request request, long nowNanos) {
    boolean mayBeRefused =
        request.edge != null && !(request.work instanceof Work.Deliver) && !request.isInMidTurn();
    return new Ticket(live.habit(nowNanos), request.queuedNanos(), waiting.size(), mayBeRefused);
  }

  private void ran(Turn turn, Outcome outcome) {
    if (activation.isClosed()) {
      return;
    }
    if (readsSavedState() && savedState.rejects(turn, outcome)) {
      resume();
      return;
    }
    phase = Phase.READY;
    if (turn.missing() != null && live.isOverfull()) {
      turn.failWith(Turn.READS_TOO_MUCH);
    }
    if (turn.lackedRoom() && !(outcome instanceof Outcome.Harmed)) {
      live.discardInstance();
      tenancy.shared.outputSizes().record(waiting.first(), turn.roomForNextRun());
    } else if (turn.failure() != null) {
      end(
          waiting.first().calls(),
          turn,
          outcome instanceof Outcome.Harmed ? outcome : turn.failure());
    } else if (turn.missing() != null) {
      live.discardInstance();
      load(turn);
    } else if (turn.demandedUpkeep() != null && !(outcome instanceof Outcome.Harmed)) {
      live.discardInstance();
      upkeep = turn.demandedUpkeep();
      if (!(waiting.first().work instanceof Work.Step)) {
        // It may take an hour. A called turn's locks end sooner, when its root runs out of time.
        waiting.first().abandonAttempt();
      }
    } else if (turn.wantedCall() != null && !(outcome instanceof Outcome.Harmed)) {
      live.discardInstance();
      // Later runs have to repeat this call on new instances, so a used one must not choose it.
      if (!runsOnUsedInstance) {
        callOut(waiting.first(), turn);
      }
    } else if (!turn.wasCalledOff()) {
      live.hadTurn(codeNanos, endedNanos);
      end(waiting.first().calls(), turn, outcome);
    }
    activation.advance();
  }

  /** The code still runs somewhere, and may still read the old cache. It can commit nothing. */
  private void abandoned() {
    stopWaiting();
    if (!activation.isClosed()) {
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

  private void load(Turn turn) {
    phase = Phase.WORKING;
    if (misses++ == 0) {
      firstLoadNanos = tenancy.nanoTime();
    }
    Load missing = live.withinSaved(turn.missing(), tenancy.lastAppliedBatch());
    int mostBytes =
        live.bytes() < Limiter.SMALL_BYTES / 2 ? Limiter.SMALL_BYTES : missing.getMostBytes();
    tenancy.loads.ask(
        activation.object,
        missing.toBuilder().setMostBytes(mostBytes).build(),
        () -> !activation.isClosed(),
        page -> {
          live.loaded(page);
          resume();
        },
        () -> {
          activation.refuseWaiting(Replies.NO_MEMORY);
          live.emptyCache(tenancy.lastAppliedBatch());
          resume();
        });
  }

  private void callOut(Request request, Turn turn) {
    Outcome barred = request.work.refusalOfCalls();
    if (barred != null) {
      commit(turn, barred);
      return;
    }
    if (request.calls() == null) {
      request.setCalls(CallingTurn.begun(activation, request, turn.callJournal()));
    }
    CallingTurn calls = request.calls();
    Outcome refusal = calls.admitWanted();
    if (refusal != null) {
      FailureLog.turnEnded(request.call, refusal);
      conclude(calls, turn, refusal);
      return;
    }
    woundWait().holderChanged();
    if (!calls.isOpen()) {
      return;
    }
    if (calls.takeNeedForNotice()) {
      Outcome ending = request.work.refusalOfIndependentCalls(request);
      if (ending != null) {
        request.beginAnotherTurn();
        commit(turn, ending);
        return;
      } else if (request.hasDecoyKey()) {
        // What cannot be rolled back needs the keys that a retry will have.
        request.abandonAttempt();
        request.setCalls(null);
        request.setDecoyKey(null);
        return;
      }
      calls.saveNotice();
    }
    phase = Phase.CALLING;
    calls.callOut(() -> resumeAfterCalls(calls, () -> {}));
  }

  void saveUnfinished(Consumer<Turn> writes) {
    Request request = waiting.first();
    Turn turn = live.newTurn();
    writes.accept(turn);
    var _ =
        committer().save(request, turn, CallRecords.unfinished(request, activation.wallMillis()));
  }

  /** Concludes the turn, unless it is to be repeated. */
  private void end(CallingTurn calls, Turn turn, Outcome ran) {
    Outcome outcome = calls == null ? ran : calls.judge(ran);
    if (outcome == null) {
      live.discardInstance();
    } else {
      FailureLog.turnEnded(waiting.first().call, outcome);
      conclude(calls, turn, outcome);
    }
  }

  /** Commits the run, once the callees on which its outcome rests have stood by their answers. */
  private void conclude(CallingTurn calls, Turn turn, Outcome outcome) {
    if (outcome instanceof Outcome.Returned
        && waiting.first().work instanceof Work.Step
        && !turn.changes().fitOneCommit()) {
      conclude(calls, turn, WRITES_TOO_MUCH);
    } else if (calls != null && calls.needsLockCheck(outcome)) {
      phase = Phase.CALLING;
      calls.checkBeforeThrow(() -> resumeAfterCalls(calls, () -> commit(turn, outcome)));
    } else if (wouldShowIdsOfAFreeKey(waiting.first(), turn, outcome)) {
      live.discardInstance();
      waiting.first().abandonAttempt();
      waiting.first().setDecoyKey(RandomIds.newKey());
    } else if (calls != null && outcome instanceof Outcome.Returned && calls.needsVotes()) {
      phase = Phase.CALLING;
      calls.gatherVotes(() -> resumeAfterCalls(calls, () -> commit(turn, outcome)));
    } else if (turn.writeCount() > StagedWrites.WRITES_PER_SLICE
        && calls == null
        && outcome instanceof Outcome.Returned
        && !(waiting.first().work instanceof Work.Step)) {
      phase = Phase.WORKING;
      commitInSlices(turn, outcome, live.stage(turn));
    } else {
      commit(turn, outcome);
    }
  }

  /** A stranger who changes nothing must not learn the ids that the key's real sender will get. */
  private static boolean wouldShowIdsOfAFreeKey(Request request, Turn turn, Outcome outcome) {
    if (request.senderCheck != null) {
      return request.senderCheck.needsRunWithOtherIds();
    } else if (!request.call.getIsKeyGuessable()
        || !request.hasRandomId()
        || request.standInKey() != null
        || request.mayHaveChangedOthers()) {
      return false;
    }
    return outcome instanceof Outcome.Returned
        ? !Committer.hasEffects(turn) && (request.calls() == null || !request.calls().needsVotes())
        : !(outcome instanceof Outcome.Harmed || outcome instanceof Outcome.Unavailable);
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

  private void resume() {
    phase = Phase.READY;
    activation.advance();
  }

  private void resumeAfterCalls(CallingTurn calls, Runnable unlessAborted) {
    phase = Phase.READY;
    if (calls.refusal() != null) {
      commit(live.newTurn(), calls.refusal());
    } else if (calls.isAborted()) {
      interrupt();
    } else {
      unlessAborted.run();
    }
    activation.advance();
  }

  /**
   * Aborts the first call's attempt, if that is between two runs. A root stays first, and starts
   * afresh.
   */
  void interrupt() {
    if (phase == Phase.WORKING || !isInMidTurn()) {
      return;
    }
    phase = Phase.READY;
    live.discardInstance();
    Request request = waiting.first();
    if (request.work instanceof Work.Step) {
      finish(
          live.newTurn(),
          null,
          Replies.aborted()
              .setProgress(CallingTurn.progressOf(request, null, request.calls().journal())),
          null);
    } else {
      request.abandonAttempt();
    }
  }

  /** Refusals and failures are recorded too, or a delayed copy of the call might yet succeed. */
  private void commit(Turn ran, Outcome outcome) {
    Request request = waiting.first();
    Reply.Builder reply = Replies.of(outcome);
    boolean hasReturned = outcome instanceof Outcome.Returned;
    boolean isFinal = !(outcome instanceof Outcome.Unavailable);
    Turn turn = hasReturned ? ran : live.newTurn();
    if (!isFinal && request.calls() != null && request.calls().mayHaveChangedOthers()) {
      // Its plain calls stay done, so nobody may be told that it had no effect.
      reply.setStatus(Status.CALLEE_TIMED_OUT);
    }
    request.work.record(request, activation, turn, outcome, reply);
    if (request.calls() != null) {
      request.calls().record(turn, outcome);
      reply.setHasOutlivedKey(
          outcome instanceof Outcome.Failed && request.calls().hasOutlivedKey());
    }
    if (outcome instanceof Outcome.Harmed harm && !(request.work instanceof Work.QueryDatabase)) {
      tenancy.shared.strikes().increment();
      live.setQuarantine(
          live.quarantine().after(harm, tenancy.keyClock().getNowMillis(), tenancy.nanoTime()),
          turn);
      live.quarantine().logTermOf(activation.object);
    }
    if (!hasReturned) {
      live.discardInstance();
    }
    if (request.call.getOrigin().hasCallNumber()) {
      reply.setKnowsTime(request.knowsTime(ran.callJournal()));
    }
    if (request.work instanceof Work.Step) {
      finishStep(request, turn, reply, ran.callJournal());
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
   * A call that has returned leaves its changes as a step. One that has failed may have a strike to
   * commit.
   */
  private void finishStep(Request request, Turn turn, Reply.Builder reply, CallJournal journal) {
    ObjectOrigin origin = request.call.getOrigin();
    boolean hasReturned = reply.getStatus() == Status.OK;
    ListedStep step = null;
    if (activation.participant().hasLostStepOf(origin.getTransaction())) {
      reply = Replies.aborted();
    } else if (hasReturned && !request.isReadOnly()) {
      step = activation.participant().addStep(origin, turn);
    }
    if (reply.getStatus() != Status.OK || turn.deletesObject()) {
      live.discardInstance();
    }
    finish(
        hasReturned ? live.newTurn() : turn,
        null,
        reply.setProgress(CallingTurn.progressOf(request, step, journal)),
        null);
    if (step != null) {
      woundWait().holderChanged();
    }
  }

  /**
   * Commits the first call's turn, and answers it. The outcome is null unless it ends a root's
   * transaction.
   */
  private void finish(Turn turn, KeyRecord record, Reply.Builder reply, Outcome outcome) {
    Request request = waiting.first();
    Committer committer = committer();
    Response response = committer.commit(request, turn, record, reply);
    if (outcome != null && request.calls() != null) {
      request.calls().committed(outcome);
    }
    request.abandonAttempt();
    live.trimCache(tenancy.lastAppliedBatch(), tenancy.shared.memory()::makeRoom);
    boolean isHostCold = tenancy.shared.turns().isCold();
    var _ = waiting.served(turnNanos, codeNanos, isHostCold, tenancy.nanoTime());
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
    tenancy.shared.outputSizes().record(request, response.bytes());
    if (savedState != null && savedState.end(request)) {
      tenancy.hold(tenancy.lastAppliedBatch(), response);
    } else {
      committer.send(response);
    }
    waiting.takeExcess().forEach(activation::shed);
  }

  /** Returns whether there were any. */
  boolean dropExpired() {
    long nowNanos = tenancy.nanoTime();
    if (live != null && live.keys.hasEarlierHomes() && waiting.hasSeveral()) {
      waiting.stream()
          .filter(it -> live.keys.isStuckAtEarlierHome(it, tenancy.shard(), nowNanos))
          .forEach(it -> it.giveUp(Replies.expired()));
    }
    if (isContended()) {
      woundWait().giveUpHopelessCalls(nowNanos);
    }
    List<Request> dropped = waiting.takeExpired(isBusy() ? waiting.first() : null, nowNanos);
    for (Request request : dropped) {
      if (!request.isExpired(nowNanos)) {
        request.reply(Status.NOT_HERE);
      } else if (request.refusal() != null) {
        request.reply(request.refusal());
      } else if (waiting.pressure() > 0) {
        activation.shed(request);
      } else {
        request.reply(
            activation.isLocked()
                ? Replies.contended(Status.EXPIRED, activation.object)
                : Replies.expired());
      }
    }
    return !dropped.isEmpty();
  }

  private int expectedBytes() {
    return tenancy.shared.outputSizes().expectedBytes(waiting.first());
  }

  void paceAsked(Subscriptions.Id edge, int eventsPerSecond) {
    eventRate =
        eventRate != null
            ? eventRate
            : new EventRateLimiter(tenancy.shared.context().loop(), activation::advance);
    eventRate.ask(edge, eventsPerSecond);
  }

  private boolean keepsTempo() {
    eventRate = eventRate == null || eventRate.hasLapsed() ? null : eventRate;
    return eventRate == null || eventRate.allowsTurn();
  }

  private void lookUpKeyIfNeeded(Request request) {
    repeats().lookUpIfNeeded(request, request.equals(waiting.first()));
  }

  WoundWait woundWait() {
    return new WoundWait(activation, this, waiting);
  }

  private Repeats repeats() {
    return new Repeats(activation, tenancy, live.keys);
  }

  private Committer committer() {
    return new Committer(activation, tenancy, live);
  }
}

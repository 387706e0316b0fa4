package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.flow.Limiter;
import io.tenure.host.Replies;
import io.tenure.host.Request;
import io.tenure.host.calls.CallKeys;
import io.tenure.host.calls.CallLogs;
import io.tenure.host.calls.Footprint;
import io.tenure.host.calls.KeptAnswers;
import io.tenure.host.calls.UnfinishedTurns;
import io.tenure.host.calls.WaitingTurn;
import io.tenure.host.calls.WriteBarrier;
import io.tenure.host.calls.WriteBarrier.Verdict;
import io.tenure.host.commit.Response;
import io.tenure.host.idempotency.CallRecords;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.idempotency.KeyCheck;
import io.tenure.host.idempotency.KeyLookup;
import io.tenure.host.lease.Tenancy;
import io.tenure.host.outbox.DeadLetterWork;
import io.tenure.host.rooms.EventRateLimiter;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Commit;
import io.tenure.wire.EarlierHome;
import io.tenure.wire.Events;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Methods;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs the calls of an activation that holds its lease, one at a time: the key, the turn, the
 * commit, and the hand-over to the output gate. Most objects are at rest, and then have none.
 */
public final class TurnRunner extends IntrusiveList.Member<TurnRunner> {
  private static final Outcome UNSTOPPABLE =
      new Outcome.Harmed("its code would not stop", /* stillRuns= */ true);

  private static final Outcome READS_TOO_MUCH =
      new Outcome.Failed("the call reads more state than one turn may hold in memory");

  private static final Outcome NO_ALARM_HOOK = new Outcome.Failed("this jar has no onAlarm for it");

  private static final Outcome NO_RESULT = new Outcome.Returned(ByteString.copyFromUtf8("null"));

  final CallQueue waiting = new CallQueue();
  public final Activation activation;

  private final Tenancy tenancy;

  /** Null until the claim has been granted. */
  private LiveObject live;

  private EventRateLimiter eventRate;
  private boolean busy;
  private boolean hasLoaded;
  private long firstLoadNanos;

  /** How long the last turn took, until its call is answered. */
  private long turnNanos;

  /** How much of that its code ran. The thread that ran it sets this. */
  private long codeNanos;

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
    return waiting.isEmpty() && waiting.pressure() == 0 && eventRate == null;
  }

  /** The first waiting call is running, or loading what it needs. */
  boolean isBusy() {
    return busy;
  }

  /** Whether it asked for state at least so long ago, and has answered no call since. */
  boolean hasLoadedFor(long nanos) {
    return hasLoaded && tenancy.nanoTime() - firstLoadNanos >= nanos;
  }

  /** A turn that has called another object is in progress between its runs too. */
  boolean isInMidTurn() {
    return busy || (!waiting.isEmpty() && waiting.first().waitingTurn != null);
  }

  /** Starts the next call, unless something has to happen first. */
  void runWaiting() {
    while (!busy
        && !waiting.isEmpty()
        && tenancy.mayRun(activation, expectedBytes())
        && keepsTempo()) {
      Request request = waiting.first();
      if (request.isExpired(tenancy.nanoTime())) {
        dropExpired();
        continue;
      }
      boolean needsCheck = request.needsKeyCheck() && request.waitingTurn == null;
      FoundKey seen = needsCheck ? checkKey(request) : FoundKey.getDefaultInstance();
      if (seen == null) {
        if (!live.keys.hasFreshLookup(request)) {
          // Those behind it have waited nearly as long, and should not ask one after another.
          waiting.forEach(this::lookUpKeyIfNeeded);
        }
        break;
      }
      if (seen.getExpired() && !request.isKeyed() && request.keyMillis != Keys.NO_TIME) {
        // The age of a key does not show that it was used, and a read can do no harm.
        request.releaseLookupPermit();
        seen = FoundKey.getDefaultInstance();
      } else if (seen.getExpired() && KeptAnswers.areKeptFor(request.call)) {
        seen = findKeptAnswer(request);
        if (seen == null) {
          continue;
        }
      }
      if (seen.getExpired() && request.call.hasOrder()) {
        // If the key clock is later set back, a resend must not apply behind the socket's next
        // call.
        refuseAndRecord(request, repeat(request, seen));
      } else if (isAnsweredBy(seen, request)) {
        finish(renumbering(request, seen), repeat(request, seen), List.of());
      } else if (request.plan != null) {
        runPlanned(request);
      } else if (request.mistake != null) {
        refuseMistake(request);
      } else if (request.isJoin()) {
        join(request);
      } else if (request.call.getMethod().equals(Methods.DELETE)) {
        delete();
      } else if (request.call.getMethod().equals(Methods.END_QUARANTINE)) {
        endQuarantine(request);
      } else if (request.call.getMethod().equals(Methods.DEAD_LETTERS)) {
        request.plan = new DeadLetterWork(activation, request.call);
        runPlanned(request);
      } else if (request.call.getMethod().equals(Methods.CONNECT)) {
        runOrPostpone(request);
      } else if (request.alarm == null || chooseAlarm(request)) {
        live.quarantine
            .refusal(tenancy.keyClock().getNowMillis(), tenancy.nanoTime())
            .ifPresentOrElse(refusal -> commit(live.newTurn(), refusal), () -> run(request));
      }
    }
  }

  /** If it is not, the call takes over what an earlier attempt has noted under its key. */
  private static boolean isAnsweredBy(FoundKey seen, Request request) {
    boolean isAnswer = KeyCheck.isAnswerTo(request, seen);
    if (!isAnswer) {
      CallRecords.takeOver(request, seen.getRecord());
    }
    return isAnswer;
  }

  /** Returns null if it has to be loaded first. */
  private FoundKey findKeptAnswer(Request request) {
    // The load would wait for the very room that the key's lookup holds.
    request.releaseLookupPermit();
    Turn look = live.newTurn();
    try {
      return KeptAnswers.find(look, request.call);
    } catch (TurnState.NotLoaded _) {
      busy = true;
      load(look);
      return null;
    }
  }

  /** The commit that goes with a repeated answer, which is nearly always empty. */
  private Commit.Builder renumbering(Request request, FoundKey seen) {
    Commit.Builder commit = live.nextCommit();
    KeyRecord first = seen.getRecord();
    if (seen.hasRecord()) {
      KeptAnswers.addIfMissing(commit, request.call, first);
    }
    return CallRecords.needsRenumbering(request, first)
        ? commit.setKey(
            first.toBuilder()
                .setKey(request.call.getKey())
                .clearFiledMillis()
                .setCallNumber(request.call.getOrigin().getCallNumber())
                .setRecordedMillis(tenancy.shared.context().loop().wallMillis()))
        : commit;
  }

  /** Another jar may have the method, and a socket's call must not apply behind its next one. */
  private void refuseMistake(Request request) {
    if (request.call.hasOrder() && request.mistake.getStatus() == Status.UNKNOWN_METHOD) {
      refuseAndRecord(request, request.mistake);
    } else {
      respond(request.mistake);
    }
  }

  private void refuseAndRecord(Request request, Reply.Builder refusal) {
    finish(live.nextCommit().setKey(recordOf(request, refusal)), refusal, List.of());
  }

  /** Returns whether there were any. */
  boolean dropExpired() {
    long nowNanos = tenancy.nanoTime();
    if (live != null && live.keys.hasEarlierHomes() && waiting.hasSeveral()) {
      waiting.forEach(
          it -> it.isGivenUp |= live.keys.isStuckAtEarlierHome(it, tenancy.shard(), nowNanos));
    }
    List<Request> dropped = waiting.takeExpired(busy ? waiting.first() : null, nowNanos);
    for (Request request : dropped) {
      if (!request.isExpired(nowNanos)) {
        request.reply(Status.NOT_HERE);
      } else if (request.isRefused) {
        request.reply(Replies.of(Turns.REFUSED));
      } else if (waiting.pressure() > 0) {
        activation.shed(request);
      } else {
        request.reply(Replies.error(Status.EXPIRED, "the call's turn did not come in time"));
      }
    }
    return !dropped.isEmpty();
  }

  /**
   * Answers calls that are queued behind a waiting turn, without running them. One that has had its
   * turn before gets its first answer and not the refusal, and one whose key is still being looked
   * up stays. The refusal is recorded, or a delayed copy of the call might yet succeed.
   */
  void refuseQueued(Predicate<Request> which, Supplier<Reply.Builder> refusal) {
    if (tenancy.holdsMessages()) {
      // A backup's snapshot may not have the turn whose answer this would repeat.
      return;
    }
    for (Request request : waiting.toList()) {
      if (isCopyOfFirst(request) || !which.test(request)) {
        continue;
      }
      FoundKey seen = request.isKeyed() ? checkKey(request) : FoundKey.getDefaultInstance();
      if (seen == null) {
        lookUpKeyIfNeeded(request);
        continue;
      }
      if (seen.getExpired() && KeptAnswers.areKeptFor(request.call)) {
        // Its answer cannot be loaded in the middle of another turn.
        continue;
      }
      waiting.takeOut(request::equals);
      boolean isRepeat = isAnsweredBy(seen, request);
      Reply.Builder reply = isRepeat ? repeat(request, seen) : refusal.get();
      Commit.Builder commit = isRepeat ? renumbering(request, seen) : live.nextCommit();
      if (!isRepeat && request.isKeyed() && request.call.getOrigin().hasCallNumber()) {
        commit.setKey(recordOf(request, reply));
      }
      int commitBytes = save(request, commit, /* tellsSockets= */ false);
      reply.setTenancy(tenancy.id()).setEpoch(live.epoch);
      tenancy.hold(
          live.lastBatch(),
          new Response(request, reply, activation, null, List.of(), List.of(), commitBytes));
    }
  }

  /** The running call may yet be applied, so no copy of it may be told otherwise. */
  private boolean isCopyOfFirst(Request request) {
    Request first = waiting.first();
    return request.equals(first)
        || (request.isKeyed() && request.call.getKey().equals(first.call.getKey()));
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

  private FoundKey checkKey(Request request) {
    return live.keys.check(request, tenancy.recentKeys, tenancy.keyClock().getHorizonMillis());
  }

  /** Results may be large, so a call that is not yet first is looked up only if there is room. */
  void lookUpKeyIfNeeded(Request request) {
    if (!request.needsKeyCheck()
        || live.keys.hasFreshLookup(request)
        || checkKey(request) != null) {
      return;
    }
    int mostBytes = live.keys.largestResultBytes();
    boolean needsPermit = mostBytes > Keys.TINY_RESULT_BYTES && request.lookupPermit == null;
    if (needsPermit && !request.equals(waiting.first())) {
      request.lookupPermit = tenancy.loads.tryToReadAhead(mostBytes);
      if (request.lookupPermit == null) {
        return;
      }
      needsPermit = false;
    }
    long batch = tenancy.lastAppliedBatch();
    request.found = null;
    request.foundRival = null;
    request.lookedUpAtBatch = batch;
    BooleanSupplier isWanted = () -> !request.isAnswered() && request.lookedUpAtBatch == batch;
    if (needsPermit) {
      tenancy.loads.queue.submit(
          mostBytes,
          isWanted,
          permit -> {
            request.lookupPermit = permit;
            lookUpKey(request, isWanted);
          });
    } else {
      lookUpKey(request, isWanted);
    }
  }

  private void lookUpKey(Request request, BooleanSupplier isWanted) {
    tenancy.shared.keyLookups().increment();
    find(request, request.call.getKey(), isWanted, found -> request.found = found);
    if (!request.call.getRivalKey().isEmpty()) {
      find(
          request,
          request.call.getRivalKey(),
          isWanted,
          found -> noteRival(request, isWanted, found));
    }
  }

  /** A rival whose record has expired does not count if it was an operator's: see CallerKeys. */
  private void noteRival(Request request, BooleanSupplier isWanted, FoundKey rival) {
    String marker =
        rival.getExpired() ? CallerKeys.operatorsMarker(request.call.getRivalKey()) : "";
    if (marker.isEmpty()) {
      request.foundRival = KeyLookup.withoutResult(rival);
    } else {
      find(
          request,
          marker,
          isWanted,
          found ->
              request.foundRival =
                  found.hasRecord() || found.getExpired() ? FoundKey.getDefaultInstance() : rival);
    }
  }

  private void find(
      Request request, String key, BooleanSupplier isWanted, Consumer<FoundKey> note) {
    List<EarlierHome> earlier = live.keys.earlierHomesOf(request.keyMillis, tenancy.shard());
    var lookup =
        new KeyLookup(
            1 + earlier.size(),
            found -> {
              note.accept(found);
              if (!KeyLookup.needsRoom(request)) {
                // The turn may need a load, and would wait for the very room that this holds.
                request.releaseLookupPermit();
              }
              activation.advance();
            });
    Question.Builder question = Question.newBuilder().setObject(activation.object).setFindKey(key);
    tenancy.ask(question, isWanted, lookup);
    for (EarlierHome home : earlier) {
      tenancy
          .shared
          .asker()
          .ask(home.getShard(), question.setMinIndex(home.getIndex()), isWanted, lookup);
    }
  }

  private Reply.Builder repeat(Request request, FoundKey seen) {
    KeyRecord first = seen.getRecord();
    if (seen.getExpired() || first.getStatus() == Status.KEY_EXPIRED) {
      String why =
          first.getValue().isEmpty()
              ? "the idempotency key is older than the key window"
              : first.getValue().toStringUtf8();
      return Replies.error(Status.KEY_EXPIRED, why)
          .setKeyClockMillis(tenancy.keyClock().getNowMillis());
    }
    Reply.Builder reply =
        Fingerprints.match(first, request.call)
            ? Reply.newBuilder().setStatus(first.getStatus()).setValue(first.getValue())
            : Replies.error(Status.KEY_REUSED, "the idempotency key was used for another call");
    return CallRecords.repeat(request, first, reply);
  }

  private void join(Request request) {
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK).setLastEvent(live.lastEvent());
    reply.setLastDeletedEvent(live.lastDeletedEvent());
    reply.setAdmitsSockets(request.type.hasConnectHook());
    if (request.call.hasSubscribe()) {
      if (!tenancy.shared.subscriptions().start(request, activation)) {
        respond(Replies.NO_MEMORY.toBuilder());
        return;
      }
      reply.setSubscribed(true).addAllReadOnlyMethods(request.type.readOnlyMethods());
      reply.setWantsIds(request.type.hasPresenceHook());
    }
    respond(reply);
  }

  /** It runs no code, and so works for an object that is quarantined or cannot read its state. */
  private void delete() {
    Turn turn = live.newTurn();
    turn.deleteObject();
    if (live.barrier != null) {
      UnfinishedTurns.remove(turn);
    }
    commit(turn, NO_RESULT);
  }

  /** It is recorded under its key, so that a delayed copy cannot end a later quarantine. */
  private void endQuarantine(Request request) {
    live.quarantine = Quarantine.NONE;
    Reply.Builder reply = Replies.of(NO_RESULT);
    Commit.Builder commit = live.nextCommit().setStrikes(live.quarantine.strikes());
    finish(commit.setKey(recordOf(request, reply)), reply, List.of());
  }

  private void runPlanned(Request request) {
    Turn turn = live.newTurn();
    Reply.Builder reply;
    try {
      reply = request.plan.prepare(turn);
    } catch (TurnState.NotLoaded _) {
      busy = true;
      if (!new MessageRows(activation, live, this::resume).startLoading(waiting)) {
        load(turn);
      }
      return;
    }
    if (reply != null) {
      Commit.Builder commit = live.nextCommit();
      turn.addTo(commit);
      finish(commit, reply, List.of());
    } else {
      runOrPostpone(request);
    }
  }

  /** For a message or a socket, which would take a failure as final. */
  private void runOrPostpone(Request request) {
    if (live.quarantine
        .refusal(tenancy.keyClock().getNowMillis(), tenancy.nanoTime())
        .isPresent()) {
      respond(Replies.error(Status.POSTPONED, "the object is quarantined"));
    } else {
      run(request);
    }
  }

  private void resume() {
    busy = false;
    activation.advance();
  }

  /** Returns whether there is an alarm to run the object's code for. */
  private boolean chooseAlarm(Request request) {
    Turn look = live.newTurn();
    try {
      if (!request.alarm.choose(look)) {
        respond(Reply.newBuilder().setStatus(Status.OK));
      } else if (request.type.hasAlarmHook()) {
        return true;
      } else {
        commit(look, NO_ALARM_HOOK);
      }
    } catch (TurnState.NotLoaded _) {
      busy = true;
      load(look);
    } catch (AlarmTable.Damaged damage) {
      respond(Replies.error(Status.OBJECT_FAILED, damage.getMessage()));
    }
    return false;
  }

  /** If it returns false, it has answered the request or has started what must come first. */
  private boolean passesBarrier(Request request) {
    if (live.barrier == null || request.readOnly || request.waitingTurn != null) {
      return true;
    }
    Turn look = live.newTurn();
    Verdict verdict;
    try {
      verdict = live.barrier.verdictOn(request, look);
    } catch (TurnState.NotLoaded _) {
      busy = true;
      load(look);
      return false;
    }
    switch (verdict) {
      case null -> live.barrier = live.barrier.isSpent() ? null : live.barrier;
      case Verdict.Run _ -> {}
      case Verdict.Refuse _ -> commit(look, WriteBarrier.REFUSAL);
      case Verdict.RunFirst(var unfinished) -> waiting.addFirst(unfinished, tenancy.nanoTime());
      case Verdict.RemoveRow _ -> {
        UnfinishedTurns.remove(look);
        save(request, live.nextCommit().addAllWrites(look.writes()));
      }
    }
    return verdict == null || verdict instanceof Verdict.Run;
  }

  /** Returns false if it has to be loaded first. */
  private boolean findCallLog(Request request) {
    if (!request.isSavedWork() || request.readOnly || request.waitingTurn != null) {
      return true;
    }
    Turn look = live.newTurn();
    try {
      request.callLog = CallLogs.read(request, look);
      return true;
    } catch (TurnState.NotLoaded _) {
      busy = true;
      load(look);
      return false;
    }
  }

  private void run(Request request) {
    if (!passesBarrier(request) || !findCallLog(request)) {
      return;
    }
    busy = true;
    long startedNanos = tenancy.nanoTime();
    Turn turn = live.newTurn();
    if (request.alarm != null) {
      request.alarm.removeIn(turn);
    }
    if (request.plan != null) {
      turn.setOutboxAllowance(request.plan.outboxAllowance(), activation.isOutboxAtStandstill());
    }
    if (request.waitingTurn != null) {
      turn.replay(request.waitingTurn.journal);
    } else if (request.callLog != null) {
      var _ = turn.callJournal().replaceClockReadings(request.callLog.getClockReadingsList());
    }
    Supplier<Outcome> untraced = live.code(request, turn);
    Supplier<Outcome> code = request.trace == null ? untraced : request.trace.aroundTurn(untraced);
    int expectedBytes = expectedBytes();
    tenancy
        .shared
        .turns()
        .run(
            request.kind(),
            ticketOf(request, startedNanos),
            () -> {
              long nowNanos = tenancy.nanoTime();
              if (!tenancy.mayStart(expectedBytes) || request.isExpired(nowNanos)) {
                return turn.callOff();
              }
              request.hasRunCode = true;
              Outcome outcome = code.get();
              codeNanos = tenancy.nanoTime() - nowNanos;
              return outcome;
            },
            outcome -> {
              if (Turns.REFUSED.equals(outcome)) {
                request.isGivenUp = true;
                request.isRefused = true;
                ran(turn, turn.callOff());
                return;
              }
              turnNanos = tenancy.nanoTime() - startedNanos;
              request.turnTook(turnNanos);
              ran(turn, outcome);
            },
            this::abandoned);
  }

  /** Only a turn that could also miss its deadline may be refused. */
  private Ticket ticketOf(Request request, long nowNanos) {
    boolean mayBeRefused =
        request.edge != null && request.plan == null && request.waitingTurn == null;
    return new Ticket(live.habit(nowNanos), request.queuedNanos, waiting.size(), mayBeRefused);
  }

  private void ran(Turn turn, Outcome outcome) {
    if (activation.isClosed()) {
      return;
    }
    if (turn.missing() != null && !live.isOverfull()) {
      live.discardInstance();
      load(turn);
      return;
    }
    if (turn.wantedCall() != null
        && turn.missing() == null
        && !(outcome instanceof Outcome.Harmed)) {
      live.discardInstance();
      callOut(waiting.first(), turn);
      return;
    }
    busy = false;
    if (!turn.wasCalledOff()) {
      live.hadTurn(codeNanos, tenancy.nanoTime());
      end(turn, turn.missing() == null ? outcome : READS_TOO_MUCH);
    }
    activation.advance();
  }

  /** Commits the run, unless its turn is to run again. */
  private void end(Turn turn, Outcome outcome) {
    Request request = waiting.first();
    // It may have failed on an old reading of the clock, before it got to any call.
    boolean mayBeStale =
        request.callLog != null && request.isSavedWork() && !(outcome instanceof Outcome.Returned);
    WaitingTurn calls = mayBeStale ? waitingTurnOf(request, turn) : request.waitingTurn;
    if (calls == null) {
      commit(turn, outcome);
    } else if (calls.runsAgainAfter(outcome)) {
      live.discardInstance();
    } else {
      Outcome checked = calls.checked(outcome);
      commit(turn, checked);
      boolean isMessage = request.call.getOrigin().hasEnvelope();
      if (isMessage
          ? !(checked instanceof Outcome.Unavailable)
          : checked instanceof Outcome.Returned) {
        calls.settled(live.lastBatch());
      }
    }
  }

  private void callOut(Request request, Turn turn) {
    if (request.alarm != null && request.alarm.callKey().isEmpty()) {
      // Every attempt at an alarm must use the same keys, so it saves one first and rings again.
      Turn keying = live.newTurn();
      request.alarm.keyIn(keying, CallKeys.fresh(tenancy.shared.context()));
      busy = false;
      finish(
          live.nextCommit().addAllWrites(keying.writes()),
          Reply.newBuilder().setStatus(Status.OK),
          List.of());
      activation.advance();
      return;
    }
    Runnable resume =
        () -> {
          busy = false;
          activation.advance();
        };
    WaitingTurn calls = waitingTurnOf(request, turn);
    if (!calls.prepareCall(resume)) {
      resume.run();
      return;
    }
    boolean hasNewLog = calls.wantsToWrite() && CallLogs.update(request);
    if (turn.wantedCall().mayWrite() && CallRecords.needsUnfinished(request, hasNewLog)) {
      request.isRecordedAsUnfinished = true;
      Reply.Builder cutShort = Replies.error(Status.CALLEE_TIMED_OUT, "the turn was cut short");
      save(request, live.nextCommit().setKey(CallRecords.unfinished(recordOf(request, cutShort))));
    }
    if (request.isSavedWork() && calls.wantsToWrite()) {
      Turn rows = live.newTurn();
      live.barrier = live.barrier != null ? live.barrier : new WriteBarrier(activation);
      live.barrier.beforeCall(request, rows);
      if (hasNewLog) {
        CallLogs.write(request, rows);
      }
      save(request, live.nextCommit().addAllWrites(rows.writes()));
    }
    calls.callOut(live.lastBatch());
  }

  private WaitingTurn waitingTurnOf(Request request, Turn turn) {
    if (request.waitingTurn == null) {
      long leftNanos =
          Math.min(request.leftNanos(tenancy.nanoTime()), WaitingTurn.LONGEST_WAIT.toNanos());
      request.waitingTurn =
          new WaitingTurn(activation, request, turn.callJournal(), callKeyOf(request), leftNanos);
    }
    return request.waitingTurn;
  }

  private String callKeyOf(Request request) {
    if (request.plan != null || request.alarm != null) {
      return request.savedWorkKey();
    }
    return request.isKeyed() ? request.call.getKey() : CallKeys.fresh(tenancy.shared.context());
  }

  private void load(Turn turn) {
    if (!hasLoaded) {
      hasLoaded = true;
      firstLoadNanos = tenancy.nanoTime();
    }
    int mostBytes = live.bytes() < Limiter.SMALL_BYTES / 2 ? Limiter.SMALL_BYTES : 0;
    tenancy.loads.ask(
        activation.object,
        turn.missing().toBuilder().setMostBytes(mostBytes).build(),
        () -> !activation.isClosed(),
        page -> {
          live.loaded(page);
          busy = false;
          activation.advance();
        },
        () -> {
          activation.refuseWaiting(Replies.NO_MEMORY);
          live.emptyCache(tenancy.lastAppliedBatch());
          busy = false;
          activation.advance();
        });
  }

  /** The code still runs somewhere, and may still read the old cache. It can commit nothing. */
  private void abandoned() {
    if (!activation.isClosed()) {
      live.discardInstance();
      live.emptyCache(tenancy.lastAppliedBatch());
      busy = false;
      commit(live.newTurn(), UNSTOPPABLE);
      activation.advance();
    }
  }

  /** Refusals and failures are recorded too, or a delayed copy of the call might yet succeed. */
  private void commit(Turn turn, Outcome outcome) {
    Request request = waiting.first();
    Reply.Builder reply = Replies.of(outcome);
    Commit.Builder commit = live.nextCommit();
    boolean isFinal = !(outcome instanceof Outcome.Unavailable);
    if (!isFinal && request.waitingTurn != null) {
      // What its callees have done stays done, so nobody may be told that it had no effect.
      reply.setStatus(Status.CALLEE_TIMED_OUT);
      reply.setHasUnansweredCall(request.waitingTurn.hasUnansweredCall());
    }
    Turn saved = turn;
    if (!(outcome instanceof Outcome.Returned)) {
      live.discardInstance();
      saved = live.newTurn();
      if (request.alarm != null && !isFinal && !request.hasRunCode) {
        request.alarm.holdBackIn(saved);
      } else if (request.alarm != null) {
        request.alarm.postponeIn(saved, tenancy.shared.context().random().nextDouble());
      }
    }
    if (isFinal && request.plan != null) {
      request.plan.record(saved, outcome, reply);
    }
    if (request.unfinished != null) {
      live.barrier.afterAttempt(request, outcome, saved);
    }
    if (request.callLog != null && request.isSavedWork()) {
      CallLogs.afterAttempt(request, outcome, saved);
    }
    reply.addAllFootprint(Footprint.toReport(request, saved.posted()));
    if (!saved.posted().isEmpty()) {
      activation.outbox().append(saved);
    }
    saved.addTo(commit);
    if (outcome instanceof Outcome.Harmed harm) {
      tenancy.shared.strikes().increment();
      live.quarantine =
          live.quarantine.after(harm, tenancy.keyClock().getNowMillis(), tenancy.nanoTime());
      commit.setStrikes(live.quarantine.strikes());
      live.quarantine.logTermOf(request.call.getObject());
    }
    boolean usesUpKey = isFinal && !(outcome instanceof Outcome.BadArguments);
    if (request.isKeyed() && (usesUpKey || request.call.hasOrder())) {
      commit.setKey(recordOf(request, reply));
    }
    finish(commit, reply, outcome instanceof Outcome.Returned ? turn.socketOutputs() : List.of());
  }

  private KeyRecord.Builder recordOf(Request request, Reply.Builder reply) {
    return CallRecords.complete(KeyRecord.newBuilder().setStatus(reply.getStatus()), request)
        .setKey(request.call.getKey())
        .setFingerprint(Fingerprints.of(request.call))
        .setValue(reply.getValue())
        .addAllFootprint(reply.getFootprintList())
        .setRecordedMillis(tenancy.shared.context().loop().wallMillis());
  }

  /** Sends the first call's commit, unless it is empty, and has its reply wait for that. */
  private void finish(Commit.Builder commit, Reply.Builder reply, List<SocketOutput> direct) {
    Request request = waiting.first();
    Events events = null;
    boolean hasNews = commit.getEventsCount() > 0 || commit.getDeletesObject();
    if (hasNews && !activation.subscribers().isEmpty()) {
      events =
          Events.newBuilder()
              .setFollowsDeletion(commit.getDeletesObject())
              .setFirst(live.lastEvent() + 1)
              .addAllData(commit.getEventsList())
              .build();
    }
    int commitBytes = save(request, commit, /* tellsSockets= */ !direct.isEmpty());
    live.trimCache(tenancy.lastAppliedBatch(), tenancy.shared.memory()::makeRoom);
    respond(reply, events, direct, commitBytes);
  }

  private void save(Request request, Commit.Builder commit) {
    var _ = save(request, commit, /* tellsSockets= */ false);
  }

  /** Sends the commit unless it is empty, and returns its size or 0. */
  private int save(Request request, Commit.Builder commit, boolean tellsSockets) {
    int commitBytes = 0;
    KeptAnswers.addTo(commit, request.call);
    // A token that may only read must not be able to fill the stores with the records of keys.
    // So its turn has one only if somebody could tell that it had run twice.
    boolean needsRecord =
        !request.call.getCaller().getReadOnly()
            || tellsSockets
            || commit.getKey().getMayHaveChangedOthers();
    if ((commit.hasKey() && needsRecord)
        || commit.hasStrikes()
        || commit.getDeletesObject()
        || commit.getClearsCount() > 0
        || commit.getWritesCount() > 0
        || commit.getEventsCount() > 0) {
      leaveMarker(request, commit);
      Commit built = commit.build();
      long batch = tenancy.commit(activation.object, built);
      live.committed(built, batch);
      commitBytes = built.getSerializedSize();
      if (request.trace != null) {
        request.trace.committing(built.getSequence(), batch, commitBytes);
      }
      if (built.hasKey()) {
        tenancy.recentKeys.add(
            live.keys, built.getKey(), request.keyMillis, batch, tenancy.nanoTime());
      }
    }
    return commitBytes;
  }

  /** The marker has a commit of its own, which goes first, so the key is never used without it. */
  private void leaveMarker(Request request, Commit.Builder commit) {
    String marker = request.call.getMarkerKey();
    Status status = commit.getKey().getStatus();
    if (marker.isEmpty()
        || !commit.hasKey()
        || Keys.leavesKeyFree(status)
        || status == Status.KEY_EXPIRED) {
      return;
    }
    KeyRecord record =
        commit.getKey().toBuilder().setKey(marker).setStatus(Status.OK).clearValue().build();
    Commit marking = live.nextCommit().setKey(record).build();
    long batch = tenancy.commit(activation.object, marking);
    live.committed(marking, batch);
    tenancy.recentKeys.add(live.keys, record, request.keyMillis, batch, tenancy.nanoTime());
    commit.setSequence(marking.getSequence() + 1);
  }

  private void respond(Reply.Builder reply) {
    respond(reply, null, List.of(), 0);
  }

  private void respond(
      Reply.Builder reply, Events events, List<SocketOutput> direct, int commitBytes) {
    long nowNanos = tenancy.nanoTime();
    Request request = waiting.served(turnNanos, codeNanos, nowNanos);
    turnNanos = 0;
    codeNanos = 0;
    if (hasLoaded) {
      hasLoaded = false;
      activation.warmedUp();
    }
    if (eventRate != null && events != null) {
      eventRate.emitted(events.getDataCount());
    }
    reply.setTenancy(tenancy.id()).setEpoch(live.epoch).setObjectPressure(waiting.pressure());
    // A later batch that is applied proves, without any clock, that the lease was still ours.
    // A write has such a batch already, and its events must not fall behind those of the next.
    boolean confirm = request.call.getQuorum() && events == null && direct.isEmpty();
    long batch = confirm ? tenancy.nextBatch() : live.lastBatch();
    var response =
        new Response(
            request, reply, activation, events, direct, activation.subscribers(), commitBytes);
    tenancy.shared.outputSizes().record(request, response.bytes());
    tenancy.hold(batch, response);
    waiting.takeExcess().forEach(activation::shed);
  }
}

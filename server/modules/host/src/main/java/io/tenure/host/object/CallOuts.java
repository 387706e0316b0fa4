package io.tenure.host.object;

import static java.util.Comparator.comparingLong;

import io.tenure.host.calls.CallingTurn;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.Formats;
import io.tenure.wire.ListedStep;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.function.Predicate;

/**
 * The part of a {@link TurnRunner}'s work that involves other objects: turns that call them, steps
 * of their transactions, and their signals.
 */
final class CallOuts {
  private static final Outcome WRITES_TOO_MUCH =
      new Outcome.Failed(
          "together, the calls of one turn to this object write more than a turn may");

  private final TurnRunner runner;
  private final Activation activation;
  private final Tenancy tenancy;
  private final CallQueue waiting;
  private final LiveObject live;

  CallOuts(TurnRunner runner) {
    this.runner = runner.pin();
    this.activation = runner.activation;
    this.tenancy = runner.tenancy;
    this.waiting = runner.waiting;
    this.live = runner.live;
  }

  void callOut(Request request, Turn turn) {
    Outcome barred = request.work.refusalOfCalls();
    if (barred != null) {
      runner.commit(turn, barred);
      return;
    }
    if (request.calls() == null) {
      request.setCalls(CallingTurn.begun(activation, request, turn.callJournal()));
    }
    CallingTurn calls = request.calls();
    if (!calls.tryToWait()) {
      turnAway(request);
      return;
    }
    Outcome refusal = calls.admitWanted();
    if (refusal != null) {
      FailureLog.turnEnded(request.call, refusal);
      runner.conclude(turn, refusal);
      return;
    }
    runner.woundWait().holderChanged();
    if (!calls.isOpen()) {
      return;
    }
    if (calls.takeNeedForNotice()) {
      Outcome ending = request.work.refusalOfIndependentCalls();
      if (ending != null) {
        request.beginAnotherTurn();
        runner.commit(turn, ending);
        return;
      } else if (request.senderFingerprint() != 0
          && tenancy.shared.context().layout().map().getFormat() < Formats.SIXTH) {
        // What cannot be rolled back needs the keys that a retry will have, on an older host too.
        request.abandonAttempt();
        request.setCalls(null);
        request.forgetSender();
        return;
      }
      calls.saveNotice();
    }
    runner.phase = TurnRunner.Phase.CALLING;
    calls.callOut(mayNoticeLater(request), () -> resumeAfterCalls(calls, () -> {}));
  }

  /**
   * Whether the turn's keys are settled before its notice. An alarm gets its key with that, and an
   * older host may derive other keys.
   */
  private boolean mayNoticeLater(Request request) {
    return request.alarm() == null
        && request.work.refusalOfIndependentCalls() == null
        && tenancy.shared.context().layout().map().getFormat() >= Formats.SIXTH;
  }

  /** The turn has no outcome, like one that has found no thread. */
  private static void turnAway(Request request) {
    request.abandonAttempt();
    request.giveUp(
        Replies.error(Status.OVERLOADED, "its host has too many turns that wait for calls"));
  }

  private void resumeAfterCalls(CallingTurn calls, Runnable unlessAborted) {
    runner.phase = TurnRunner.Phase.READY;
    if (calls.refusal() != null) {
      runner.commit(live.newTurn(), calls.refusal());
    } else if (calls.isAborted()) {
      interrupt();
    } else if (calls.lacksRoom()) {
      turnAway(waiting.first());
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
    if (runner.phase == TurnRunner.Phase.WORKING || !runner.isInMidTurn()) {
      return;
    }
    runner.phase = TurnRunner.Phase.READY;
    live.discardInstance();
    Request request = waiting.first();
    if (request.work instanceof Work.Step) {
      runner.finish(
          live.newTurn(),
          null,
          Replies.aborted()
              .setProgress(CallingTurn.progressOf(request, null, request.calls().journal())),
          null);
    } else {
      request.abandonAttempt();
    }
  }

  /**
   * A call that has returned leaves its changes as a step. One that has failed may have a strike to
   * commit.
   */
  void finishStep(Request request, Turn turn, Reply.Builder reply, CallJournal journal) {
    ObjectOrigin origin = request.call.getOrigin();
    boolean hasReturned = reply.getStatus() == Status.OK;
    ListedStep step = null;
    if (activation.participant().hasLostStepOf(origin.getTransaction())) {
      reply = Replies.aborted();
    } else if (hasReturned && !request.isReadOnly()) {
      step = activation.participant().addStep(origin, turn);
    }
    if (reply.getStatus() == Status.ABORTED || turn.deletesObject()) {
      live.discardInstance();
    }
    runner.finish(
        hasReturned ? live.newTurn() : turn,
        null,
        reply.setProgress(CallingTurn.progressOf(request, step, journal)),
        null);
    if (step != null) {
      runner.woundWait().holderChanged();
    }
  }

  void answerSignal(Request request) {
    String method = request.call.getMethod();
    if (method.equals(Methods.PREPARE) || method.equals(Methods.VERDICT)) {
      runner.woundWait().endCallsOf(request.call.getOrigin().getSignal().getTransaction());
    }
    boolean wasLocked = activation.isLocked();
    if (wasLocked && runner.phase == TurnRunner.Phase.WORKING && method.equals(Methods.PREPARE)) {
      request.reply(Replies.error(Status.POSTPONED, "a call that was given up is still running"));
      return;
    }
    // While another turn uses the cache, the object is not prepared, and a signal changes no row.
    Turn turn = runner.phase == TurnRunner.Phase.WORKING ? Turn.onEmptyState() : live.newTurn();
    var answer = (Start.Answer) request.work.prepare(request, activation, turn);
    tenancy.committer.send(
        activation,
        tenancy.committer.commit(activation, request, turn, answer.record(), answer.reply()));
    if (wasLocked) {
      activation.promiseChanged();
    }
    if (wasLocked && !activation.isLocked()) {
      runner.woundWait().unlocked();
      // A sweep may find the object between two holders, and the next must have time to use its
      // lock.
      runner.woundWait().giveUpHopelessCalls(tenancy.nanoTime());
      var _ = new Expiry(runner).dropExpired();
    }
  }

  /**
   * The first call has waited for another object in vain. Its client's retries are queued behind
   * it, and each would probably keep the object for as long again. A socket's keep their order.
   */
  void letOtherMethodsPass(Request failed) {
    Predicate<Request> isAlike =
        it ->
            it.work instanceof Work.Invoke
                && !it.call.hasOrder()
                && it.call.getMethod().equals(failed.call.getMethod());
    waiting.demote(isAlike, comparingLong(Request::queuedNanos), /* keepsFirst= */ true);
  }

  /** Returns false if no callee has to be heard before the run is committed. */
  boolean checksThrow(CallingTurn calls, Turn turn, Outcome outcome) {
    boolean isNeeded = calls.needsLockCheck(outcome);
    if (isNeeded) {
      runner.phase = TurnRunner.Phase.CALLING;
      calls.checkBeforeThrow(() -> resumeAfterCalls(calls, () -> runner.commit(turn, outcome)));
    }
    return isNeeded;
  }

  /** Commits the run, once the callees on which its outcome rests have stood by their answers. */
  void commitAfterVotes(CallingTurn calls, Turn turn, Outcome outcome) {
    if (outcome instanceof Outcome.Returned && calls.needsVotes()) {
      runner.phase = TurnRunner.Phase.CALLING;
      calls.gatherVotes(() -> resumeAfterCalls(calls, () -> runner.commit(turn, outcome)));
    } else {
      runner.commit(turn, outcome);
    }
  }

  /** The outcome of a step's run, unless that makes its transaction's commit here too large. */
  static Outcome withinOneCommit(Turn turn, Outcome outcome) {
    return outcome instanceof Outcome.Returned && !turn.changes().fitOneCommit()
        ? WRITES_TOO_MUCH
        : outcome;
  }

  /** Adds what a turn's calls have to save with it, and to say in its reply. */
  static void record(CallingTurn calls, Turn turn, Outcome outcome, Reply.Builder reply) {
    calls.record(turn, outcome);
    reply.setRefusalOfNames(calls.refusalForCaller());
    reply.setMayHaveAppliedNamedCall(calls.mayHaveAppliedNamedCall());
    reply.setHasOutlivedKey(outcome instanceof Outcome.Failed && calls.hasOutlivedKey());
  }
}

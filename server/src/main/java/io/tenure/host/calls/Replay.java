package io.tenure.host.calls;

import io.tenure.host.Request;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.calls.CallHistory.Insistence;
import io.tenure.host.calls.CallHistory.Source;
import io.tenure.host.calls.Rehearsal.Finding;
import io.tenure.host.calls.Rehearsal.Rule;
import io.tenure.host.calls.SubstitutionCheck.Verdict;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.CallLog;
import io.tenure.wire.Keys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.StoredAnswer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has a further attempt at a turn make the calls that earlier ones made. A callee recognises a
 * repeat, but knows nothing of a call that went to another object or method.
 *
 * <p>So before each call that writes, the turn saves a {@link CallLog}: that call, and the {@link
 * RunInputs} that led to it. A further attempt is given the same inputs. Others, such as the
 * object's state, may still differ, and the {@link SubstitutionCheck} looks after that.
 *
 * <p>An attempt that has failed runs again with fresh inputs. Such a run is dropped unless it would
 * repeat all of the {@link AppliedCalls}, besides any new one. It is also dropped if it wants a new
 * call before it has repeated one that may have undone another. No rehearsal can excuse that, since
 * an invented result may be what leads it to the undoing call. {@code testing/models/replay.pml}
 * checks these rules.
 */
final class Replay {
  /** A client's log is part of its key's record, and a lookup sets no room aside for it. */
  private static final int CLIENTS_ANSWER_BYTES = 64 << 10;

  private static final Outcome LASTING_TIMEOUT =
      new Outcome.Failed(
          "a call timed out in an earlier attempt, which then called the same object again and may"
              + " have undone something. So that timeout stands, and the turn has thrown it again");

  final CallHistory history;

  private final CallJournal journal;
  private final boolean isSavedWork;
  private final boolean isFurtherAttempt;
  private final AppliedCalls applied;
  private final RunInputs inputs;
  private final PastAnswers past;
  private final SubstitutionCheck substitution;

  /** Null unless the turn is an alarm's. */
  private final AlarmAttempt alarm;

  /** The latest one, or null. */
  private Rehearsal rehearsal;

  private Consumer<Finding> afterRehearsal;

  /** What a rehearsal has shown about a new call, until that is wanted again. Otherwise null. */
  private Finding shown;

  private boolean hasLookedAtCaughtTimeouts;
  private boolean hasLookedAtGivingUp;

  /** Whether an earlier run or attempt may have applied the call that is under way. */
  private boolean wasSentBefore;

  Replay(Request request, CallJournal journal, long process) {
    CallLog log = request.callLog != null ? request.callLog : CallLog.getDefaultInstance();
    Map<Long, StoredAnswer> olderHostsReads =
        request.unfinished == null ? Map.of() : request.unfinished.getReadsMap();
    this.journal = journal;
    this.history = new CallHistory(journal);
    this.isSavedWork = request.isSavedWork();
    this.isFurtherAttempt = request.callLog != null || !olderHostsReads.isEmpty();
    this.applied = new AppliedCalls(log);
    this.inputs =
        new RunInputs(
            log, applied, olderHostsReads, isSavedWork ? Limits.VALUE_BYTES : CLIENTS_ANSWER_BYTES);
    this.past = new PastAnswers(inputs.loggedAnswers());
    this.substitution = new SubstitutionCheck(request, log, history, applied, process);
    this.alarm = request.alarm;
  }

  /** What is to be stored. It has no revision and no key. */
  CallLog.Builder log() {
    return substitution.addTo(inputs.addTo(applied.toLog()));
  }

  boolean hasAppliedCalls() {
    return !applied.isEmpty();
  }

  /** Null unless the wanted call is to be given an earlier attempt's answer. */
  CallAnswer loggedAnswerTo(CallId call, String key, boolean writes) {
    if (history.insistsOn(call) || (!writes && inputs.readsAfresh(call))) {
      return null;
    }
    // Once all applied calls have been repeated, nothing depends on the rest of the log.
    CallAnswer answer = applied.areAllIn(history.ids()) ? null : inputs.loggedAnswerTo(call);
    return answer != null ? answer : inputs.olderHostsAnswerTo(journal.wanted(), key);
  }

  /** Whether this run has repeated all the calls that it must. */
  private boolean isComplete() {
    return applied.leftOutBy(history.ids()).isEmpty();
  }

  /** Decides on a wanted call that writes. If it is to be sent, the log has it afterwards. */
  Verdict admit(CallId call) {
    Finding finding = shown;
    shown = null;
    Verdict verdict = inputs.areFresh() ? judgeFresh(call, finding) : judge(call, finding);
    if (verdict == Verdict.SEND) {
      addToLog(call);
    }
    return verdict;
  }

  private Verdict judge(CallId call, Finding finding) {
    List<Long> awaited = substitution.awaitedAfter(call);
    if (substitution.buildsOnUndoneCall(call)) {
      return rehearseGivingUp(List.of(call)) ? Verdict.RUN_AGAIN : Verdict.REFUSE;
    } else if (awaited.isEmpty()) {
      return Verdict.SEND;
    } else if (finding == null) {
      rehearse(
          List.of(call), Rule.ANY_RUN, leadsTo(awaited), it -> showUnlessMeant(call, awaited, it));
      return Verdict.RUN_AGAIN;
    }
    return finding == Finding.LEFT_OUT
        ? substitution.refuseSubstituteFor(awaited.getFirst())
        : Verdict.SEND;
  }

  /**
   * An alarm that leaves a call out only because of its attempt's number knows that earlier
   * attempts have failed. A further rehearsal, under the number that made that call, tells whether
   * it does.
   */
  private void showUnlessMeant(CallId call, List<Long> awaited, Finding finding) {
    shown = finding;
    int earlierNumber = applied.attemptOf(awaited.getFirst());
    if (finding == Finding.LEFT_OUT && alarm != null && alarm.number() != earlierNumber) {
      alarm.pretendToBe(earlierNumber);
      rehearse(
          List.of(call),
          Rule.ANY_RUN,
          leadsTo(awaited),
          asBefore -> {
            alarm.pretendToBe(0);
            if (asBefore == Finding.FOLLOWS) {
              applied.attemptHasThrown();
            }
          });
    }
  }

  /**
   * A call whose timeout was passed over may have undone any other. But an alarm knows of it, if it
   * would still make that call under the earlier attempt's number, and none of the new ones. It may
   * then give that call up. Returns false if there is nothing to find out.
   */
  private boolean rehearseGivingUp(List<CallId> newCalls) {
    List<Long> leftOut = applied.passedOverAmong(applied.undoingLeftOutBy(history.ids()));
    if (alarm == null || leftOut.isEmpty() || inputs.areFresh() || hasLookedAtGivingUp) {
      return false;
    }
    hasLookedAtGivingUp = true;
    alarm.pretendToBe(applied.attemptOf(leftOut.getFirst()));
    rehearse(
        List.of(),
        Rule.ANY_RUN,
        leadsTo(leftOut).and(calls -> Collections.disjoint(calls, newCalls)),
        finding -> {
          alarm.pretendToBe(0);
          applied.setGivenUp(finding == Finding.FOLLOWS ? leftOut : List.of());
        });
    return true;
  }

  private void startOver(boolean mayBeFresh) {
    applied.setGivenUp(List.of());
    history.startOver(inputs.advance(mayBeFresh));
  }

  private Verdict judgeFresh(CallId call, Finding finding) {
    List<Long> awaited = applied.isRepeat(call) ? List.of() : applied.leftOutBy(history.ids());
    if (awaited.isEmpty()) {
      return Verdict.SEND;
    }
    if (applied.has(call.id())
        || applied.mayHaveUndoneAnother(awaited)
        || (finding != null && finding != Finding.FOLLOWS)) {
      startOver(/* mayBeFresh= */ true);
      return Verdict.RUN_AGAIN;
    } else if (finding == null) {
      rehearse(List.of(call), Rule.TELLING_RUN, leadsTo(awaited), it -> shown = it);
      return Verdict.RUN_AGAIN;
    }
    return Verdict.SEND;
  }

  private static Predicate<List<CallId>> leadsTo(List<Long> awaited) {
    return calls -> calls.stream().map(CallId::id).toList().containsAll(awaited);
  }

  private void addToLog(CallId call) {
    inputs.forget(call);
    if (isComplete() || !inputs.areFresh()) {
      inputs.log(journal.clockReadings());
    } else if (!applied.isRepeat(call)) {
      inputs.logBesideTheOlder(journal.clockReadings());
    }
    boolean hasOvertaken = !applied.wasMade(call.id()) && !applied.aheadOf(history.ids()).isEmpty();
    wasSentBefore = applied.has(call.id());
    applied.add(call, hasOvertaken, alarm == null ? 0 : alarm.number());
    substitution.willSend(call);
  }

  /** Takes the answer to the wanted call. The reply is empty if the callee gave none. */
  void answered(CallId call, CallAnswer answer, Reply reply, Source source) {
    if (source == Source.LOG) {
      inputs.note(call, answer);
    } else if (source == Source.CALLEE) {
      boolean isFromOwner = reply.getEpoch() != 0;
      if (!isFromOwner || reply.getIsReadOnly() || Keys.leavesKeyFree(reply.getStatus())) {
        inputs.note(call, answer);
      }
      if (!CallHistory.mayHaveChanged(journal.wanted(), answer, reply)) {
        if (isFromOwner || !wasSentBefore) {
          applied.provedHarmless(call);
        }
      } else if (reply.getStatus() == Status.OK) {
        applied.confirm(call);
      }
      applied.hasReached(call, reply.getFootprintList(), CallHistory.isTimeout(answer));
    }
    past.add(call, journal.wanted(), answer, source == Source.CALLEE);
    wasSentBefore = false;
    if (applied.areAllIn(Stream.concat(history.ids().stream(), Stream.of(call.id())).toList())) {
      journal.dropUnusedClockReadings();
    }
    history.add(call, answer, reply, source);
  }

  /** Whether a run that was not cut short is to be thrown away, and followed by another. */
  boolean runsAgainAfter(Outcome outcome, boolean hasTimedOutCall) {
    if (journal.isRehearsal()) {
      Finding finding = rehearsal.after(outcome);
      if (finding != Finding.NOT_YET) {
        afterRehearsal.accept(finding);
      }
      // Even one that had to be stopped earns no strike, since an invented result may be to blame.
      return true;
    }
    boolean isFinal = outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected;
    boolean hasFailed = isFinal || outcome instanceof Outcome.Unavailable;
    // A client can start afresh under another key, but saved work would fail so for ever.
    if ((isFinal ? isSavedWork : isPutOffByLeftover(outcome)) && tryToInsist()) {
      return true;
    }
    boolean hasStrayed =
        inputs.areFresh()
            && !(outcome instanceof Outcome.Harmed)
            && !isComplete()
            && !hasGivenUp(outcome);
    boolean mayBeStale = hasFailed && isFurtherAttempt && isSavedWork;
    if (hasStrayed || (mayBeStale && !hasTimedOutCall && inputs.mayGetFresher())) {
      startOver(/* mayBeFresh= */ !hasTimedOutCall);
      return true;
    }
    return outcome instanceof Outcome.Returned
        ? rehearseGivingUp(List.of())
        : isFinal && isSavedWork && rehearseCaughtTimeouts();
  }

  /**
   * After a throw, a fresh run may return early, as at a deadline. It may not if it has called an
   * object that a call which it leaves out has changed, since that may be why it got its answer.
   */
  private boolean hasGivenUp(Outcome outcome) {
    List<Long> run = history.ids();
    return outcome instanceof Outcome.Returned
        && applied.cutShortAmong(applied.leftOutBy(run)).isEmpty()
        && applied.footprintsLeftOutBy(run).stream().noneMatch(history::hasCalledInto);
  }

  /** The outcome of the attempt's last run, or a failure if that broke a rule. */
  Outcome checked(Outcome outcome) {
    if (outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected) {
      substitution.attemptHasThrown();
    }
    return outcome instanceof Outcome.Unavailable && history.hasFailedOnAcceptedAnswer()
        ? LASTING_TIMEOUT
        : substitution.checked(journal.checked(outcome));
  }

  /** As by a timeout, or by a callee that needed another jar. */
  private boolean isPutOffByLeftover(Outcome outcome) {
    return outcome instanceof Outcome.Unavailable && history.hasFailedOnLeftover();
  }

  private boolean tryToInsist() {
    Insistence found = history.findLeftover();
    if (found == null) {
      return false;
    } else if (found.required().isEmpty()) {
      insistOrAccept(found, Finding.FOLLOWS);
    } else {
      rehearse(
          List.of(found.call()),
          Rule.ON_RETURN,
          calls -> calls.containsAll(found.required()),
          it -> insistOrAccept(found, it));
    }
    return true;
  }

  private void insistOrAccept(Insistence it, Finding finding) {
    if (finding == Finding.FOLLOWS) {
      history.insistOn(it.call());
      inputs.forget(it.call());
      it.optional().forEach(call -> applied.setOptional(call.id(), true));
    } else {
      history.acceptFailureOf(it.call());
    }
  }

  /**
   * A turn that would throw even without its timeouts, or that goes on to other calls after them,
   * may have made those calls to clean up. Returns false if there is nothing to find out.
   */
  private boolean rehearseCaughtTimeouts() {
    List<CallId> caught = history.caughtTimeouts();
    if (caught.isEmpty() || hasLookedAtCaughtTimeouts) {
      return false;
    }
    hasLookedAtCaughtTimeouts = true;
    rehearse(
        caught,
        Rule.ANY_RUN,
        _ -> false,
        _ ->
            caught.stream()
                .filter(call -> !rehearsal.hasReturned() || history.hasChangedAnotherAfter(call))
                .forEach(call -> applied.wasPassedOver(call.id())));
    return true;
  }

  private void rehearse(
      List<CallId> succeeding,
      Rule rule,
      Predicate<List<CallId>> showsTheCalls,
      Consumer<Finding> then) {
    rehearsal = new Rehearsal(journal, past, applied, succeeding, rule, showsTheCalls);
    afterRehearsal = then;
  }
}

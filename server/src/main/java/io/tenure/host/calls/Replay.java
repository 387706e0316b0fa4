package io.tenure.host.calls;

import io.tenure.host.Request;
import io.tenure.host.calls.CallHistory.Insistence;
import io.tenure.host.calls.CallHistory.Source;
import io.tenure.host.calls.Rehearsal.Finding;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.Keys;
import io.tenure.wire.LoggedCall;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.StoredAnswer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Has a further attempt at a turn make the calls that earlier ones made. A callee recognises a
 * repeat, but knows nothing of a call that went to another object or method.
 *
 * <p>So before each call that writes, the turn saves a {@link CallLog}: that call, and the inputs
 * that led to it. Those are its readings of the clock and its {@link RecordedAnswers}. A further
 * attempt is given the same inputs. Others, such as the object's state, may still differ, and the
 * {@link SubstitutionCheck} looks after that.
 *
 * <p>A turn may fail because of an old input, and would then fail for ever. So one that has failed
 * runs again with fresh inputs, of one more kind each time. Such a run is dropped if it would make
 * a call in the place of one of the {@link AppliedCalls}. {@code models/replay.pml} checks these
 * rules. A fresh run is also dropped if it wants a new call before it has repeated one that may
 * have undone another. No rehearsal can excuse that, since an invented result may be what leads it
 * to the undoing call.
 */
final class Replay {
  /** A client's log is part of its key's record, and a lookup sets no room aside for it. */
  private static final int CLIENTS_ANSWER_BYTES = 64 << 10;

  private static final Outcome LASTING_TIMEOUT =
      new Outcome.Failed(
          "a call timed out in an earlier attempt, which then called the same object again and may"
              + " have undone something. So that timeout stands, and the turn has thrown it again");

  /** Which inputs a run does not take from the log. An attempt goes through these in order. */
  private enum Fresh {
    NOTHING,
    READS,
    CLOCK,
    /** The last run did not count, so this one brings back the failure of the first. */
    NOTHING_AGAIN
  }

  final CallHistory history;

  private final CallJournal journal;
  private final boolean isSavedWork;
  private final boolean isFurtherAttempt;
  private final int answerBytes;
  private final AppliedCalls applied;
  private final SubstitutionCheck substitution;
  private final Map<Long, StoredAnswer> olderHostsReads;

  private List<Long> loggedReadings;
  private List<LoggedCall> loggedAnswers;
  private Fresh fresh = Fresh.NOTHING;

  /** Those that the log is to have when the next call is added to it. */
  private RecordedAnswers answers;

  /** Null unless one is under way. */
  private Rehearsal rehearsal;

  /** Not null while the rehearsal is to show whether the turn may insist. */
  private Insistence rehearsed;

  /** What a rehearsal has shown about a new call, until that is wanted again. Otherwise null. */
  private Finding shown;

  /** Whether the run with the logged inputs threw what a callee had answered. */
  private boolean hasFailedOnCall;

  /** Whether an earlier run or attempt may have applied the call that is under way. */
  private boolean wasSentBefore;

  Replay(Request request, CallJournal journal) {
    CallLog log = request.callLog != null ? request.callLog : CallLog.getDefaultInstance();
    this.journal = journal;
    this.history = new CallHistory(journal);
    this.isSavedWork = request.isSavedWork();
    this.answerBytes = isSavedWork ? Limits.VALUE_BYTES : CLIENTS_ANSWER_BYTES;
    this.applied = new AppliedCalls(log);
    this.substitution = new SubstitutionCheck(request.call.getObject(), history, applied);
    this.olderHostsReads = request.unfinished == null ? Map.of() : request.unfinished.getReadsMap();
    this.isFurtherAttempt = request.callLog != null || !olderHostsReads.isEmpty();
    this.loggedReadings = log.getClockReadingsList();
    this.loggedAnswers = log.getAnsweredList();
    this.answers = new RecordedAnswers(loggedAnswers, answerBytes);
  }

  /** What is to be stored. It has no revision and no key. */
  CallLog.Builder log() {
    return applied.toLog().addAllClockReadings(loggedReadings).addAllAnswered(loggedAnswers);
  }

  boolean hasAppliedCalls() {
    return !applied.isEmpty();
  }

  /** Null unless the wanted call is to be given an earlier attempt's answer. */
  CallAnswer loggedAnswerTo(CallId call, String key, boolean writes) {
    if (history.insistsOn(call) || (hasFreshInputs() && !writes)) {
      return null;
    }
    // Once all applied calls have been repeated, nothing depends on the rest of the log.
    CallAnswer answer =
        applied.areAllIn(history.ids())
            ? null
            : new RecordedAnswers(loggedAnswers, answerBytes).find(call);
    return answer != null ? answer : olderHostsReadOf(journal.wanted(), key);
  }

  /** Whether this run has repeated all the calls that it must. */
  private boolean isComplete() {
    return applied.leftOutBy(history.ids()).isEmpty();
  }

  private CallAnswer olderHostsReadOf(ObjectCall call, String key) {
    if (olderHostsReads.isEmpty()) {
      return null;
    }
    String text = String.join("\0", key, call.callee(), call.arguments().toStringUtf8());
    StoredAnswer stored = olderHostsReads.get(Hashes.of(text));
    return stored == null ? null : StoredAnswers.answerIn(stored);
  }

  /** Decides on a wanted call that writes. If it is to be sent, the log has it afterwards. */
  SubstitutionCheck.Verdict admit(CallId call) {
    List<Long> run = history.ids();
    List<Long> awaited = awaitedAfter(call);
    Finding finding = awaited.isEmpty() ? Finding.FOLLOWS : shown;
    shown = null;
    if (hasFreshInputs()
        && !awaited.isEmpty()
        && (applied.has(call.id())
            || applied.mayHaveUndoneAnother(awaited)
            || rulesOutFreshRun(finding))) {
      startOverWith(nextFresh());
      return SubstitutionCheck.Verdict.RUN_AGAIN;
    } else if (finding == null) {
      rehearsal =
          new Rehearsal(
              journal, calls -> mayLeadTo(awaited, calls.subList(run.size(), calls.size())));
      return SubstitutionCheck.Verdict.RUN_AGAIN;
    } else if (finding == Finding.LEFT_OUT) {
      return SubstitutionCheck.Verdict.REFUSE;
    }
    answers.remove(call.id());
    if (isComplete() || !hasFreshInputs()) {
      loggedReadings = journal.clockReadings();
      loggedAnswers = answers.toList();
    } else if (!applied.isRepeat(call)) {
      // Fresh inputs have led to this call, and the older ones lead to those that are to follow.
      loggedReadings = journal.clockReadings();
      List<LoggedCall> both =
          Stream.concat(loggedAnswers.stream(), answers.toList().stream()).toList();
      loggedAnswers = new RecordedAnswers(both, answerBytes).toList();
    }
    wasSentBefore = applied.has(call.id());
    applied.add(
        call, /* hasOvertaken= */ !applied.aheadOf(run).isEmpty() && !applied.wasMade(call.id()));
    return SubstitutionCheck.Verdict.SEND;
  }

  /** The ids of the earlier calls that have to follow if this one is to be sent. */
  private List<Long> awaitedAfter(CallId call) {
    if (!hasFreshInputs()) {
      return substitution.awaitedAfter(call);
    }
    return applied.isRepeat(call) ? List.of() : applied.leftOutBy(history.ids());
  }

  /** A turn that only waits for a callee to recover is not worth the risk of a second call. */
  private boolean rulesOutFreshRun(Finding finding) {
    return finding == Finding.LEFT_OUT || (finding == Finding.NOTHING && hasFailedOnCall);
  }

  /**
   * With the real answer to one of the earlier attempt's reads, it might have gone the same way.
   */
  private boolean mayLeadTo(List<Long> awaited, List<CallId> calls) {
    List<Long> ids = calls.stream().map(CallId::id).toList();
    return ids.containsAll(awaited)
        || loggedAnswers.stream().anyMatch(it -> ids.contains(it.getId()));
  }

  /** Takes the answer to the wanted call. The reply is empty if the callee gave none. */
  void answered(CallId call, CallAnswer answer, Reply reply, Source source) {
    if (source == Source.LOG) {
      answers.put(call, answer);
    } else if (source == Source.CALLEE) {
      boolean isFromOwner = reply.getEpoch() != 0;
      if (!isFromOwner || reply.getIsReadOnly() || Keys.leavesKeyFree(reply.getStatus())) {
        answers.put(call, answer);
      }
      if (!CallHistory.mayHaveChanged(journal.wanted(), answer, reply)) {
        if (isFromOwner || !wasSentBefore) {
          applied.provedHarmless(call);
        }
      } else if (reply.getStatus() == Status.OK) {
        applied.confirm(call);
      }
    }
    wasSentBefore = false;
    if (applied.areAllIn(Stream.concat(history.ids().stream(), Stream.of(call.id())).toList())) {
      journal.dropUnusedClockReadings();
    }
    history.add(call, answer, reply, source);
  }

  /** Whether a run that was not cut short is to be thrown away, and followed by another. */
  boolean runsAgainAfter(Outcome outcome, boolean hasTimedOutCall) {
    if (journal.isRehearsal()) {
      endRehearsal(outcome);
      // Even one that had to be stopped earns no strike, since an invented result may be to blame.
      return true;
    }
    boolean isFinal = outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected;
    boolean hasFailed = isFinal || outcome instanceof Outcome.Unavailable;
    // A client can start afresh under another key, but saved work would fail so for ever.
    if ((isFinal ? isSavedWork : hasFailedOnLoggedTimeout(outcome)) && tryToInsist()) {
      return true;
    }
    if (!hasFreshInputs()) {
      hasFailedOnCall = journal.fatalCall() >= 0;
    }
    boolean hasStrayed =
        hasFreshInputs()
            && !(outcome instanceof Outcome.Harmed)
            && !isComplete()
            && !hasGivenUp(outcome);
    boolean mayBeStale = hasFailed && isFurtherAttempt && isSavedWork;
    Fresh next = hasTimedOutCall ? Fresh.NOTHING_AGAIN : nextFresh();
    if (hasStrayed || (mayBeStale && next != Fresh.NOTHING_AGAIN)) {
      startOverWith(next);
      return true;
    }
    return false;
  }

  /**
   * After a throw, a fresh run may return early, as at a deadline. It may not if it has called an
   * object whose call it leaves out, since that very call may be why it got another answer.
   */
  private boolean hasGivenUp(Outcome outcome) {
    List<Long> run = history.ids();
    return outcome instanceof Outcome.Returned
        && applied.cutShortAmong(applied.leftOutBy(run)).isEmpty()
        && !history.hasCalledAnyOf(applied.calleesMissedBy(run));
  }

  /** The outcome of the attempt's last run, or a failure if that broke a rule. */
  Outcome checked(Outcome outcome) {
    if (outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected) {
      applied.attemptHasThrown();
    }
    return outcome instanceof Outcome.Unavailable && history.hasFailedOnAcceptedAnswer()
        ? LASTING_TIMEOUT
        : substitution.checked(journal.checked(outcome));
  }

  private boolean hasFailedOnLoggedTimeout(Outcome outcome) {
    return outcome instanceof Outcome.Unavailable && history.hasFailedOnLoggedAnswer();
  }

  private boolean tryToInsist() {
    Insistence found = history.findLeftover();
    if (found != null && found.required().isEmpty()) {
      insist(found);
    } else if (found != null) {
      rehearsed = found;
      rehearsal = new Rehearsal(journal, calls -> calls.containsAll(found.required()));
    }
    return found != null;
  }

  private void endRehearsal(Outcome outcome) {
    Finding finding = rehearsal.after(outcome);
    if (finding == Finding.NOT_YET) {
      return;
    } else if (rehearsed == null) {
      shown = finding;
    } else if (finding == Finding.FOLLOWS
        || (finding == Finding.NOTHING && !rehearsed.mayBeUndone())) {
      insist(rehearsed);
    } else {
      history.acceptFailureOf(rehearsed.call());
    }
    rehearsal = null;
    rehearsed = null;
  }

  private void insist(Insistence it) {
    history.insistOn(it.call());
    answers.remove(it.call().id());
    it.optional().forEach(call -> applied.setOptional(call.id(), true));
  }

  private boolean hasFreshInputs() {
    return fresh != Fresh.NOTHING && fresh != Fresh.NOTHING_AGAIN;
  }

  private Fresh nextFresh() {
    for (Fresh next : Fresh.values()) {
      if (next.compareTo(fresh) > 0 && mayHelp(next)) {
        return next;
      }
    }
    return Fresh.NOTHING_AGAIN;
  }

  private boolean mayHelp(Fresh next) {
    return switch (next) {
      case READS -> !(loggedAnswers.isEmpty() && olderHostsReads.isEmpty());
      case CLOCK -> !loggedReadings.isEmpty();
      case NOTHING, NOTHING_AGAIN -> false;
    };
  }

  private void startOverWith(Fresh next) {
    fresh = next;
    answers = new RecordedAnswers(hasFreshInputs() ? List.of() : loggedAnswers, answerBytes);
    history.startOver(fresh == Fresh.CLOCK ? List.of() : loggedReadings);
  }
}

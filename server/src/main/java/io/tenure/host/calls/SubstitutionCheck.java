package io.tenure.host.calls;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a further attempt from making a call in the place of one that an earlier attempt may have
 * applied. That happens if the turn chooses by something that is not replayed, such as its state.
 *
 * <p>A new call is no harm if the earlier one still follows, as when a set is listed in another
 * order. A {@linkplain CallJournal rehearsal} shows whether it does. If it does not, the new call
 * is refused. A rehearsal lacks the real results, and so may show nothing. Then the call is sent,
 * and the attempt fails if it turns out to have been a substitute. So does one that calls an
 * object, and leaves out another call to it.
 */
final class SubstitutionCheck {
  private static final Logger log = LoggerFactory.getLogger(SubstitutionCheck.class);

  static final CallAnswer REFUSAL =
      new CallAnswer.Failed(
          "key_reused",
          "an earlier attempt at this turn called another object or method in its place. That call"
              + " may have been applied, and this one is not");

  private static final String BOTH_APPLIED =
      "an earlier attempt at this turn made a call that this one has left out. The calls of both"
          + " may have been applied";

  /** What is to become of a wanted call that writes. */
  enum Verdict {
    SEND,
    REFUSE,
    /** Nothing is decided yet, and the journal is ready for another run. */
    RUN_AGAIN
  }

  private final String object;
  private final CallJournal journal;
  private final CallHistory history;
  private final AppliedCalls applied;

  /** The earlier call that the rehearsal is looking for. */
  private long awaited;

  /** What the rehearsal has shown, until the call is wanted again. Otherwise null. */
  private Verdict shown;

  SubstitutionCheck(String object, CallJournal journal, CallHistory history, AppliedCalls applied) {
    this.object = object;
    this.journal = journal;
    this.history = history;
    this.applied = applied;
  }

  Verdict verdictOn(CallId call) {
    Verdict rehearsed = shown;
    shown = null;
    List<Long> ahead = applied.aheadOf(history.ids());
    // Each refusal has told the turn of one earlier call, and it may do what it likes about that.
    if (applied.wasMade(call.id()) || ahead.size() <= history.refusals()) {
      return Verdict.SEND;
    } else if (rehearsed != null) {
      return rehearsed;
    }
    awaited = ahead.get((int) history.refusals());
    journal.beginRehearsal();
    return Verdict.RUN_AGAIN;
  }

  void rehearsed(Outcome outcome, RecordedAnswers answers) {
    boolean isWhole = outcome instanceof Outcome.Returned || !journal.hasInventedResult();
    List<Long> ids = CallId.ofAll(journal.endRehearsal()).stream().map(CallId::id).toList();
    // With the real answer to one of the earlier attempt's reads, it might have gone the same way.
    boolean mayFollow =
        ids.stream().skip(history.ids().size()).anyMatch(id -> id == awaited || answers.has(id));
    shown = isWhole && !mayFollow ? Verdict.REFUSE : Verdict.SEND;
  }

  /** Only one attempt fails so, because nothing can be undone, and an alarm has to get on. */
  Outcome checked(Outcome outcome) {
    List<Long> run = history.ids();
    if (!(outcome instanceof Outcome.Returned)
        || applied.leftOutBy(run).size() <= history.refusals()
        || !applied.conflictsWith(run)) {
      return outcome;
    }
    log.error("A turn of {} fails: {}", object.replaceAll("\\p{Cntrl}", "?"), BOTH_APPLIED);
    applied.keepOnly(run);
    return new Outcome.Failed(BOTH_APPLIED);
  }
}

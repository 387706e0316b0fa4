package io.tenure.host.calls;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds out whether a turn would go on to certain calls, without making any. Repeats and reads get
 * the answers that they had before. Other results have to be invented, and the turn may stop early
 * because of one. So if a run with zeros and nulls does not show the calls, another follows with
 * ones.
 */
final class Rehearsal {
  enum Finding {
    FOLLOWS,
    LEFT_OUT,
    /** Each run threw after it was given an invented result. */
    NOTHING,
    /** The journal is ready for the second run. */
    NOT_YET
  }

  private final CallJournal journal;
  private final CallJournal.KnownAnswers known;
  private final Predicate<List<CallId>> showsTheCalls;
  private boolean isSecondRun;
  private boolean hasSeenTheEnd;

  Rehearsal(
      CallJournal journal, Map<CallId, CallAnswer> answers, Predicate<List<CallId>> showsTheCalls) {
    this.journal = journal;
    this.known = (call, occurrence) -> answers.get(CallId.of(call, occurrence));
    this.showsTheCalls = showsTheCalls;
    journal.beginRehearsal(known, /* inventsOnes= */ false);
  }

  Finding after(Outcome outcome) {
    boolean hasInvented = journal.hasInventedResult();
    hasSeenTheEnd |= outcome instanceof Outcome.Returned || !hasInvented;
    if (showsTheCalls.test(CallId.ofAll(journal.endRehearsal()))) {
      return Finding.FOLLOWS;
    } else if (hasInvented && !isSecondRun) {
      isSecondRun = true;
      journal.beginRehearsal(known, /* inventsOnes= */ true);
      return Finding.NOT_YET;
    }
    return hasSeenTheEnd ? Finding.LEFT_OUT : Finding.NOTHING;
  }
}

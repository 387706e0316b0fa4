package io.tenure.host.calls;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds out whether a turn would make certain calls if some others succeeded, without making any.
 * Repeats and reads get their {@link PastAnswers}. Other results have to be invented, and the turn
 * may stop early because of one. So there is a run for each kind of {@link Guess}, until one shows
 * the calls.
 *
 * <p>A past answer is of no use for reading an object that the rehearsal has just changed. That
 * result is invented too, and the calls then have to follow from both zeros and ones.
 */
final class Rehearsal {
  enum Finding {
    FOLLOWS,
    LEFT_OUT,
    /** Each run threw after it was given an invented result. */
    NOTHING,
    /** The journal is ready for the next run. */
    NOT_YET
  }

  private enum Guess {
    ZEROS,
    ONES,
    /** What another object has returned from the same method, or else ones. */
    BORROWED
  }

  private final CallJournal journal;
  private final PastAnswers past;
  private final AppliedCalls applied;
  private final List<CallId> succeeding;
  private final Predicate<List<CallId>> showsTheCalls;
  private Guess guess = Guess.ZEROS;
  private boolean hasGuessed;
  private boolean hasReadChangedObject;
  private boolean haveAllShown = true;
  private boolean hasSeenTheEnd;
  private boolean hasReturned;
  private boolean haveReturnsShown = true;
  private boolean triesEveryGuess;

  Rehearsal(
      CallJournal journal,
      PastAnswers past,
      AppliedCalls applied,
      List<CallId> succeeding,
      Predicate<List<CallId>> showsTheCalls) {
    this.journal = journal;
    this.past = past;
    this.applied = applied;
    this.succeeding = succeeding;
    this.showsTheCalls = showsTheCalls;
    journal.beginRehearsal(this::answerToLastOf, /* inventsOnes= */ false);
  }

  Finding after(Outcome outcome) {
    hasGuessed |= journal.hasInventedResult();
    hasReturned |= outcome instanceof Outcome.Returned;
    hasSeenTheEnd |= hasReturned || !hasGuessed;
    boolean shows = showsTheCalls.test(CallId.ofAll(journal.endRehearsal()));
    haveAllShown &= shows;
    haveReturnsShown &= shows || !(outcome instanceof Outcome.Returned);
    if (triesEveryGuess && !(hasGuessed && guess != Guess.BORROWED)) {
      return hasReturned && haveReturnsShown ? Finding.FOLLOWS : Finding.LEFT_OUT;
    } else if (!triesEveryGuess && isEnough(shows)) {
      return Finding.FOLLOWS;
    } else if (hasGuessed && guess != Guess.BORROWED) {
      guess = guess == Guess.ZEROS ? Guess.ONES : Guess.BORROWED;
      journal.beginRehearsal(this::answerToLastOf, /* inventsOnes= */ true);
      return Finding.NOT_YET;
    }
    return hasSeenTheEnd ? Finding.LEFT_OUT : Finding.NOTHING;
  }

  private boolean isEnough(boolean shows) {
    return hasReadChangedObject ? haveAllShown && (guess != Guess.ZEROS || !hasGuessed) : shows;
  }

  /**
   * From now on the calls follow only if some run returns, and all that do have made them. A zero
   * or a null for a success may look to the code just like the failure.
   */
  void demandReturns() {
    triesEveryGuess = true;
  }

  /** Whether any of its runs has ended without throwing. */
  boolean hasReturned() {
    return hasReturned;
  }

  /** Runs on the turn's thread, while the host leaves the turn alone. */
  private CallAnswer answerToLastOf(List<ObjectCall> calls) {
    List<Long> ids = CallId.idsOf(calls);
    CallId call = CallId.withId(calls.getLast(), ids.getLast());
    CallAnswer answer = succeeding.contains(call) ? null : past.answerTo(call);
    boolean isCalleeChanged =
        succeeding.stream().anyMatch(it -> it.callee() == call.callee() && ids.contains(it.id()));
    if (answer != null && isCalleeChanged && !applied.wasMade(call.id())) {
      hasReadChangedObject = true;
      return null;
    }
    return answer == null && guess == Guess.BORROWED ? past.resultLike(calls.getLast()) : answer;
  }
}

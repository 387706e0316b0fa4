package io.tenure.host.calls;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds out whether a turn would make certain calls if some others succeeded, without making any.
 * Repeats and reads get their {@link PastAnswers}. Other results have to be invented, and the turn
 * may go astray because of one. So there is a run for each kind of {@link Guess}, and a {@link
 * Rule} weighs what they show.
 *
 * <p>A past answer is of no use for reading an object that the rehearsal has just changed. That
 * result is invented too, and the calls then have to follow from several guesses.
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

  /** When the calls count as following. To the code, a zero or a null may look like a failure. */
  enum Rule {
    /** Some run makes them. */
    ANY_RUN,
    /**
     * Some telling run makes them, and none leaves them out unless it was given zeros. A run tells
     * nothing if it is given an invented result and throws, since its calls may be a fallback for
     * that result. It does tell if an old answer may be why it threw.
     */
    TELLING_RUN,
    /** Some run returns, and all that do have made them. */
    ON_RETURN
  }

  private enum Guess {
    ZEROS,
    ONES,
    /** What another object has returned from the same method, or else ones. */
    BORROWED
  }

  private record Run(
      Guess guess, boolean shows, boolean hasReturned, boolean hasInvented, boolean hasOldAnswer) {
    boolean isTelling() {
      return hasReturned || !hasInvented || hasOldAnswer;
    }

    boolean speaksAgainst() {
      return !shows && isTelling() && guess != Guess.ZEROS;
    }
  }

  private final CallJournal journal;
  private final PastAnswers past;
  private final AppliedCalls applied;
  private final List<CallId> succeeding;
  private final Rule rule;
  private final Predicate<List<CallId>> showsTheCalls;
  private final List<Run> runs = new ArrayList<>();
  private Guess guess;
  private boolean hasReadChangedObject;
  private boolean hasOldAnswer;

  Rehearsal(
      CallJournal journal,
      PastAnswers past,
      AppliedCalls applied,
      List<CallId> succeeding,
      Rule rule,
      Predicate<List<CallId>> showsTheCalls) {
    this.journal = journal;
    this.past = past;
    this.applied = applied;
    this.succeeding = succeeding;
    this.rule = rule;
    this.showsTheCalls = showsTheCalls;
    var _ = begin(Guess.ZEROS);
  }

  private Finding begin(Guess next) {
    guess = next;
    hasOldAnswer = false;
    journal.beginRehearsal(this::answerToLastOf, /* inventsOnes= */ guess != Guess.ZEROS);
    return Finding.NOT_YET;
  }

  Finding after(Outcome outcome) {
    boolean shows = showsTheCalls.test(CallId.ofAll(journal.endRehearsal()));
    boolean hasReturned = outcome instanceof Outcome.Returned;
    runs.add(new Run(guess, shows, hasReturned, journal.hasInventedResult(), hasOldAnswer));
    boolean hasGuessesLeft = runs.getFirst().hasInvented && guess != Guess.BORROWED;
    if (follows() && (!hasGuessesLeft || isSettledByOneRun())) {
      return Finding.FOLLOWS;
    } else if (hasGuessesLeft) {
      return begin(guess == Guess.ONES ? Guess.BORROWED : Guess.ONES);
    }
    return hasReturned() || !runs.getFirst().hasInvented ? Finding.LEFT_OUT : Finding.NOTHING;
  }

  private boolean follows() {
    if (rule == Rule.ON_RETURN) {
      return hasReturned() && runs.stream().filter(Run::hasReturned).allMatch(Run::shows);
    } else if (isSettledByOneRun()) {
      return runs.getLast().shows;
    }
    return runs.stream().anyMatch(it -> it.shows && (rule == Rule.ANY_RUN || it.isTelling()))
        && runs.stream().noneMatch(Run::speaksAgainst)
        && (!hasReadChangedObject
            || runs.stream().allMatch(it -> it.shows || it.guess == Guess.BORROWED));
  }

  private boolean isSettledByOneRun() {
    return rule == Rule.ANY_RUN && !hasReadChangedObject;
  }

  /** Whether any of its runs has ended without throwing. */
  boolean hasReturned() {
    return runs.stream().anyMatch(Run::hasReturned);
  }

  /** Runs on the turn's thread, while the host leaves the turn alone. */
  private CallAnswer answerToLastOf(List<ObjectCall> calls) {
    List<Long> ids = CallId.idsOf(calls);
    CallId call = CallId.withId(calls.getLast(), ids.getLast());
    CallAnswer answer = succeeding.contains(call) ? null : past.answerTo(call);
    if (answer == null) {
      return guess == Guess.BORROWED ? past.resultLike(calls.getLast()) : null;
    }
    boolean isCalleeChanged =
        succeeding.stream().anyMatch(it -> it.callee() == call.callee() && ids.contains(it.id()));
    if (isCalleeChanged && !applied.wasMade(call.id())) {
      hasReadChangedObject = true;
      return null;
    }
    // A read that has led to a change of its callee is hardly what the turn waits for.
    hasOldAnswer |=
        past.mayBeOutOfDate(call)
            && !(answer instanceof CallAnswer.Returned && applied.mayHaveChanged(call.callee()));
    return answer;
  }
}

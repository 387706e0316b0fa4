package io.tenure.runtime.outgoing;

import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a turn wait for other objects without holding a thread. When the turn makes a call whose
 * answer is not here yet, it is cut short. The host makes the call, adds the answer, and runs the
 * turn again from the start. That run must make the same calls in the same order, so it is also
 * given the same readings of the clock.
 *
 * <p>In a <em>rehearsal</em> the run is not cut short. Its calls are only noted, and get answers
 * that are known or else invented. That shows the host which calls it would make, and the run is
 * then thrown away.
 *
 * <p>One run uses it at a time, and between runs only the host does.
 */
public final class CallJournal {
  public static final int MAX_CALLS = 100;

  /** Code that waits for the clock reads it without end. */
  public static final int MAX_CLOCK_READINGS = 256;

  /** An exception's causes may form a ring. */
  private static final int MAX_CAUSES = 16;

  private record Answered(ObjectCall call, CallAnswer answer, int readingsBefore) {
    long resultBytes() {
      return answer instanceof CallAnswer.Returned(var json) ? json.size() : 0;
    }
  }

  /** What a rehearsal is told of a call. The turn's thread asks this. */
  public interface KnownAnswers {
    /** For the last of the run's calls so far. Null if a result has to be invented. */
    CallAnswer answerToLastOf(List<ObjectCall> calls);
  }

  private record Thrown(Throwable failure, int call) {}

  private final List<Answered> answered = new ArrayList<>(0);
  private final List<Instant> clockReadings = new ArrayList<>(0);
  private int nextCall;
  private int nextReading;

  /** What the calls of this run have thrown at the object's code. */
  private final List<Thrown> failures = new ArrayList<>(0);

  private int fatalCall = -1;
  private ObjectCall wanted;

  /** Null unless this is a rehearsal. */
  private List<ObjectCall> rehearsed;

  private KnownAnswers known;
  private boolean inventsOnes;
  private boolean hasInventedResult;

  /** To be called before each further run. */
  public void rewind() {
    nextCall = 0;
    nextReading = 0;
    wanted = null;
    failures.clear();
    fatalCall = -1;
    hasInventedResult = false;
    if (rehearsed != null) {
      rehearsed.clear();
    }
  }

  /** See {@link InventedResults} for the two kinds. */
  public void beginRehearsal(KnownAnswers known, boolean inventsOnes) {
    this.known = known;
    this.inventsOnes = inventsOnes;
    rehearsed = new ArrayList<>();
  }

  public boolean isRehearsal() {
    return rehearsed != null;
  }

  /** Whether the rehearsal's code was given a result, which the real call might not have given. */
  public boolean hasInventedResult() {
    return hasInventedResult;
  }

  /** Returns the calls of the rehearsal. */
  public List<ObjectCall> endRehearsal() {
    List<ObjectCall> calls = rehearsed;
    rehearsed = null;
    return calls;
  }

  /** What a call returns in a rehearsal. */
  Object inventResult(Class<?> type) {
    hasInventedResult |= type != void.class && type != Void.class;
    return inventsOnes ? InventedResults.one(type) : InventedResults.zero(type);
  }

  /** The call at which the last run was cut short, or null. */
  public ObjectCall wanted() {
    return wanted;
  }

  /** How many calls of the same method of the same object came before the wanted one. */
  public long earlierCallsLikeWanted() {
    return answered.stream()
        .map(Answered::call)
        .filter(it -> it.callee().equals(wanted.callee()) && it.method().equals(wanted.method()))
        .count();
  }

  public void answer(CallAnswer answer) {
    answered.add(new Answered(wanted, answer, clockReadings.size()));
    rewind();
  }

  /** Keeps only so many answers, and so has the next run make the other calls again. */
  public void keepAnswers(int count) {
    answered.subList(count, answered.size()).clear();
    rewind();
  }

  /** In nanoseconds since 1970. */
  public List<Long> clockReadings() {
    return clockReadings.stream()
        .map(it -> it.getEpochSecond() * 1_000_000_000 + it.getNano())
        .toList();
  }

  /**
   * Gives the next run these readings, and drops the answers to calls that were made after one that
   * differs. Returns how many answers are left.
   */
  public int replaceClockReadings(List<Long> nanos) {
    List<Instant> readings =
        nanos.stream().limit(MAX_CLOCK_READINGS).map(it -> Instant.ofEpochSecond(0, it)).toList();
    int same = 0;
    while (same < Math.min(readings.size(), clockReadings.size())
        && readings.get(same).equals(clockReadings.get(same))) {
      same++;
    }
    int kept = 0;
    while (kept < answered.size() && answered.get(kept).readingsBefore <= same) {
      kept++;
    }
    clockReadings.clear();
    clockReadings.addAll(readings);
    keepAnswers(kept);
    return kept;
  }

  /** The next run reads the clock afresh from where the last one was cut short. */
  public void dropUnusedClockReadings() {
    clockReadings.subList(nextReading, clockReadings.size()).clear();
  }

  /** Notes what the call that was just answered is about to throw at the object's code. */
  <T extends Throwable> T failedWith(T failure) {
    failures.add(new Thrown(failure, nextCall - 1));
    return failure;
  }

  /** To be called on the turn's thread, since an exception's methods are the user's code. */
  public void runEndedWith(Throwable thrown) {
    Throwable cause = thrown;
    for (int i = 0; i < MAX_CAUSES && cause != null && fatalCall < 0; i++) {
      for (Thrown earlier : failures) {
        fatalCall = earlier.failure.equals(cause) ? earlier.call : fatalCall;
      }
      cause = cause.getCause();
    }
  }

  /** Whether the last run got as far as this call, and was thrown its failure. */
  public boolean hasThrownFailureOf(int call) {
    return failures.stream().anyMatch(it -> it.call == call);
  }

  /** The index of the call whose failure ended the last run, or -1. */
  public int fatalCall() {
    return fatalCall;
  }

  /** The outcome of the last run, or a failure if it returned with answers left over. */
  public Outcome checked(Outcome outcome) {
    if (wanted != null || nextCall == answered.size() || !(outcome instanceof Outcome.Returned)) {
      return outcome;
    }
    return new Outcome.Failed(
        Limits.shorten(
            "a turn runs again after each call, and must repeat its calls exactly, but it left out"
                + " its call to %s. Is a condition random?"
                    .formatted(answered.get(nextCall).call)));
  }

  /**
   * Throws {@link TurnState.NotLoaded} if the call has yet to be made. In a rehearsal it returns
   * null if the answer is not known.
   */
  public CallAnswer answerTo(ObjectCall call) {
    if (!isRehearsal() && nextCall < answered.size()) {
      Answered earlier = answered.get(nextCall++);
      if (!earlier.call.isSameAs(call)) {
        throw new Violation(
            Limits.shorten(
                "a turn runs again after each call, and must repeat its calls exactly, but its call"
                    + " to %s changed. Is an argument random?".formatted(earlier.call)));
      }
      return earlier.answer;
    }
    long resultBytes = answered.stream().mapToLong(Answered::resultBytes).sum();
    int calls = isRehearsal() ? rehearsed.size() : answered.size();
    if (calls == MAX_CALLS || resultBytes > Limits.RESULT_BYTES) {
      throw new Violation(
          "a turn may make %d calls, with %d MiB of results"
              .formatted(MAX_CALLS, Limits.RESULT_BYTES >> 20));
    }
    if (isRehearsal()) {
      rehearsed.add(call);
      return known.answerToLastOf(rehearsed);
    }
    wanted = wanted != null ? wanted : call;
    throw new TurnState.NotLoaded();
  }

  public Instant now(InstantSource clock) {
    if (nextReading == (isRehearsal() ? clockReadings.size() : MAX_CLOCK_READINGS)) {
      return clock.instant();
    }
    if (nextReading == clockReadings.size()) {
      clockReadings.add(clock.instant());
    }
    return clockReadings.get(nextReading++);
  }
}

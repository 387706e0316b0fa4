package io.tenure.runtime.outgoing;

import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Lets a turn wait for other objects without holding a thread. When the turn makes a call whose
 * answer is not here yet, it is cut short. The host makes the call, adds the answer, and runs the
 * turn again from the start. That run must make the same calls in the same order, so it is also
 * given the same readings of the clock, and the same keys for its effects.
 *
 * <p>One run uses it at a time, and between runs only the host does.
 */
public final class CallJournal {
  public static final int MAX_CALLS = 100;

  /** An exception's causes may form a ring. */
  private static final int MAX_CAUSES = 16;

  private record Thrown(Throwable failure, int call) {}

  private record Answered(ObjectCall call, CallAnswer answer) {
    long resultBytes() {
      return answer instanceof CallAnswer.Returned(var json) ? json.size() : 0;
    }
  }

  private final List<Answered> answered = new ArrayList<>(0);
  private final TurnClock clock;
  private final List<String> effectKeys = new ArrayList<>(0);
  private IntFunction<String> effectKeyAt = _ -> UUID.randomUUID().toString();
  private int nextEffect;
  private int nextCall;

  /** What the calls of this run have thrown at the object's code. */
  private final List<Thrown> failures = new ArrayList<>(0);

  private int fatalCall = -1;
  private ObjectCall wanted;
  private boolean isWantedAfterClock;

  public CallJournal() {
    this(List.of());
  }

  /** A journal whose first readings of the clock are these. */
  public CallJournal(List<TurnClock.Stretch> readings) {
    clock = new TurnClock(readings);
  }

  /** To be called before each further run. */
  public void rewind() {
    nextCall = 0;
    clock.rewind();
    nextEffect = 0;
    wanted = null;
    failures.clear();
    fatalCall = -1;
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

  public int answeredCalls() {
    return answered.size();
  }

  public void answer(CallAnswer answer) {
    answered.add(new Answered(wanted, answer));
    rewind();
  }

  /** Whether the last run read the clock before it ended, or was cut short. */
  public boolean hasReadClock() {
    return wanted == null ? clock.hasBeenRead() : isWantedAfterClock;
  }

  /** Leaves out what a run has read after it was cut short at a call, as the next run will. */
  public List<TurnClock.Stretch> clockReadings() {
    return wanted == null ? clock.readings() : clock.settledReadings();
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

  /** Throws {@link TurnState.NotLoaded} if the call has yet to be made. */
  public CallAnswer answerTo(ObjectCall call) {
    if (nextCall < answered.size()) {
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
    if (answered.size() == MAX_CALLS || resultBytes > Limits.RESULT_BYTES) {
      throw new Violation(
          "a turn may make %d calls, with %d MiB of results"
              .formatted(MAX_CALLS, Limits.RESULT_BYTES >> 20));
    }

    if (wanted == null) {
      wanted = call;
      isWantedAfterClock = clock.hasBeenRead();
      clock.settle();
    }
    throw new TurnState.NotLoaded();
  }

  /** A host derives the keys from their positions, so that they outlast this journal. */
  public void takeEffectKeysFrom(IntFunction<String> source) {
    effectKeyAt = source;
  }

  /** The turn may pass an effect's key to a call, so every run gets the same one. */
  public String nextEffectKey() {
    if (nextEffect == effectKeys.size()) {
      effectKeys.add(effectKeyAt.apply(nextEffect));
    }
    return effectKeys.get(nextEffect++);
  }

  public Instant now(InstantSource source) {
    return clock.now(source);
  }
}

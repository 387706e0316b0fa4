package io.tenure.host.calls.legacy;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.LoggedCall;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.StoredAnswer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gets a turn past the calls that 0af4bc01 or an earlier release has made in an attempt at it.
 * Those releases saved every call at once, so none can be rolled back.
 *
 * <p>A callee answers a repeat from its record of the call's key. So that the turn does repeat its
 * calls, it is first given all that led to them: the logged reads and readings of the clock, and
 * the recorded failures. An alarm, a hook or a message might fail on those for ever, so it then
 * runs with fresher {@link Inputs}. No run takes effect that leaves out an applied call and makes a
 * new one, since that could pay twice.
 */
public final class PlainCalls {
  private static final Outcome WOULD_PAY_TWICE =
      new Outcome.Failed(
          "an attempt at this turn before the upgrade made a call that may have been applied. This one left that call out and made another, and so was rolled back");

  /**
   * Each is tried once, in this order. The late answers are those after the last call that is owed.
   */
  private enum Inputs {
    AS_BEFORE(false, false),
    FRESH_LATE_FAILURES(false, false),
    FRESH_LATE_ANSWERS(false, false),
    FRESH_LATE_ANSWERS_AND_CLOCK(false, true),
    FRESH_ANSWERS(true, false),
    ALL_FRESH(true, true);

    final boolean asksAllAfresh;
    final boolean readsClockAfresh;

    Inputs(boolean asksAllAfresh, boolean readsClockAfresh) {
      this.asksAllAfresh = asksAllAfresh;
      this.readsClockAfresh = readsClockAfresh;
    }
  }

  private final CallLog log;

  /**
   * The calls that may have been applied, by the log or by their callees' word, in their first
   * order.
   */
  private final Map<Long, LoggedCall> applied = new LinkedHashMap<>(0);

  /** The ids of the calls that a run has to repeat if it makes a new one. */
  private final Set<Long> owed = new HashSet<>(0);

  private final Set<Long> haveSetTheClock = new HashSet<>(0);
  private Inputs inputs = Inputs.AS_BEFORE;
  private List<Long> clockReadings;

  /** How the run with the earlier inputs ended, or null. */
  private Outcome firstFailure;

  /** How many calls that run had made up to the last one that is owed. */
  private int settledCalls;

  /** The ids of the present run's calls, and of those among them that were already applied. */
  private final List<Long> made = new ArrayList<>(1);

  private final List<Long> repeated = new ArrayList<>(0);
  private boolean hasOldInput;
  private boolean hasNewStep;

  /** Fresh inputs have changed the arguments of an applied call, so the run must not count. */
  private boolean hasStrayed;

  public PlainCalls(CallLog log) {
    this.log = log;
    this.clockReadings = log.getClockReadingsList();
    log.getAppliedList().forEach(it -> applied.put(it.getId(), it));
    // Code that has thrown knew that its calls stayed done, and was free to go another way.
    log.getAppliedList().stream()
        .filter(it -> !it.getPrecedesThrow() && !it.getIsOptional())
        .forEach(it -> owed.add(it.getId()));
  }

  /** The id by which a log knows the journal's wanted call. */
  public static long idOfWanted(CallJournal journal) {
    ObjectCall call = journal.wanted();
    return Hashes.of(
        String.join(
            "\0", call.method(), Long.toString(journal.earlierCallsLikeWanted()), call.callee()));
  }

  /** Forgets the calls that were made, and returns the readings of the clock to begin with. */
  public List<Long> startOver() {
    made.clear();
    repeated.clear();
    hasNewStep = false;
    hasStrayed = false;
    return inputs.readsClockAfresh ? List.of() : clockReadings;
  }

  /** Whether calls of the first format have left readings of the clock. */
  public boolean setsTheClock() {
    return !clockReadings.isEmpty();
  }

  /** Whether the next call is to run again if its callee has recorded a failure. */
  public boolean asksAfresh(boolean canRollBack) {
    return inputs != Inputs.AS_BEFORE
        && ((canRollBack && inputs.asksAllAfresh) || made.size() >= settledCalls);
  }

  /** Null unless the call is to be given a logged answer instead of being sent. */
  public StoredAnswer loggedAnswerTo(long id, long fingerprint, boolean canRollBack) {
    if (log.getAppliedList().stream().allMatch(it -> made.contains(it.getId()))) {
      return null;
    }
    for (LoggedCall logged : log.getAnsweredList()) {
      if (logged.getId() == id && logged.getFingerprint() == fingerprint) {
        // A read after a failure may have chosen an applied call, so it outlasts that failure.
        boolean isKept = inputs == Inputs.FRESH_LATE_FAILURES && logged.getAnswer().hasValue();
        if (asksAfresh(canRollBack) && !isKept) {
          return null;
        }
        made.add(id);
        hasOldInput = true;
        return logged.getAnswer();
      }
    }
    return null;
  }

  /**
   * Takes note of a callee's reply. Returns false if the turn has to start over, because the first
   * call under that key passed on other readings of the clock.
   */
  public boolean accept(long id, String callee, Reply reply, boolean canRollBack) {
    if (reply.getFirstClockReadingsCount() > 0
        && !inputs.readsClockAfresh
        && haveSetTheClock.add(id)) {
      clockReadings = reply.getFirstClockReadingsList();
      return false;
    }
    made.add(id);
    hasStrayed |= inputs != Inputs.AS_BEFORE && reply.getStatus() == Status.KEY_REUSED;
    boolean isOk = reply.getStatus() == Status.OK;
    if (reply.getIsRepeat() && isOk) {
      repeated.add(id);
      applied.putIfAbsent(
          id, LoggedCall.newBuilder().setId(id).setCallee(Hashes.of(callee)).build());
    }
    hasOldInput |= canRollBack && reply.getIsRepeat() && !isOk;
    hasNewStep |= canRollBack && isOk && !reply.getIsRepeat() && !reply.getIsReadOnly();
    return true;
  }

  /**
   * For a run that has failed. Returns whether the turn is to start over with fresher inputs.
   *
   * @param fatalCall the index of the call whose failure the run has passed on, or -1
   */
  public boolean freshenAfter(Outcome failure, int fatalCall) {
    boolean mayHelp = hasOldInput || !clockReadings.isEmpty();
    if (inputs == Inputs.ALL_FRESH || !mayHelp) {
      return false;
    }
    if (inputs == Inputs.AS_BEFORE) {
      firstFailure = failure;
      for (long id : repeated) {
        // A call between a failure and its rethrow is no fallback for it, and may be left out.
        if (fatalCall >= 0
            && made.indexOf(id) > fatalCall
            && !mayHaveUndone(id, applied.keySet())) {
          owed.remove(id);
        } else {
          owed.add(id);
          settledCalls = made.indexOf(id) + 1;
        }
      }
    }
    inputs =
        Stream.of(Inputs.values()).filter(it -> it.compareTo(inputs) > 0).findFirst().orElseThrow();
    return true;
  }

  /** The outcome of a run, or a failure if it must not take effect. */
  public Outcome checked(Outcome outcome) {
    if (firstFailure != null
        && (outcome instanceof Outcome.Failed || outcome instanceof Outcome.Rejected)) {
      // Fresh inputs were only a try. They must not turn a message's timeout into a final failure.
      return firstFailure;
    }
    boolean mayPayTwice = hasNewStep && !made.containsAll(owed);
    if (outcome instanceof Outcome.Returned
        && (hasStrayed || mayPayTwice || reliesOnUndoneCall())) {
      return firstFailure != null ? firstFailure : WOULD_PAY_TWICE;
    }
    return outcome;
  }

  /** Whether the run has repeated a call, but not yet a later one that may have undone it. */
  private boolean reliesOnUndoneCall() {
    if (log.getAppliedCount() == 0 && owed.isEmpty()) {
      return false;
    }
    return Stream.concat(log.getAppliedList().stream().map(LoggedCall::getId), owed.stream())
        .anyMatch(id -> !made.contains(id) && mayHaveUndone(id, repeated));
  }

  /**
   * Whether the call has reached an object that an earlier one of these had, as a release follows a
   * reservation.
   */
  private boolean mayHaveUndone(long id, Collection<Long> others) {
    LoggedCall later = applied.get(id);
    return applied.values().stream()
        .takeWhile(it -> it.getId() != id)
        .filter(it -> others.contains(it.getId()))
        .flatMap(PlainCalls::reachedBy)
        .anyMatch(
            one ->
                later.getWasPassedOver() || reachedBy(later).anyMatch(other -> clash(one, other)));
  }

  /**
   * Hashes of names, with the lowest bit set if only a message went there. Zero stands for any
   * object.
   */
  private static Stream<Long> reachedBy(LoggedCall call) {
    return Stream.concat(Stream.of(call.getCallee() & ~1L), call.getFootprintList().stream());
  }

  private static boolean clash(long one, long other) {
    return one == 0 || other == 0 || ((one | 1) == (other | 1) && (one & other & 1) == 0);
  }
}

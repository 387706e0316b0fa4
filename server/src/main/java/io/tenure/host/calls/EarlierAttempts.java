package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.LoggedCall;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import io.tenure.wire.TimedCalls;
import io.tenure.wire.UnfinishedTurn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gets a turn past the plain calls of its earlier attempts, which cannot be rolled back. Those are
 * its independent calls, and all calls from before {@link Formats#SECOND}. This is the only class
 * that reads and writes call logs. Only 0af4bc01 has put more into them than a {@link RetryClock}
 * saves.
 *
 * <p>A callee answers a repeat from its record of the call's key. So that the turn does repeat its
 * calls, it is first given all that led to them: the logged reads and readings of the clock, and
 * the recorded failures. An alarm, a hook or a message might fail on those for ever, so it then
 * runs with fresher {@link Inputs}. No run takes effect that leaves out an applied call and makes a
 * new one, since that could pay twice.
 *
 * <p>A client's call has its log in its key's record. The others are in these rows, where each hash
 * has 8 bytes:
 *
 * <pre>
 * e0 hash  CallLog of an alarm. The hash is of its name
 * f5       UnfinishedTurn, which has what a hook was told
 * f6 hash  CallLog of any other turn. The hash is of its key
 * </pre>
 */
public final class EarlierAttempts {
  private static final ByteString UNFINISHED_TURN =
      ByteString.copyFrom(new byte[] {StateKeys.UNFINISHED_TURN});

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

  private CallLog log;

  /** The rows that go once the turn is over. */
  private final Set<ByteString> rows;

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
  private boolean hasOldFailureInCallee;
  private boolean hasNewStep;

  /** Fresh inputs have changed the arguments of an applied call, so the run must not count. */
  private boolean hasStrayed;

  EarlierAttempts(CallLog log, List<ByteString> rows) {
    this.log = log;
    this.rows = new LinkedHashSet<>(rows);
    this.clockReadings = log.getClockReadingsList();
    log.getAppliedList().forEach(it -> applied.put(it.getId(), it));
    // Code that has thrown knew that its calls stayed done, and was free to go another way.
    log.getAppliedList().stream()
        .filter(it -> !it.getPrecedesThrow() && !it.getIsOptional())
        .forEach(it -> owed.add(it.getId()));
  }

  /**
   * What earlier attempts have stored of the request's turn, or null if they have stored nothing.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  static EarlierAttempts read(CallingRequest request, TurnState state) {
    String key = request.isSavedWork() ? request.keys().getKey() : "";
    if (key.isEmpty()) {
      KeyRecord record = request.earlierAttempt();
      return record.hasCallLog() ? new EarlierAttempts(record.getCallLog(), List.of()) : null;
    }
    ByteString row = rowOf(request);
    CallLog log =
        parse(CallLog.parser(), state.get(row))
            .filter(it -> it.getCallKey().equals(key))
            .orElse(null);
    if (unfinishedTurn(state, key).isPresent()) {
      return new EarlierAttempts(
          log != null ? log : CallLog.getDefaultInstance(), List.of(row, UNFINISHED_TURN));
    }
    return log == null ? null : new EarlierAttempts(log, List.of(row));
  }

  /** What the hook with this key was told before it began its calls. */
  public static Optional<CallAnswer> inputOfHook(TurnState state, String key) {
    return unfinishedTurn(state, key)
        .filter(UnfinishedTurn::hasHook)
        .map(it -> StoredAnswers.answerIn(it.getHook().getAnswer()));
  }

  /** The caller will not repeat its call under this key. */
  static void release(String key, TurnState state) {
    if (state.get(rowOf(StateKeys.CALL_LOG, key)) != null) {
      state.delete(rowOf(StateKeys.CALL_LOG, key));
    }
  }

  /** The id by which a log knows the journal's wanted call. */
  static long idOfWanted(CallJournal journal) {
    ObjectCall call = journal.wanted();
    return Hashes.of(
        String.join(
            "\0", call.method(), Long.toString(journal.earlierCallsLikeWanted()), call.callee()));
  }

  TimedCalls timedCalls() {
    return log.getTimedCalls();
  }

  /** Puts them into the log's row, or else into the next record of the request's key. */
  void save(TimedCalls timedCalls, CallingRequest request, TurnState state) {
    log = log.toBuilder().setTimedCalls(timedCalls).setRevision(log.getRevision() + 1).build();
    if (request.isSavedWork()) {
      rows.add(rowOf(request));
      state.put(
          rowOf(request),
          log.toBuilder().setCallKey(request.keys().getKey()).build().toByteString());
    } else {
      request.noteCallLog(log);
    }
  }

  void deleteRows(TurnState state) {
    rows.forEach(state::delete);
  }

  /** Forgets the calls that were made, and returns the readings of the clock to begin with. */
  List<Long> startOver() {
    made.clear();
    repeated.clear();
    hasNewStep = false;
    hasStrayed = false;
    return inputs.readsClockAfresh ? List.of() : clockReadings;
  }

  /** Whether calls of the first format have left readings of the clock. */
  boolean setsTheClock() {
    return !clockReadings.isEmpty();
  }

  /** Whether the next call is to run again if its callee has recorded a failure. */
  boolean asksAfresh(boolean canRollBack) {
    return inputs != Inputs.AS_BEFORE
        && ((canRollBack && inputs.asksAllAfresh) || made.size() >= settledCalls);
  }

  /** Null unless the call is to be given a logged answer instead of being sent. */
  CallAnswer loggedAnswerTo(long id, long fingerprint, boolean canRollBack) {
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
        return StoredAnswers.answerIn(logged.getAnswer());
      }
    }
    return null;
  }

  /**
   * Whether the log lists the journal's wanted call as perhaps applied, with the same arguments.
   * Every later attempt reckons with such a call, so it is safe without a rollback.
   */
  boolean hasLoggedWanted(CallJournal journal) {
    long id = idOfWanted(journal);
    return log.getAppliedList().stream()
        .filter(it -> it.getId() == id)
        .anyMatch(it -> it.getFingerprint() == Fingerprints.unorderedOf(journal.wanted()));
  }

  /**
   * Takes note of a callee's reply. Returns false if the turn has to start over, because the first
   * call under that key passed on other readings of the clock.
   */
  boolean accept(long id, String callee, Reply reply, boolean canRollBack) {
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
    hasNewStep |= canRollBack && isOk && !reply.getIsRepeat() && !reply.getIsReadOnly();
    return true;
  }

  /** The run was given a recorded failure, which a fresh call might get past. */
  void noteOldFailure() {
    hasOldInput = true;
  }

  /** A callee was given one. It tries all fresh inputs by itself, so one further run is enough. */
  void noteOldFailureInCallee() {
    hasOldFailureInCallee = true;
  }

  /**
   * For a run that has failed. Returns whether the turn is to start over with fresher inputs.
   *
   * @param fatalCall the index of the call whose failure the run has passed on, or -1
   */
  boolean freshenAfter(Outcome failure, int fatalCall) {
    boolean mayHelp =
        hasOldInput
            || !clockReadings.isEmpty()
            || (hasOldFailureInCallee && inputs == Inputs.AS_BEFORE);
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
  Outcome checked(Outcome outcome) {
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
        .flatMap(EarlierAttempts::reachedBy)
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

  private static Optional<UnfinishedTurn> unfinishedTurn(TurnState state, String key) {
    return parse(UnfinishedTurn.parser(), state.get(UNFINISHED_TURN))
        .filter(it -> it.getCallKey().equals(key));
  }

  /** A row that cannot be read tells nothing. */
  private static <T> Optional<T> parse(Parser<T> parser, ByteString row) {
    try {
      return row == null ? Optional.empty() : Optional.of(parser.parseFrom(row));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private static ByteString rowOf(CallingRequest savedWork) {
    return savedWork.alarm() != null
        ? rowOf(StateKeys.ALARMS_CALL_LOG, savedWork.alarm().name())
        : rowOf(StateKeys.CALL_LOG, savedWork.keys().getKey());
  }

  private static ByteString rowOf(byte kind, String name) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(Hashes.of(name)).flip());
  }
}

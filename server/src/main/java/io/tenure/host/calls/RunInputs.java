package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.LoggedCall;
import io.tenure.wire.StoredAnswer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The readings of the clock and the {@link RecordedAnswers} that have led to a turn's calls, and
 * which of them the present run is given.
 *
 * <p>A further attempt is first given all of them. It may fail because of one, and would then fail
 * for ever. So it goes through the {@link Stage}s, each of which takes more of its inputs afresh.
 */
final class RunInputs {
  /**
   * A fresh answer from an object that the turn has changed may only show that very change. So the
   * reads of other objects come first.
   */
  private enum Stage {
    LOGGED(false, false, false),
    OTHER_READS(true, false, false),
    OTHER_READS_AND_CLOCK(true, false, true),
    ALL_READS(true, true, false),
    ALL_READS_AND_CLOCK(true, true, true),
    /** The last run did not count, so this one brings back the failure of the first. */
    LOGGED_AGAIN(false, false, false);

    final boolean isFresh;
    final boolean rereadsChangedObjects;
    final boolean rereadsClock;

    Stage(boolean isFresh, boolean rereadsChangedObjects, boolean rereadsClock) {
      this.isFresh = isFresh;
      this.rereadsChangedObjects = rereadsChangedObjects;
      this.rereadsClock = rereadsClock;
    }
  }

  private final AppliedCalls applied;
  private final Map<Long, StoredAnswer> olderHostsReads;
  private final int limitBytes;

  private List<Long> loggedReadings;
  private List<LoggedCall> loggedAnswers;
  private Stage stage = Stage.LOGGED;

  /** Those that the log is to have when the next call is added to it. */
  private RecordedAnswers answers;

  RunInputs(
      CallLog log, AppliedCalls applied, Map<Long, StoredAnswer> olderHostsReads, int limitBytes) {
    this.applied = applied;
    this.olderHostsReads = olderHostsReads;
    this.limitBytes = limitBytes;
    this.loggedReadings = log.getClockReadingsList();
    this.loggedAnswers = log.getAnsweredList();
    this.answers = new RecordedAnswers(loggedAnswers, limitBytes);
  }

  CallLog.Builder addTo(CallLog.Builder log) {
    return log.addAllClockReadings(loggedReadings).addAllAnswered(loggedAnswers);
  }

  boolean areFresh() {
    return stage.isFresh;
  }

  boolean readsAfresh(CallId read) {
    return stage.isFresh && (stage.rereadsChangedObjects || !applied.mayHaveChanged(read.callee()));
  }

  /** Null if the log has none. */
  CallAnswer loggedAnswerTo(CallId call) {
    return new RecordedAnswers(loggedAnswers, limitBytes).find(call);
  }

  CallAnswer olderHostsAnswerTo(ObjectCall call, String key) {
    if (olderHostsReads.isEmpty()) {
      return null;
    }
    String text = String.join("\0", key, call.callee(), call.arguments().toStringUtf8());
    StoredAnswer stored = olderHostsReads.get(Hashes.of(text));
    return stored == null ? null : StoredAnswers.answerIn(stored);
  }

  Map<CallId, CallAnswer> loggedAnswers() {
    Map<CallId, CallAnswer> all = new HashMap<>();
    loggedAnswers.forEach(it -> all.put(CallId.of(it), StoredAnswers.answerIn(it.getAnswer())));
    return all;
  }

  void note(CallId call, CallAnswer answer) {
    answers.put(call, answer);
  }

  void forget(CallId call) {
    answers.remove(call.id());
  }

  /** The inputs of this run take the place of the logged ones. */
  void log(List<Long> readings) {
    loggedReadings = readings;
    loggedAnswers = answers.toList();
  }

  /** Fresh inputs have led to a call, and the older ones lead to those that are to follow. */
  void logBesideTheOlder(List<Long> readings) {
    loggedReadings = readings;
    List<LoggedCall> both =
        Stream.concat(loggedAnswers.stream(), answers.toList().stream()).toList();
    loggedAnswers = new RecordedAnswers(both, limitBytes).toList();
  }

  boolean mayGetFresher() {
    return nextStage() != Stage.LOGGED_AGAIN;
  }

  /** Returns the readings of the clock with which the next run begins. */
  List<Long> advance(boolean mayBeFresh) {
    stage = mayBeFresh ? nextStage() : Stage.LOGGED_AGAIN;
    answers = new RecordedAnswers(stage.isFresh ? List.of() : loggedAnswers, limitBytes);
    return stage.rereadsClock ? List.of() : loggedReadings;
  }

  private Stage nextStage() {
    return Stream.of(Stage.values())
        .filter(next -> next.compareTo(stage) > 0 && mayHelp(next))
        .findFirst()
        .orElse(Stage.LOGGED_AGAIN);
  }

  /** Whether the stage differs from all those before it. */
  private boolean mayHelp(Stage next) {
    boolean hasOtherReads =
        loggedAnswers.stream().anyMatch(it -> !applied.mayHaveChanged(it.getCallee()));
    boolean hasReadsOfChanged =
        loggedAnswers.stream().anyMatch(it -> applied.mayHaveChanged(it.getCallee()))
            || !olderHostsReads.isEmpty();
    return switch (next) {
      case OTHER_READS -> hasOtherReads;
      case OTHER_READS_AND_CLOCK -> !loggedReadings.isEmpty();
      case ALL_READS -> hasReadsOfChanged;
      case ALL_READS_AND_CLOCK -> hasReadsOfChanged && !loggedReadings.isEmpty();
      case LOGGED, LOGGED_AGAIN -> false;
    };
  }
}

package io.tenure.host.calls;

import io.tenure.host.Request;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.CallLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a further attempt from making a call in the place of one that an earlier attempt may have
 * applied. That happens if the turn chooses by something that is not replayed, such as its state.
 *
 * <p>A new call is no harm if the earlier one still follows, as when a set is listed in another
 * order. A {@link Rehearsal} shows whether it does. If it does not, the new call is refused. If the
 * rehearsal shows nothing, the call is sent, and the attempt fails if it turns out to have been a
 * substitute. So does one that calls an object, and leaves out another call to it.
 *
 * <p>All this protects only the calls of an attempt that was cut short. Code that throws knows that
 * its calls stay done, and may then go another way, as to give up. That is only logged. But a turn
 * that has been refused in another process, although its state was the same, is <em>erratic</em>.
 * It does not mean to go another way, so its calls stay protected whatever it throws.
 *
 * <p>No attempt takes effect if it relies on a call, and leaves out one that may have undone it.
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

  private static final Outcome UNDONE =
      new Outcome.Failed(
          "this turn relies on a call of an earlier attempt, and leaves out a later one that may"
              + " have undone it. Both may have been applied");

  /** What is to become of a wanted call that writes. */
  enum Verdict {
    SEND,
    REFUSE,
    /** Nothing is decided yet, and the journal is ready for another run. */
    RUN_AGAIN
  }

  private final String object;
  private final CallHistory history;
  private final AppliedCalls applied;
  private final boolean followsWrite;
  private final long process;
  private long loggedProcess;
  private boolean isErratic;

  SubstitutionCheck(
      Request request, CallLog earlier, CallHistory history, AppliedCalls applied, long process) {
    this.object = request.call.getObject();
    this.history = history;
    this.applied = applied;
    // The write barrier's row goes when a writer is let through.
    this.followsWrite =
        earlier.getFollowsWrite() || (request.callLog != null && request.unfinished == null);
    this.process = process;
    this.loggedProcess = earlier.getProcess();
    this.isErratic = earlier.getIsErratic();
  }

  CallLog.Builder addTo(CallLog.Builder log) {
    return log.setFollowsWrite(followsWrite).setIsErratic(isErratic).setProcess(loggedProcess);
  }

  void willSend(CallId call) {
    loggedProcess = applied.wasMade(call.id()) ? loggedProcess : process;
  }

  /** The id of the earlier call that has to follow if this one is to be sent. There may be none. */
  List<Long> awaitedAfter(CallId call) {
    // Each refusal has told the turn of one earlier call, and it may do what it likes about that.
    return applied.wasMade(call.id())
        ? List.of()
        : applied.cutShortAmong(applied.aheadOf(history.ids())).stream()
            .skip(history.refusals())
            .limit(1)
            .toList();
  }

  /**
   * Whether it is a new call that builds on one which an attempt may have undone before it threw.
   */
  boolean buildsOnUndoneCall(CallId call) {
    List<Long> undoing = applied.undoingLeftOutBy(history.ids());
    return !applied.wasMade(call.id()) && applied.cutShortAmong(undoing).size() < undoing.size();
  }

  Verdict refuseSubstitute() {
    isErratic |= !followsWrite && loggedProcess != process;
    return Verdict.REFUSE;
  }

  /** The outcome of an attempt's last run, or a failure if that broke a rule. */
  Outcome checked(Outcome outcome) {
    List<Long> run = history.ids();
    List<Long> leftOut = applied.leftOutBy(run);
    if (!(outcome instanceof Outcome.Returned)) {
      return outcome;
    } else if (!applied.undoingLeftOutBy(run).isEmpty()) {
      return UNDONE;
    } else if (leftOut.size() <= history.refusals()) {
      return outcome;
    }
    String name = object.replaceAll("\\p{Cntrl}", "?");
    if (applied.cutShortAmong(leftOut).size() <= history.refusals()
        || !applied.conflictsWith(run)) {
      log.warn("A turn of {} takes effect, although {}", name, BOTH_APPLIED);
      return outcome;
    }
    // Only one attempt fails so, because nothing can be undone, and an alarm has to get on.
    log.error("A turn of {} fails: {}", name, BOTH_APPLIED);
    applied.keepOnly(run);
    return new Outcome.Failed(BOTH_APPLIED);
  }

  void attemptHasThrown() {
    history.passedOver().forEach(applied::wasPassedOver);
    if (!isErratic) {
      applied.attemptHasThrown();
    }
  }
}

package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Fills the journal of one attempt at a turn, and gets it past what earlier attempts have left
 * under the keys of its calls.
 *
 * <p>An earlier attempt read other times from the clock, and may have passed them on. The callee
 * then answers with those readings, and the turn runs again with them.
 *
 * <p>An earlier attempt may also have been given a failure, or have found other state and so passed
 * other arguments. The turn is first given that failure, or {@code key_reused}, because it may have
 * acted on it before, and must then do the same again. Only if the turn fails on that answer does
 * it <em>insist</em>: see {@code CallRecords}.
 */
final class CallHistory {
  /** A leftover is a failure that this attempt did not cause. */
  private record Made(String key, boolean hasFailed, boolean isLeftover, boolean mayHaveChanged) {}

  private final CallJournal journal;

  /** One for each answer in the journal. */
  private final List<Made> made = new ArrayList<>(1);

  /** Each key leads to at most one further run of each kind, so an attempt comes to an end. */
  private final Set<String> insistedKeys = new HashSet<>(0);

  private final Set<String> keysThatSetTheClock = new HashSet<>(0);
  private boolean mayHaveChangedOthers;

  CallHistory(CallJournal journal) {
    this.journal = journal;
  }

  boolean mayHaveChangedOthers() {
    return mayHaveChangedOthers;
  }

  boolean insistsOn(String key) {
    return insistedKeys.contains(key);
  }

  /** Takes the answer to the wanted call. The reply is empty if the callee gave none. */
  void add(String key, CallAnswer answer, Reply reply) {
    boolean mayHaveChanged = mayHaveChanged(journal.wanted(), answer, reply);
    mayHaveChangedOthers |= mayHaveChanged;
    List<Long> readings = reply.getFirstClockReadingsList();
    if (!readings.isEmpty()
        && !readings.equals(journal.clockReadings())
        && keysThatSetTheClock.add(key)) {
      made.subList(journal.replaceClockReadings(readings), made.size()).clear();
    } else {
      boolean hasFailed = !(answer instanceof CallAnswer.Returned);
      made.add(new Made(key, hasFailed, hasFailed && reply.getIsRepeat(), mayHaveChanged));
      journal.answer(answer);
    }
  }

  private static boolean mayHaveChanged(ObjectCall call, CallAnswer answer, Reply reply) {
    if (!call.mayWrite() || reply.getIsReadOnly()) {
      return false;
    }
    return reply.getMayHaveChangedOthers()
        || reply.getStatus() == Status.OK
        || (answer instanceof CallAnswer.Failed(var code, _) && code.equals(CallAnswer.TIMEOUT));
  }

  /** For a turn that has failed. Returns whether it is to run again, and insist on a call. */
  boolean insistOnLeftover() {
    int index = journal.fatalCall() >= 0 ? journal.fatalCall() : lastFailureWithoutSequel();
    if (index < 0 || !made.get(index).isLeftover || !insistedKeys.add(made.get(index).key)) {
      return false;
    }
    made.subList(index, made.size()).clear();
    journal.keepAnswers(index);
    return true;
  }

  /** A turn that caught a failure and changed another object instead must not end up with both. */
  private int lastFailureWithoutSequel() {
    for (int index = made.size() - 1; index >= 0; index--) {
      if (made.get(index).hasFailed) {
        return index;
      } else if (made.get(index).mayHaveChanged) {
        break;
      }
    }
    return -1;
  }
}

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
 * <p>An earlier attempt may also have been given a failure. The turn is first given that failure,
 * because it may have acted on it before, and must then do the same again. Only if the turn fails
 * on that answer does it <em>insist</em>: see {@code CallRecords}.
 */
final class CallHistory {
  /** Calls of one method of different objects have the same key. */
  private record Id(String callee, String key) {}

  /** A leftover is a failure that this attempt did not cause. */
  private record Made(
      Id id, boolean hasFailed, boolean isLeftover, boolean mayHaveChanged, boolean isKeyUsed) {}

  private final CallJournal journal;

  /** One for each answer in the journal. */
  private final List<Made> made = new ArrayList<>(1);

  /** Each call leads to at most one further run of each kind, so an attempt comes to an end. */
  private final Set<Id> insisted = new HashSet<>(0);

  private final Set<Id> haveSetTheClock = new HashSet<>(0);
  private boolean mayHaveChangedOthers;

  CallHistory(CallJournal journal) {
    this.journal = journal;
  }

  boolean mayHaveChangedOthers() {
    return mayHaveChangedOthers;
  }

  boolean insistsOn(String callee, String key) {
    return insisted.contains(new Id(callee, key));
  }

  /** Takes the answer to the wanted call. The reply is empty if the callee gave none. */
  void add(String key, CallAnswer answer, Reply reply) {
    var id = new Id(journal.wanted().callee(), key);
    boolean mayHaveChanged = mayHaveChanged(journal.wanted(), answer, reply);
    mayHaveChangedOthers |= mayHaveChanged;
    List<Long> readings = reply.getFirstClockReadingsList();
    if (!readings.isEmpty()
        && !readings.equals(journal.clockReadings())
        && haveSetTheClock.add(id)) {
      made.subList(journal.replaceClockReadings(readings), made.size()).clear();
    } else {
      boolean hasFailed = !(answer instanceof CallAnswer.Returned);
      boolean isKeyUsed =
          reply.getStatus() == Status.KEY_REUSED || reply.getStatus() == Status.KEY_EXPIRED;
      boolean isLeftover = hasFailed && reply.getIsRepeat() && !isKeyUsed;
      made.add(new Made(id, hasFailed, isLeftover, mayHaveChanged, isKeyUsed));
      journal.answer(answer);
    }
  }

  private static boolean mayHaveChanged(ObjectCall call, CallAnswer answer, Reply reply) {
    if (!call.mayWrite() || reply.getIsReadOnly()) {
      return false;
    }
    // A key that has been used may have been used by an earlier attempt at this turn.
    return reply.getMayHaveChangedOthers()
        || reply.getStatus() == Status.OK
        || reply.getStatus() == Status.KEY_EXPIRED
        || reply.getStatus() == Status.KEY_REUSED
        || (answer instanceof CallAnswer.Failed(var code, _) && code.equals(CallAnswer.TIMEOUT));
  }

  /** For a turn that has failed: whether it did so on a call that may yet answer otherwise. */
  boolean mayRecover() {
    int last = journal.fatalCall() >= 0 ? journal.fatalCall() : made.size() - 1;
    return last >= 0 && made.get(last).hasFailed && !made.get(last).isKeyUsed;
  }

  /** For a turn that has failed. Returns whether it is to run again, and insist on a call. */
  boolean insistOnLeftover() {
    int index =
        journal.fatalCall() >= 0 ? journal.fatalCall() : lastFailureWithoutSequel(made.size());
    while (index >= 0 && !mayInsistOn(made.get(index))) {
      // The call may have been the fallback for an earlier one, whose callee has recovered since.
      int earlier = made.get(index).mayHaveChanged ? -1 : lastFailureWithoutSequel(index);
      index = earlier >= 0 && made.get(earlier).mayHaveChanged ? -1 : earlier;
    }
    if (index < 0) {
      return false;
    }
    insisted.add(made.get(index).id);
    made.subList(index, made.size()).clear();
    journal.keepAnswers(index);
    return true;
  }

  private boolean mayInsistOn(Made call) {
    return call.isLeftover && !insisted.contains(call.id);
  }

  /** A turn that caught a failure and changed another object instead must not end up with both. */
  private int lastFailureWithoutSequel(int end) {
    for (int index = end - 1; index >= 0; index--) {
      if (made.get(index).hasFailed) {
        return index;
      } else if (made.get(index).mayHaveChanged) {
        break;
      }
    }
    return -1;
  }
}

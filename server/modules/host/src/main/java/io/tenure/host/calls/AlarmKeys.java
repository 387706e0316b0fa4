package io.tenure.host.calls;

import io.tenure.wire.CallLog;
import io.tenure.wire.KeyedCall;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether an alarm that has thrown makes its independent calls anew.
 *
 * <p>It does, unless a named call may have been applied, which must not apply again. The keys of an
 * independent callee's calls follow from its own, so an unnamed call may lead to such a one too.
 *
 * <p>An attempt may throw before it reaches a call that an earlier one has made. So the alarm saves
 * each call as one in doubt before that leaves, and strikes it out if its answer shows that it has
 * applied no named call. An independent callee keeps the same list, and answers by it.
 */
final class AlarmKeys {
  /** Beyond this, a repeat only costs another commit. */
  private static final int MOST_FREE_OF_NAMES = 1_000;

  private AlarmKeys() {}

  /** The turn or one of its callees is about to make this call, after those others. */
  static void note(KeyedCall call, List<KeyedCall> before, CallLog.Builder log) {
    long hash = HookFailures.hashOf(call);
    if (!call.getChangedNothing()
        && !log.getNamedCallsList().contains(hash)
        && !log.getCallsFreeOfNamesList().contains(hash)) {
      settle(before, log).addNamedCalls(hash);
    }
  }

  /** Brings the log up to date with the answers to a run's calls. */
  static CallLog.Builder settle(List<KeyedCall> calls, CallLog.Builder log) {
    Set<Long> inDoubt = new LinkedHashSet<>(log.getNamedCallsList());
    for (KeyedCall call : calls) {
      long hash = HookFailures.hashOf(call);
      if (call.getChangedNothing() || call.getIsFreeOfNames()) {
        // A call that has failed may run again, and is then in doubt again.
        if (inDoubt.remove(hash)
            && call.getHasSucceeded()
            && log.getCallsFreeOfNamesCount() < MOST_FREE_OF_NAMES) {
          log.addCallsFreeOfNames(hash);
        }
      } else if (call.getHasSucceeded() && !call.getName().isEmpty()) {
        // It has left unsaved if the caller's code took the method for one that only reads.
        inDoubt.add(hash);
      }
    }
    return log.clearNamedCalls().addAllNamedCalls(inDoubt);
  }

  /** The calls are those of the run that has ended. */
  static boolean areKept(List<KeyedCall> calls, CallLog log) {
    return settle(calls, log.toBuilder()).getNamedCallsCount() > 0;
  }

  /** The log without what it has of the keys that the alarm gives up. */
  static CallLog.Builder renewed(CallLog log) {
    return log.toBuilder()
        .clearNamedCalls()
        .clearCallsFreeOfNames()
        .clearFollowedFailures()
        .clearLacksFollowers();
  }
}

package io.tenure.host.calls;

import io.tenure.wire.CallLog;
import io.tenure.wire.KeyedCall;
import java.util.List;

/**
 * An independent callee of saved work saves each of its own independent calls before that leaves.
 *
 * <p>So a later run knows that others may have changed, even if it fails before it gets that far.
 * Its caller must not take such a failure for one without effect. And when the caller releases this
 * callee's {@link KeptAnswers}, the callee can pass that on.
 */
final class OwnCalls {
  /** Only attempts that pass ever other arguments come near it. */
  private static final int MOST = 1_000;

  private OwnCalls() {}

  static void note(KeyedCall call, CallLog.Builder log) {
    if (!call.getChangedNothing()
        && log.getOwnCallsCount() < MOST
        && !isAmong(call, log.getOwnCallsList())) {
      log.addOwnCalls(SpentAnswers.brief(call));
    }
  }

  /** Whether the last run has repeated them all, and so releases them itself. */
  static boolean areAllAmong(List<KeyedCall> ofLastRun, CallLog log) {
    return log.getOwnCallsList().stream().allMatch(it -> isAmong(it, ofLastRun));
  }

  private static boolean isAmong(KeyedCall call, List<KeyedCall> calls) {
    return calls.stream().anyMatch(it -> it.getKey().equals(call.getKey()));
  }
}

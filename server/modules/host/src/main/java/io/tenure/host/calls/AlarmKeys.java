package io.tenure.host.calls;

import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.TransactionOrBuilder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether an alarm that has thrown makes its independent calls anew.
 *
 * <p>It does, unless a named call may have been applied, which must not apply again. An attempt may
 * throw before it reaches a call that an earlier one has made. So the alarm saves each named call
 * before that leaves.
 *
 * <p>The keys of an independent callee's calls follow from its own. So an unnamed call that leads
 * to a named one has to be saved too. Few do, so each is first sent with named calls barred. A
 * callee that comes to one answers {@code ABORTED}, and is called again once the alarm has saved
 * the call.
 */
final class AlarmKeys {
  private AlarmKeys() {}

  /** The alarm or one of its callees is about to make this call. */
  static void note(KeyedCall call, CallLog.Builder log) {
    long hash = HookFailures.hashOf(call);
    if ((!call.getName().isEmpty() || call.getLeadsToNamedCall())
        && !call.getChangedNothing()
        && !log.getNamedCallsList().contains(hash)) {
      log.addNamedCalls(hash);
    }
  }

  /** Whether an unnamed call under this key belongs to an alarm that has not saved it. */
  static boolean mayLose(String key, TransactionOrBuilder transaction) {
    return transaction.hasSavedByAlarm()
        && !transaction.getSavedByAlarm().getHashesList().contains(Hashes.of(key));
  }

  /** The calls are those of the run that has thrown. */
  static boolean areKept(List<KeyedCall> calls, CallLog log) {
    Set<Long> inDoubt = new HashSet<>(log.getNamedCallsList());
    calls.stream()
        .filter(KeyedCall::getChangedNothing)
        .forEach(it -> inDoubt.remove(HookFailures.hashOf(it)));
    return !inDoubt.isEmpty();
  }

  /** The log without what it has of the keys that the alarm gives up. */
  static CallLog.Builder renewed(CallLog log) {
    return log.toBuilder().clearNamedCalls().clearFollowedFailures().clearLacksFollowers();
  }
}

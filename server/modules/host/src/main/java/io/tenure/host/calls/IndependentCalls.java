package io.tenure.host.calls;

import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallProgress;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.TransactionOrBuilder;
import io.tenure.wire.TurnKeys;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Numbers the independent calls of a transaction that have the same caller, callee, method and
 * arguments.
 *
 * <p>They are counted together over all of that caller's turns, so a retry that makes them in
 * another order uses the same keys. A callee that is late never reports its calls. So it announces
 * each to the turns that wait for it, in its {@link LockCheck}, and they count it in any case.
 */
final class IndependentCalls {
  private final Map<String, KeyedCall> announced = new LinkedHashMap<>(0);

  /** The first keys that the transaction has not listed, and that are not among the others. */
  static TurnKeys nextKeys(
      TransactionOrBuilder transaction,
      Stream<String> others,
      String caller,
      ObjectCall call,
      long fingerprint) {
    Set<String> taken =
        Stream.concat(
                transaction.getProgress().getKeyedCallsList().stream().map(KeyedCall::getKey),
                others)
            .filter(key -> !key.isEmpty())
            .collect(Collectors.toSet());
    for (long occurrence = 0; ; occurrence++) {
      TurnKeys keys =
          CallKeys.ofIndependentCall(
              transaction.getRootKeys(), caller, call, fingerprint, occurrence);
      if (!taken.contains(keys.getKey())) {
        return keys;
      }
    }
  }

  /** The turn's callee, or one of that one's, is about to make this call. */
  void announce(KeyedCall call) {
    announced.put(call.getKey(), call);
  }

  /** Adds those that the callee has not reported, now that the turn no longer waits for it. */
  CallProgress.Builder moveInto(CallProgress.Builder progress) {
    progress.getKeyedCallsList().forEach(it -> announced.remove(it.getKey()));
    progress.addAllKeyedCalls(announced.values());
    forget();
    return progress;
  }

  void forget() {
    announced.clear();
  }
}

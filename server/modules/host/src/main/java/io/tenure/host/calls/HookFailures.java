package io.tenure.host.calls;

import io.tenure.wire.CallLog;
import io.tenure.wire.CallProgress;
import io.tenure.wire.FollowedFailure;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyedCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which failed independent calls of a hook are made again, or those of an alarm that
 * {@linkplain AlarmKeys keeps its keys}.
 *
 * <p>A hook keeps its keys when it throws, so it would get the same failures for ever. But a call
 * that came after a failure may be its fallback, and then both would be paid. So the root saves
 * which failures each call has followed, before that call leaves. When the hook has thrown, a
 * failed call is made again only if all calls that have ever followed it have failed too.
 *
 * <p>The author can say that those calls were mere reports, by throwing the failure itself or as a
 * cause. That counts only if no call was applied before it, since they might have undone that one.
 */
final class HookFailures {
  /** A turn can make about 5,000 pairs. Only attempts that pass other arguments add more. */
  private static final int MOST_FOLLOWED = 10_000;

  private HookFailures() {}

  /** The hashed keys of the calls so far whose failure the next call may rest on. */
  static List<Long> failuresIn(CallProgress progress) {
    return progress.getKeyedCallsList().stream()
        .filter(it -> it.hasFingerprint() && !it.getHasSucceeded())
        .map(HookFailures::hashOf)
        .toList();
  }

  /** The root or one of its callees is about to make this call. */
  static void note(KeyedCall call, CallLog.Builder log) {
    Set<FollowedFailure> known = new HashSet<>(log.getFollowedFailuresList());
    for (long failure : call.getFollowsFailuresList()) {
      FollowedFailure pair =
          FollowedFailure.newBuilder().setFailure(failure).setFollower(hashOf(call)).build();
      if (log.getFollowedFailuresCount() >= MOST_FOLLOWED) {
        log.setLacksFollowers(true);
      } else if (known.add(pair)) {
        log.addFollowedFailures(pair);
      }
    }
  }

  /**
   * The keys of the calls to make again.
   *
   * @param calls those of a run that has thrown, in their order
   * @param escapedKey that of the call whose failure the run has thrown, or empty
   * @param isComplete whether every attempt has noted its calls in the log
   */
  static List<String> toRetry(
      List<KeyedCall> calls, String escapedKey, CallLog log, boolean isComplete) {
    Set<Long> harmless = new HashSet<>();
    boolean hasApplied = false;
    boolean isReport = false;
    for (KeyedCall call : calls) {
      if (call.getChangedNothing() || isReport) {
        harmless.add(hashOf(call));
      }
      isReport |= !hasApplied && call.getKey().equals(escapedKey);
      hasApplied |= !call.getChangedNothing();
    }
    Set<Long> standing = new HashSet<>();
    log.getFollowedFailuresList().stream()
        .filter(it -> !harmless.contains(it.getFollower()))
        .forEach(it -> standing.add(it.getFailure()));
    boolean knowsFollowers = isComplete && !log.getLacksFollowers();
    return calls.stream()
        .filter(it -> it.hasFingerprint() && it.getIsOldFailure() && !standing.contains(hashOf(it)))
        .map(KeyedCall::getKey)
        .filter(key -> knowsFollowers || key.equals(escapedKey))
        .toList();
  }

  static long hashOf(KeyedCall call) {
    return Hashes.of(call.getKey());
  }
}

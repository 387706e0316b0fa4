package io.tenure.host.calls.legacy;

import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.CallLog;
import io.tenure.wire.ClockReadings;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.TimedCall;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Matches the independent calls of a transaction with those that a release without names may have
 * made in an earlier attempt at it. Only its root has one.
 *
 * <p>That release put a call's arguments into its key. So here a named call gets the key of an
 * unnamed one, and the root saves the arguments' fingerprint under the name before the call leaves.
 * Later attempts use that fingerprint whatever they pass.
 *
 * <p>The first of these calls must have the old arguments. If it follows a reading of the clock,
 * the turn may need the {@link SavedReadings} for that. A call that may be an old one under another
 * key is never sent. Once a turn has needed the readings, all its attempts get them, because a
 * callee that is half done can match its own calls only if it is passed the old time.
 */
public final class UnnamedCalls {
  /** What becomes of a call that is about to be sent. */
  public enum Verdict {
    SEND,
    START_OVER,
    HAS_LOST_TIME,
    HAS_LOST_IDS
  }

  private final boolean savedItsReadings;

  /** The hashed keys of the present run's calls. */
  private final Set<Long> made = new HashSet<>(0);

  private Map<Long, ClockReadings> readings = Map.of();

  /** Only 02eea3b8 saved readings. It is also the first release that chained keys. */
  public UnnamedCalls(boolean hasChainedKeys) {
    this.savedItsReadings = hasChainedKeys;
  }

  /** Stands for the callee's type and the method, as in a {@link TimedCall}. */
  public static long kindOf(ObjectCall call) {
    return Hashes.of(ObjectNames.typeOf(call.callee()) + "\0" + call.method());
  }

  /** Those with which each run begins. It is empty until the turn has turned out to need them. */
  public Map<Long, ClockReadings> readings() {
    return readings;
  }

  public void startOver() {
    made.clear();
  }

  /**
   * Judges a call of the root or of a callee. One that is sent adds its fingerprint to the log.
   *
   * @param hasLostIdSecret the cluster stems from a backup that lacked the secret behind random
   *     ids. Such a backup is older than chained keys
   */
  public Verdict admit(KeyedCall call, CallLog.Builder log, boolean hasLostIdSecret) {
    long key = Hashes.of(call.getKey());
    if (log.getNeedsSavedReadings() && readings.isEmpty()) {
      readings = Map.copyOf(log.getTimedCalls().getReadingsMap());
      return Verdict.START_OVER;
    } else if (log.containsFirstFingerprints(call.getName())) {
      made.add(key);
      // A callee whose call was sent twice has not yet been told its first run's fingerprint.
      return log.getFirstFingerprintsOrThrow(call.getName()) == call.getFingerprint()
          ? Verdict.SEND
          : Verdict.START_OVER;
    } else if (!savedItsReadings && hasLostIdSecret && call.getFollowsRandomId()) {
      return Verdict.HAS_LOST_IDS;
    } else if (call.getKnowsTime() && !savedItsReadings) {
      return Verdict.HAS_LOST_TIME;
    } else if (call.getKnowsTime() && mayReplaceOneOf(log.getTimedCalls().getCallsList(), call)) {
      boolean hasTriedReadings = !readings.isEmpty();
      readings = Map.copyOf(log.getTimedCalls().getReadingsMap());
      return hasTriedReadings || readings.isEmpty() ? Verdict.HAS_LOST_TIME : Verdict.START_OVER;
    }
    made.add(key);
    if (!call.getName().isEmpty()) {
      log.putFirstFingerprints(call.getName(), call.getFingerprint());
      log.setNeedsSavedReadings(!readings.isEmpty());
    }
    return Verdict.SEND;
  }

  /** Whether the call is new, while a saved one of its kind has not been repeated. */
  private boolean mayReplaceOneOf(List<TimedCall> saved, KeyedCall call) {
    return saved.stream().noneMatch(it -> it.getKey() == Hashes.of(call.getKey()))
        && saved.stream()
            .anyMatch(it -> it.getKind() == call.getKind() && !made.contains(it.getKey()));
  }
}

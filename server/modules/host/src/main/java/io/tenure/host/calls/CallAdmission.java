package io.tenure.host.calls;

import io.tenure.host.calls.legacy.SavedReadings;
import io.tenure.host.calls.legacy.UnnamedCalls;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.CallLog;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The root's say on each independent call of its transaction, whichever turn makes it. Neither the
 * call nor the answer to its announcement leaves before what this saves is durable.
 */
final class CallAdmission {
  private static final String LOST_TIME =
      "an attempt at this turn before the upgrade may have made this independent call with another"
          + " time, so repeating it could apply it twice";

  private static final String LOST_IDS =
      "an attempt at this turn before the restore made an independent call that may have been"
          + " applied. The backup lacks its random ids, so repeating it could apply it twice";

  private final CallingObject root;
  private final CallingRequest request;
  private final EarlierAttempts earlier;

  /** Null unless a release without named calls may have begun the turn. */
  private final UnnamedCalls unnamed;

  /** The keys of the failed calls that this attempt has made again. */
  private final Set<String> retried = new HashSet<>(0);

  private Outcome refusal;

  CallAdmission(
      CallingObject root, CallingRequest request, EarlierAttempts earlier, boolean hasChainedKeys) {
    this.root = root;
    this.request = request;
    this.earlier = earlier;
    this.unnamed = request.hasNamedKeys() ? null : new UnnamedCalls(hasChainedKeys);
  }

  /** Adds what the callees of a new attempt need to know of earlier ones. */
  void open(Transaction.Builder transaction) {
    retried.clear();
    if (unnamed != null) {
      transaction
          .putAllFirstFingerprints(earlier.log().getFirstFingerprintsMap())
          .putAllSavedReadings(unnamed.readings());
    }
  }

  /** The turn starts over. Returns the journal to begin with, if it needs a certain one. */
  Optional<CallJournal> startOver() {
    if (unnamed == null) {
      return Optional.empty();
    }
    unnamed.startOver();
    return Optional.of(unnamed.readings())
        .filter(it -> !it.isEmpty())
        .map(SavedReadings::journalOfRoot);
  }

  /** If it returns false, the attempt has to end: with the {@link #refusal}, or else be aborted. */
  boolean admits(KeyedCall call, Transaction.Builder transaction) {
    if (transaction.getKeysToRetryList().contains(call.getKey()) && !retried.add(call.getKey())) {
      // A callee's call was sent twice, and its first run may since have paid a fallback.
      return false;
    }
    CallLog.Builder log = earlier.log().toBuilder();
    if (unnamed != null && !matchesEarlierRelease(call, log)) {
      return false;
    }
    HookFailures.note(call, log);
    // A host of an earlier release would never say that a call is free of names.
    if (tracksNamedCalls() && (!call.getName().isEmpty() || notesEveryCall() || hasSixthFormat())) {
      AlarmKeys.note(call, transaction.getProgress().getKeyedCallsList(), log);
    }
    if (request.isCalleeOfSavedWork()) {
      OwnCalls.note(call, log);
    }
    if (earlier.needsSaving(log)) {
      root.saveUnfinished(turn -> earlier.save(log, request, turn));
    }
    return true;
  }

  boolean tracksNamedCalls() {
    return request.alarm() != null || request.isCalleeOfSavedWork();
  }

  /** Whether every turn under the alarm's key has noted its unnamed calls too, on any host. */
  boolean notesEveryCall() {
    return earlier.log().getNotesEveryCall() || request.call.getOrigin().getNotesEveryCall();
  }

  boolean hasSixthFormat() {
    return root.tenancy().context().layout().map().getFormat() >= Formats.SIXTH;
  }

  private boolean matchesEarlierRelease(KeyedCall call, CallLog.Builder log) {
    boolean hasLostIds = root.tenancy().context().layout().map().getRestore().getHasLostIdSecret();
    UnnamedCalls.Verdict verdict = unnamed.admit(call, log, hasLostIds);
    String reason =
        switch (verdict) {
          case SEND, START_OVER -> null;
          case HAS_LOST_TIME -> LOST_TIME;
          case HAS_LOST_IDS -> LOST_IDS;
        };
    if (reason != null) {
      Outcome held = endWith("calling " + call.getCallee() + ": " + reason);
      boolean isClients = !request.call.hasOrigin() && !request.isSavedWork();
      refusal = isClients ? new Outcome.Failed(reason) : held;
    }
    return verdict == UnnamedCalls.Verdict.SEND;
  }

  /** Null unless a call must never be made. */
  Outcome refusal() {
    return refusal;
  }

  /**
   * How the turn ends after a call was refused for this reason. Work of an earlier release waits
   * for other code, since after a failure its applied calls would be made anew or be made up for.
   */
  Outcome endWith(String reason) {
    warn(reason);
    return unnamed == null && !passesOnRefusals()
        ? new Outcome.Failed(reason)
        : new Outcome.Unavailable(reason, /* hasCalledOut= */ true);
  }

  /**
   * An independent callee of saved work stays half done after a refusal, so that mended code can
   * finish it. Its caller ends too: an alarm that threw the failure would get new keys.
   */
  boolean passesOnRefusals() {
    return request.isCalleeOfSavedWork();
  }

  /** The keys of the failed calls to make again, for a run of these calls that has thrown. */
  List<String> keysToRetry(List<KeyedCall> calls, String escapedKey) {
    // An independent callee cannot know whether its hook will catch what it throws.
    if (request.keepsIndependentFailures()
        || (request.alarm() != null && !AlarmKeys.areKept(calls, earlier.log()))
        || (request.call.hasOrigin() && !request.call.getOrigin().getInsists())) {
      return List.of();
    }
    List<String> keys = HookFailures.toRetry(calls, escapedKey, earlier.log(), unnamed == null);
    if (keys.isEmpty()) {
      calls.stream()
          .filter(it -> it.hasFingerprint() && it.getIsOldFailure())
          .findFirst()
          .ifPresent(this::warnThatFailureStands);
    }
    return keys;
  }

  private void warnThatFailureStands(KeyedCall call) {
    warn(
        "the hook or alarm keeps getting the first failure of its call to "
            + call.getCallee()
            + ", since a later independent call may have been its fallback or have undone an"
            + " earlier one. Return from it, make the call under another name, or throw that"
            + " failure if the later calls only report it");
  }

  /** Nobody waits for the answer of an alarm or a hook. */
  private void warn(String text) {
    var violation = new Violation(text.replaceAll("\\p{Cntrl}", "?"));
    var _ = root.tenancy().messaging().refusedCalls.outcomeOf(violation, root.object());
  }
}

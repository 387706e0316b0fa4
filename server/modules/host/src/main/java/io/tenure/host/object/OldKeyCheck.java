package io.tenure.host.object;

import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.idempotency.StoredKeys;
import io.tenure.host.reply.Replies;
import io.tenure.legacy.OldKeys;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeySurvey;
import io.tenure.wire.Keys;
import io.tenure.wire.Question;
import io.tenure.wire.SameCall;
import io.tenure.wire.Status;

/**
 * Holds a call whose key seems new, until storage has shown that it repeats none of the {@link
 * OldKeys}.
 */
record OldKeyCheck(Repeats repeats, OldKeys old) {
  /** Null if the call may run. */
  Start answerTo(Request request) {
    // A turn that was left half done under the call's own key shows that it had no other.
    if (!isInDoubt(request) || request.earlierAttempt().getMayHaveChangedOthers()) {
      return null;
    }
    askIfNeeded(request);
    if (!old.isSurveyed()) {
      return Start.AWAIT_KEY;
    } else if (old.hidesOpaqueKeyOf(request.call)) {
      return refusal(
          "an earlier release took calls to this object with tokens, and a call without one cannot"
              + " be told from their retries. If this call is new, give it a UUIDv7 as its key");
    }
    StoredKeys stored = request.storedKeys();
    if (stored.hasUsedOldKey) {
      return refusal(
          "an earlier release seems to have applied this call under its idempotency key in another"
              + " spelling or with a token, and its result cannot be shown");
    }
    return stored.oldKeysAwaited > 0 ? Start.AWAIT_KEY : null;
  }

  /** No old key is ever added, so no answer goes out of date. */
  void askIfNeeded(Request request) {
    if (!isInDoubt(request)) {
      return;
    } else if (!old.isSurveyed()) {
      if (old.beginSurvey()) {
        survey(KeySurvey.getDefaultInstance());
      }
      return;
    }
    StoredKeys stored = request.beginLookup();
    if (stored.oldKeysAwaited >= 0) {
      return;
    }
    stored.oldKeysAwaited = 0;
    for (String key : old.otherFormsOf(request.call)) {
      ask(request, Question.newBuilder().setFindKey(key), Keys.timeOf(key));
    }
    int upgradedFrom = repeats.tenancy().shared.context().layout().map().getUpgradedFrom();
    long millis = old.timeOfHiddenUuid(request.call, upgradedFrom);
    if (millis != Keys.NO_TIME) {
      SameCall.Builder same =
          SameCall.newBuilder().setKeyMillis(millis).setFingerprint(Fingerprints.of(request.call));
      ask(request, Question.newBuilder().setFindSameCall(same), millis);
    }
  }

  private boolean isInDoubt(Request request) {
    old.forgetBefore(repeats.tenancy().keyClock().getHorizonMillis());
    return !old.areRuledOut() && request.isKeyed() && OldKeys.mayHoldKeyOf(request.call);
  }

  private void survey(KeySurvey soFar) {
    Activation activation = repeats.activation();
    repeats
        .tenancy()
        .ask(
            Question.newBuilder().setObject(activation.object).setSurveyKeys(soFar),
            () -> !activation.isClosed(),
            answer -> {
              if (answer.getKeySurvey().getNext().isEmpty()) {
                old.surveyed(answer.getKeySurvey());
                activation.advance();
              } else {
                survey(answer.getKeySurvey());
              }
            });
  }

  private void ask(Request request, Question.Builder question, long keyMillis) {
    StoredKeys stored = request.storedKeys();
    stored.oldKeysAwaited++;
    repeats.ask(
        question,
        keyMillis,
        () -> !request.isAnswered(),
        found -> {
          stored.oldKeysAwaited--;
          stored.hasUsedOldKey |= mayHaveHadEffect(found);
          repeats.activation().advance();
        });
  }

  private static boolean mayHaveHadEffect(FoundKey found) {
    KeyRecord record = found.getRecord();
    return found.hasRecord()
        ? !Keys.leavesKeyFree(record.getStatus()) || record.getMayHaveChangedOthers()
        : found.getExpired();
  }

  private static Start refusal(String why) {
    return Start.answer(Replies.error(Status.KEY_EXPIRED, why));
  }
}

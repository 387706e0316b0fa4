package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.host.reply.Replies;
import io.tenure.runtime.outgoing.TurnClock;
import io.tenure.wire.KeyDraft;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.MessageIds;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.UUID;

/**
 * What the record of a key means when the call comes from an object, or calls one.
 *
 * <p>A result is final. A failure changed nothing here, so a later call under the same key may
 * replace it: after {@code cycle} any later call, and after another failure one that insists. Calls
 * are numbered, and a failure's record has the highest number that was given that failure. So no
 * delayed copy can succeed once its caller has been told that it failed.
 */
public final class CallRecords {
  private static final ByteString OTHER_ARGUMENTS =
      ByteString.copyFromUtf8(
          "an earlier attempt at this turn made the call with other arguments. Those were applied,"
              + " and these are not");

  private CallRecords() {}

  /** Whether the call is to run, although its key has this record. */
  static boolean givesWayTo(KeyedRequest request, KeyRecord first) {
    boolean mayBeReplaced =
        first.getStatus() == Status.CYCLE
            || (isFailure(first) && request.call.getOrigin().getInsists());
    return first.getIsUnfinished() || (mayBeReplaced && isLater(request, first));
  }

  /**
   * Whether a client uses the key of a half-done turn for another call. The record may be that of a
   * refused retry, which has taken over what the turn had noted.
   */
  static boolean isHeldByAnotherCall(KeyedRequest request, KeyRecord first) {
    return !request.call.hasOrigin()
        && Keys.leavesKeyFree(first.getStatus())
        && first.getMayHaveChangedOthers()
        && !Fingerprints.match(first, request);
  }

  /**
   * The record with this call's number, if it must take that before its answer is repeated.
   * Otherwise null.
   */
  public static KeyDraft renumbered(KeyedRequest request, KeyRecord first, long wallMillis) {
    ObjectOrigin origin = request.call.getOrigin();
    if (!isFailure(first) || !origin.getIsSavedWork() || !isLater(request, first)) {
      return null;
    }
    return KeyDraft.of(
        first.toBuilder()
            .setKey(request.call.getKey())
            .clearMarkerKey()
            .clearFiledMillis()
            .setCallNumber(origin.getCallNumber())
            .setRecordedMillis(wallMillis)
            .build());
  }

  /**
   * Completes the answer that a record gives to a call.
   *
   * @param reply what a client would get: the first answer, or {@code key_reused}
   */
  public static Reply.Builder repeat(KeyedRequest request, KeyRecord first, Reply.Builder reply) {
    ObjectOrigin origin = request.call.getOrigin();
    // A call's key follows from its caller's name, so a record with a number is that caller's.
    if (reply.getStatus() == Status.KEY_REUSED && origin.hasCallNumber() && first.hasCallNumber()) {
      if (origin.getIsSavedWork() && first.getStatus() != Status.OK) {
        reply.setStatus(first.getStatus()).setValue(first.getValue());
      } else {
        reply.setValue(first.getStatus() == Status.OK ? OTHER_ARGUMENTS : reply.getValue());
        reply.addAllFirstClockReadings(first.getClockReadingsList());
      }
    }
    boolean isFirstAnswer = reply.getStatus() != Status.KEY_REUSED;
    return reply
        .setIsRepeat(request.call.hasOrigin())
        .setRefusalOfNames(first.getRefusalOfNames())
        .setMayHaveAppliedNamedCall(first.getMayHaveAppliedNamedCall())
        .setHasOutlivedKey(isFirstAnswer && first.getHasOutlivedKey())
        .setMayHaveChangedOthers(isFirstAnswer && first.getMayHaveChangedOthers());
  }

  /** The record of a reply, with what further attempts under the key need to know. */
  public static KeyDraft of(KeyedRequest request, Reply.Builder reply, long wallMillis) {
    long fingerprint = Fingerprints.of(request.call);
    var record =
        new KeyDraft(fingerprint, reply.getStatus().getNumber(), reply.getValue(), wallMillis);
    UUID packed = request.packedKey;
    if (packed == null) {
      record.setKey(request.call.getKey());
    } else {
      record.setKey(packed.getMostSignificantBits(), packed.getLeastSignificantBits());
    }
    if (request.involvesOthers() || request.call.getUnknownTokenHash() != 0) {
      addRest(request, reply, record.rest());
    }
    return record;
  }

  private static void addRest(KeyedRequest request, Reply.Builder reply, KeyRecord.Builder record) {
    record
        .setUnknownTokenHash(request.call.getUnknownTokenHash())
        .setHasOutlivedKey(reply.getHasOutlivedKey())
        .setMayHaveAppliedNamedCall(reply.getMayHaveAppliedNamedCall())
        .setRefusalOfNames(reply.getRefusalOfNames());
    ObjectOrigin origin = request.call.getOrigin();
    if (origin.hasCallNumber()) {
      List<Long> readings = origin.getClockReadingsList();
      int count = Math.min(readings.size(), TurnClock.EXACT_READINGS);
      record.setCallNumber(origin.getCallNumber()).addAllClockReadings(readings.subList(0, count));
      record.setUnorderedFingerprint(origin.getUnorderedFingerprint());
    }
    if (request.earlierAttempt().hasCallLog() && Keys.leavesKeyFree(reply.getStatus())) {
      // This record replaces the one in which an attempt has left its log.
      record.setCallLog(request.earlierAttempt().getCallLog());
    }
    record.setHasChainedKeys(request.mayHaveChangedOthers() && request.hasUsedChainedKeys());
    record.setHasNamedKeys(request.mayHaveChangedOthers() && request.hasNamedKeys());
    record.setHasNewIds(request.mayHaveChangedOthers() && request.hasUsedNewIds());
    record.setMayHaveChangedOthers(request.mayHaveChangedOthers());
    record.setSenderFingerprint(request.mayHaveChangedOthers() ? request.senderFingerprint() : 0);
  }

  /**
   * The record that a turn saves before its first plain call that may write. Should the turn be cut
   * short, a further attempt learns from it that other objects may have been changed. It is null
   * for saved work, which has no client to tell.
   */
  public static KeyDraft unfinished(KeyedRequest request, long wallMillis) {
    if (!request.isKeyed() || request.call.getOrigin().getIsSavedWork()) {
      return null;
    }
    Reply.Builder cutShort = Replies.error(Status.CALLEE_TIMED_OUT, "the turn was cut short");
    KeyDraft record = of(request, cutShort, wallMillis);
    record.rest().setIsUnfinished(true).setMayHaveChangedOthers(true);
    return record;
  }

  private static boolean isLater(KeyedRequest request, KeyRecord first) {
    return MessageIds.isAfter(request.call.getOrigin().getCallNumber(), first.getCallNumber());
  }

  private static boolean isFailure(KeyRecord record) {
    return record.getStatus() == Status.REJECTED || record.getStatus() == Status.OBJECT_FAILED;
  }
}

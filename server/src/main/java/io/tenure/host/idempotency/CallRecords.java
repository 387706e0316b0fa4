package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.host.Request;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.MessageIds;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * What the record of a key means when the call comes from an object, or calls one.
 *
 * <p>A result is final. A failure changed nothing here, so a later call under the same key may
 * replace it: after {@code cycle} any later call, and after another failure one that insists. Calls
 * are numbered, and a failure's record has the highest number that was given that failure. So no
 * delayed copy can succeed once its caller has been told that it failed. {@code
 * testing/models/calls.pml} checks these rules.
 */
public final class CallRecords {
  private static final ByteString OTHER_ARGUMENTS =
      ByteString.copyFromUtf8(
          "an earlier attempt at this turn made the call with other arguments. Those were applied,"
              + " and these are not");

  private CallRecords() {}

  /** Whether the call is to run, although its key has this record. */
  static boolean givesWayTo(Request request, KeyRecord first) {
    boolean mayBeReplaced =
        first.getStatus() == Status.CYCLE
            || (isFailure(first) && request.call.getOrigin().getInsists());
    return first.getIsUnfinished() || (mayBeReplaced && isLater(request, first));
  }

  /**
   * Whether a client uses the key of a half-done turn for another call. The record may be that of a
   * refused retry, which has taken over what the turn had noted.
   */
  static boolean isHeldByAnotherCall(Request request, KeyRecord first) {
    return !request.call.hasOrigin()
        && Keys.leavesKeyFree(first.getStatus())
        && first.getMayHaveChangedOthers()
        && !Fingerprints.match(first, request.call);
  }

  /** Whether the record must take this call's number before its answer is repeated. */
  public static boolean needsRenumbering(Request request, KeyRecord first) {
    return isFailure(first) && request.call.getOrigin().getIsSavedWork() && isLater(request, first);
  }

  /**
   * Completes the answer that a record gives to a call.
   *
   * @param reply what a client would get: the first answer, or {@code key_reused}
   */
  public static Reply.Builder repeat(Request request, KeyRecord first, Reply.Builder reply) {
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
        .addAllFootprint(first.getFootprintList())
        .setMayHaveChangedOthers(isFirstAnswer && first.getMayHaveChangedOthers());
  }

  /** The call is to run, and takes over what an earlier attempt has noted under its key. */
  public static void takeOver(Request request, KeyRecord earlier) {
    request.followsCallingAttempt |= earlier.getMayHaveChangedOthers();
    boolean isLater =
        request.callLog == null
            || earlier.getCallLog().getRevision() > request.callLog.getRevision();
    if (earlier.hasCallLog() && isLater && Fingerprints.match(earlier, request.call)) {
      request.callLog = earlier.getCallLog();
    }
  }

  /** Adds what further attempts under the key need to know. */
  public static KeyRecord.Builder complete(KeyRecord.Builder record, Request request) {
    ObjectOrigin origin = request.call.getOrigin();
    if (origin.hasCallNumber()) {
      List<Long> readings = origin.getClockReadingsList();
      int count = Math.min(readings.size(), CallJournal.MAX_CLOCK_READINGS);
      record.setCallNumber(origin.getCallNumber()).addAllClockReadings(readings.subList(0, count));
      record.setUnorderedFingerprint(origin.getUnorderedFingerprint());
    }
    if (request.callLog != null
        && !request.isSavedWork()
        && Keys.leavesKeyFree(record.getStatus())) {
      record.setCallLog(request.callLog);
    }
    return record.setMayHaveChangedOthers(request.mayHaveChangedOthers());
  }

  /**
   * Whether the turn has to save the record below. Saved work has no client to tell, and its kept
   * copy would still say "unfinished" after an older host had finished the turn.
   */
  public static boolean needsUnfinished(Request request, boolean hasNewLog) {
    return request.isKeyed()
        && (hasNewLog || !request.isRecordedAsUnfinished)
        && !request.call.getOrigin().getIsSavedWork();
  }

  /**
   * Makes the record that a turn saves before a call that may write. Should the turn be cut short,
   * a further attempt learns from it that other objects may have been changed.
   */
  public static KeyRecord.Builder unfinished(KeyRecord.Builder record) {
    return record
        .setStatus(Status.CALLEE_TIMED_OUT)
        .setIsUnfinished(true)
        .setMayHaveChangedOthers(true);
  }

  private static boolean isLater(Request request, KeyRecord first) {
    return MessageIds.isAfter(request.call.getOrigin().getCallNumber(), first.getCallNumber());
  }

  private static boolean isFailure(KeyRecord record) {
    return record.getStatus() == Status.REJECTED || record.getStatus() == Status.OBJECT_FAILED;
  }
}

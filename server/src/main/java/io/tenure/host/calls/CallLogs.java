package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.Request;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;

/**
 * Where saved work keeps the log for its {@link Replay}. A client's call has it in its key's record
 * instead, which expires if the client never retries. The row is not that of {@link
 * UnfinishedTurns}, because it must still be there after a writer has been let through. This is a
 * stored format:
 *
 * <pre>
 * e0 hash  CallLog of an alarm, which goes when its object is deleted. The hash is of its name
 * f6 hash  CallLog of a turn that outlives a deletion. The hash is of its key
 * </pre>
 *
 * <p>Each hash has 8 bytes.
 */
public final class CallLogs {
  private CallLogs() {}

  /**
   * Returns null if no earlier attempt has left a log that can be read.
   *
   * @throws TurnState.NotLoaded if it has to be fetched first
   */
  public static CallLog read(Request request, TurnState state) {
    ByteString row = request.savedWorkKey().isEmpty() ? null : state.get(rowOf(request));
    try {
      CallLog log = row == null ? null : CallLog.parseFrom(row);
      return log != null && log.getCallKey().equals(request.savedWorkKey()) ? log : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  /** Brings the request's log up to date, and returns whether it has to be stored. */
  public static boolean update(Request request) {
    CallLog before = request.callLog != null ? request.callLog : CallLog.getDefaultInstance();
    CallLog.Builder log =
        request
            .waitingTurn
            .log()
            .setCallKey(request.isSavedWork() ? request.savedWorkKey() : "")
            .setRevision(before.getRevision());
    if (log.build().equals(before)) {
      return false;
    }
    request.callLog = log.setRevision(before.getRevision() + 1).build();
    return true;
  }

  public static void write(Request request, TurnState state) {
    state.put(rowOf(request), request.callLog.toByteString());
  }

  /** Adds to the commit of an attempt at saved work that has a log. */
  public static void afterAttempt(Request request, Outcome outcome, TurnState saved) {
    boolean hasChanged = request.waitingTurn != null && update(request);
    // A called turn that has failed runs again if its caller insists, but a message never does.
    boolean isOver =
        request.call.getOrigin().hasEnvelope()
            ? !(outcome instanceof Outcome.Unavailable)
            : outcome instanceof Outcome.Returned;
    if (isOver || request.callLog.getAppliedCount() == 0) {
      saved.delete(rowOf(request));
    } else if (hasChanged) {
      write(request, saved);
    }
  }

  /**
   * The caller will not repeat its call under this key.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  static void release(String key, TurnState state) {
    // The host may yet finish a called turn by itself.
    if (state.get(rowOf(key)) != null && !UnfinishedTurns.isOf(key, state)) {
      state.delete(rowOf(key));
    }
  }

  /** An alarm that is cleared leaves its row behind, but the next one of its name replaces that. */
  private static ByteString rowOf(Request request) {
    return request.alarm != null
        ? rowOf(StateKeys.ALARMS_CALL_LOG, request.alarm.name())
        : rowOf(request.savedWorkKey());
  }

  private static ByteString rowOf(String key) {
    return rowOf(StateKeys.CALL_LOG, key);
  }

  private static ByteString rowOf(byte kind, String name) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(Hashes.of(name)).flip());
  }
}

package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.StateKeys;
import io.tenure.wire.UnfinishedTurn;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What the earlier attempts at a turn have saved for the next one. This is the only class that
 * reads and writes call logs.
 *
 * <p>A client's call has its log in its key's record. The others are in these rows, where each hash
 * has 8 bytes:
 *
 * <pre>
 * e0 hash  CallLog of an alarm. The hash is of its name
 * f5       UnfinishedTurn, which has what 0af4bc01 told a hook
 * f6 hash  CallLog of any other turn. The hash is of its key
 * </pre>
 */
public final class EarlierAttempts {
  private static final ByteString UNFINISHED_TURN =
      ByteString.copyFrom(new byte[] {StateKeys.UNFINISHED_TURN});

  private CallLog log;
  private boolean isAheadOfSaved;

  /** The rows that go once the turn is over. */
  private final Set<ByteString> rows;

  EarlierAttempts(CallLog log, List<ByteString> rows) {
    this.log = log;
    this.rows = new LinkedHashSet<>(rows);
  }

  /**
   * What earlier attempts have stored of the request's turn, or null if they have stored nothing.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  static EarlierAttempts read(CallingRequest request, TurnState state) {
    String key = request.isSavedWork() ? request.keys().getKey() : "";
    if (key.isEmpty()) {
      KeyRecord record = request.earlierAttempt();
      return record.hasCallLog() ? new EarlierAttempts(record.getCallLog(), List.of()) : null;
    }
    ByteString row = rowOf(request);
    CallLog log =
        parse(CallLog.parser(), state.get(row))
            .filter(it -> it.getCallKey().equals(key))
            .orElse(null);
    if (unfinishedTurn(state, key).isPresent()) {
      return new EarlierAttempts(
          log != null ? log : CallLog.getDefaultInstance(), List.of(row, UNFINISHED_TURN));
    }
    return log == null ? null : new EarlierAttempts(log, List.of(row));
  }

  /** What the hook with this key was told before it began its calls. */
  public static Optional<CallAnswer> inputOfHook(TurnState state, String key) {
    return unfinishedTurn(state, key)
        .filter(UnfinishedTurn::hasHook)
        .map(it -> StoredAnswers.answerIn(it.getHook().getAnswer()));
  }

  /**
   * Whether a log that outlives a deletion quotes an answer, as only those of 0af4bc01 do. All
   * others have only hashes and times.
   */
  public static boolean haveLoggedAnswers(TurnState state) {
    ByteString from = ByteString.copyFrom(new byte[] {StateKeys.CALL_LOG});
    ByteString to = ByteString.copyFrom(new byte[] {StateKeys.CALL_LOG + 1});
    return state.range(from, to, Integer.MAX_VALUE, /* downwards= */ false).stream()
        .flatMap(row -> parse(CallLog.parser(), row.getValue()).stream())
        .anyMatch(log -> log.getAnsweredCount() > 0);
  }

  /** The caller will not repeat its call under this key. Returns the calls that it had led to. */
  static List<KeyedCall> release(String key, TurnState state) {
    ByteString row = state.get(rowOf(StateKeys.CALL_LOG, key));
    if (row != null) {
      state.delete(rowOf(StateKeys.CALL_LOG, key));
    }
    return parse(CallLog.parser(), row)
        .filter(it -> it.getCallKey().equals(key))
        .map(CallLog::getOwnCallsList)
        .orElse(List.of());
  }

  CallLog log() {
    return log;
  }

  /** Changes the log in memory only, so it must be safe to lose the change. */
  void amend(CallLog.Builder next) {
    isAheadOfSaved = needsSaving(next);
    log = next.build();
  }

  boolean needsSaving(CallLog.Builder next) {
    return isAheadOfSaved || !next.build().equals(log);
  }

  /** Puts the log into its row, or else into the next record of the request's key. */
  void save(CallLog.Builder next, CallingRequest request, TurnState state) {
    log = next.setRevision(log.getRevision() + 1).build();
    isAheadOfSaved = false;
    if (request.isSavedWork()) {
      rows.add(rowOf(request));
      state.put(
          rowOf(request),
          log.toBuilder().setCallKey(request.keys().getKey()).build().toByteString());
    } else {
      request.noteCallLog(log);
    }
  }

  void deleteRows(TurnState state) {
    rows.forEach(state::delete);
  }

  private static Optional<UnfinishedTurn> unfinishedTurn(TurnState state, String key) {
    return parse(UnfinishedTurn.parser(), state.get(UNFINISHED_TURN))
        .filter(it -> it.getCallKey().equals(key));
  }

  /** A row that cannot be read tells nothing. */
  private static <T> Optional<T> parse(Parser<T> parser, ByteString row) {
    try {
      return row == null ? Optional.empty() : Optional.of(parser.parseFrom(row));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private static ByteString rowOf(CallingRequest savedWork) {
    return savedWork.alarm() != null
        ? rowOf(StateKeys.ALARMS_CALL_LOG, savedWork.alarm().name())
        : rowOf(StateKeys.CALL_LOG, savedWork.keys().getKey());
  }

  private static ByteString rowOf(byte kind, String name) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(Hashes.of(name)).flip());
  }
}

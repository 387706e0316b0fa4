package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Call;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An alarm, a hook or a message may be tried again long after the key window, as when an old backup
 * is restored. So the callee of a plain call keeps a copy of the key's record among its own rows,
 * until the caller releases it. The copy is read only once the key has expired. This is a stored
 * format:
 *
 * <pre>
 * f4 key        KeyRecord
 * f4 key "." n  KeyRecord with only the next piece of a large result, for n from 1
 * </pre>
 *
 * <p>Like the rows of an outbox, these outlive the object's deletion, but not its erasure.
 */
public final class KeptAnswers {
  private static final ByteString PREFIX = ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER});

  /** {@link CallKeys} makes no other keys for saved work. */
  private static final int KEY_LENGTH = 32;

  /** It bounds the commit that a peer can ask for, and is far above the calls of one turn. */
  private static final int MOST_RELEASED = 1_000;

  private static final int PIECE_BYTES = Limits.VALUE_BYTES;

  private KeptAnswers() {}

  public static boolean areKeptFor(Call call) {
    return call.getOrigin().getIsSavedWork() && call.getKey().length() == KEY_LENGTH;
  }

  /** The names of the rows that hold an answer of this size. */
  static List<String> rowNames(String key, int valueBytes) {
    return IntStream.range(0, Math.max(1, Math.ceilDiv(valueBytes, PIECE_BYTES)))
        .mapToObj(piece -> nameOf(key, piece))
        .toList();
  }

  /** Adds the copy of the record that the turn commits, if it needs one. */
  public static void addTo(TurnState turn, Call call, KeyRecord record) {
    if (areKeptFor(call)) {
      addCopy(turn, call, record);
    }
  }

  /**
   * Adds the copy of a result that is being repeated, if an older host has recorded it without one.
   */
  public static void addIfMissing(TurnState turn, Call call, KeyRecord first) {
    if (first.getStatus() == Status.OK && !first.hasCallNumber() && areKeptFor(call)) {
      addCopy(turn, call, first);
    }
  }

  private static void addCopy(TurnState turn, Call call, KeyRecord record) {
    ByteString value = record.getValue();
    List<String> names = rowNames(call.getKey(), value.size());
    for (int piece = 0; piece < names.size(); piece++) {
      KeyRecord.Builder row = piece == 0 ? record.toBuilder() : KeyRecord.newBuilder();
      int from = piece * PIECE_BYTES;
      row.setValue(value.substring(from, Math.min(from + PIECE_BYTES, value.size())));
      row.setIsContinued(piece < names.size() - 1);
      turn.put(rowOf(names.get(piece)), row.build().toByteString());
    }
  }

  /**
   * What is known of a key that has expired. A row that cannot be read tells nothing.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  public static FoundKey find(TurnState state, Call call) {
    KeyRecord first = read(state, call.getKey());
    KeyRecord last = first;
    ByteString value = ByteString.EMPTY;
    for (int next = 1; last != null && value.size() <= Limits.RESULT_BYTES; next++) {
      value = value.concat(last.getValue());
      if (!last.getIsContinued()) {
        return FoundKey.newBuilder()
            .setRecord(first.toBuilder().setValue(value).clearIsContinued())
            .build();
      }
      last = read(state, nameOf(call.getKey(), next));
    }
    return FoundKey.newBuilder().setExpired(true).build();
  }

  /** The turn that drops the answers which the caller has released, and passes that on. */
  public static void release(Call call, CallingObject callee, Turn turn) {
    List<String> names =
        call.getOrigin().getReleasedAnswersList().stream()
            .filter(name -> name.length() <= 2 * KEY_LENGTH)
            .limit(MOST_RELEASED)
            .toList();
    List<KeyedCall> further = new ArrayList<>();
    for (String name : names) {
      KeyRecord row = name.length() == KEY_LENGTH ? read(turn, name) : null;
      if (row != null && row.getIsContinued()) {
        // A caller whose call has timed out does not know the answer's size.
        turn.clear(rowOf(name + "."), rowOf(name + "/"));
      }
      turn.delete(rowOf(name));
      further.addAll(EarlierAttempts.release(name, turn));
    }
    new SpentAnswers(callee).passOn(turn, further);
  }

  /** For an erasure, which also withdraws the keys' own results. A repeat finds its key expired. */
  public static void withdrawAll(TurnState turn) {
    turn.clear(PREFIX, ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER + 1}));
  }

  private static KeyRecord read(TurnState state, String name) {
    ByteString row = state.get(rowOf(name));
    try {
      KeyRecord record = row == null ? null : KeyRecord.parseFrom(row);
      return record == null || record.getStatus() == Status.UNRECOGNIZED ? null : record;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static String nameOf(String key, int piece) {
    return piece == 0 ? key : key + "." + piece;
  }

  private static ByteString rowOf(String name) {
    return PREFIX.concat(ByteString.copyFromUtf8(name));
  }
}

package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.TurnPlan;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Call;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;

/**
 * An alarm, a hook or a message may be tried again long after the key window, as when an old backup
 * is restored. So the callee keeps a copy of the key's record among its own rows, until the caller
 * releases it. The copy is read only once the key has expired. This is a stored format:
 *
 * <pre>
 * f4 key  KeyRecord
 * </pre>
 *
 * <p>Like the rows of an outbox, these outlive the object's deletion.
 */
public final class KeptAnswers {
  private static final ByteString PREFIX = ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER});

  /** {@link CallKeys} makes no other keys for saved work. */
  private static final int KEY_LENGTH = 32;

  /** It bounds the commit that a peer can ask for, and is far above the calls of one turn. */
  private static final int MOST_RELEASED = 1_000;

  private static final FoundKey EXPIRED = FoundKey.newBuilder().setExpired(true).build();

  private KeptAnswers() {}

  public static boolean areKeptFor(Call call) {
    return call.getOrigin().getIsSavedWork() && call.getKey().length() == KEY_LENGTH;
  }

  /** Adds the copy of the commit's key record, if it needs one. */
  public static void addTo(Commit.Builder commit, Call call) {
    if (commit.hasKey() && areKeptFor(call)) {
      Entry.Builder row = Entry.newBuilder().setKey(rowOf(call.getKey()));
      // An answer that is too large for a row must still take the place of an earlier one.
      if (commit.getKey().getValue().size() <= Limits.VALUE_BYTES) {
        row.setValue(commit.getKey().toByteString());
      }
      commit.addWrites(row);
    }
  }

  /**
   * What is known of a key that has expired. A row that cannot be read tells nothing.
   *
   * @throws TurnState.NotLoaded if the row has to be fetched first
   */
  public static FoundKey find(TurnState state, Call call) {
    ByteString row = state.get(rowOf(call.getKey()));
    try {
      KeyRecord record = row == null ? null : KeyRecord.parseFrom(row);
      return record == null || record.getStatus() == Status.UNRECOGNIZED
          ? EXPIRED
          : FoundKey.newBuilder().setRecord(record).build();
    } catch (InvalidProtocolBufferException _) {
      return EXPIRED;
    }
  }

  /** The turn that drops the answers which the caller has released. */
  public static TurnPlan release(Call call) {
    return turn -> {
      call.getOrigin().getReleasedKeysList().stream()
          .filter(key -> key.length() == KEY_LENGTH)
          .limit(MOST_RELEASED)
          .forEach(key -> turn.delete(rowOf(key)));
      return Reply.newBuilder().setStatus(Status.OK);
    };
  }

  private static ByteString rowOf(String key) {
    return PREFIX.concat(ByteString.copyFromUtf8(key));
  }
}

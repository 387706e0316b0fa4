package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.legacy.ParkedLetters;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.StateKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Cancels effects for one run of a turn, by marking their rows in the outbox. The mark is an
 * ordinary write. So it commits or rolls back with the turn and its transaction, any later owner
 * finds it, and it goes when the effect's row does.
 */
public final class Cancellations {
  public static final CallAnswer ANSWER =
      new CallAnswer.Failed("cancelled", "the effect was cancelled");

  private final OutboxRows rows;

  /** The stored effects that can still be cancelled, by their keys. */
  private final Map<String, OutboxItem> stored = new HashMap<>();

  /** Reads the outbox, and so may throw {@link TurnState.NotLoaded}. */
  public Cancellations(TurnState turn) {
    rows = new OutboxRows(turn);
    OutboxHead head = rows.head();
    for (OutboxItem item :
        rows.items(head.getEmptyAtNumber(), head.getLastNumber(), head.getItems())) {
      if (item.getReceiver().isEmpty() && !item.getIsCancelled() && !ParkedLetters.includes(item)) {
        stored.put(item.getEffectKey(), item);
      }
    }
  }

  /** {@code posted} is what this turn has sent and started, which has no rows yet. */
  public boolean cancel(String key, List<Outgoing> posted, IntConsumer admitWrite) {
    OutboxItem item = stored.remove(key);
    if (item != null) {
      admitWrite.accept(item.getSerializedSize());
      rows.replace(item.toBuilder().setIsCancelled(true).build());
      return true;
    }
    for (int i = posted.size() - 1; i >= 0; i--) {
      if (posted.get(i) instanceof Outgoing.Effect it && it.key().equals(key)) {
        posted.set(i, new Outgoing.Effect(key, it.className(), it.json(), /* isCancelled= */ true));
        return !it.isCancelled();
      }
    }
    return false;
  }

  /**
   * Tells the numbers of the items that a commit marks, as far as they are at most {@code upTo}.
   */
  public static void forEachIn(Commit commit, long upTo, LongConsumer cancelled) {
    for (Entry write : commit.systemWrites().reversed()) {
      ByteString key = write.getKey();
      if (key.byteAt(0) == StateKeys.OUTBOX_ITEM && write.hasValue()) {
        long number = OutboxRows.numberIn(key);
        if (number <= upTo
            && OutboxRows.parse(OutboxItem.parser(), write.getValue()).getIsCancelled()) {
          cancelled.accept(number);
        }
      }
    }
  }
}

package io.tenure.store.shard.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.legacy.NarrowCheck;
import io.tenure.wire.Batch;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Commit;
import io.tenure.wire.CommitKey;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lengths;
import io.tenure.wire.Operations;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.RareParts;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import io.tenure.wire.UnreadableRecordException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks the form of a host's batch. Hosts run application code, so a batch may hold anything, and
 * what is once in the log is applied by every replica, and again after every restart.
 *
 * <p>There are two checks. The leader makes the strict one before it logs a batch, and that one may
 * change from version to version. Every replica makes the {@link NarrowCheck} as it applies one.
 */
public final class BatchCheck {
  /** A turn's writes, result and messages fit, and the log entry still fits into a frame. */
  private static final int LARGEST_BATCH_BYTES = 56 << 20;

  /** The answer, which describes each claimed lease, has to fit into a frame too. */
  private static final int MOST_OPERATIONS = 8 << 10;

  /** The answer has the result under each. An honest batch is full before it has so many. */
  private static final int MOST_KEYS_OF_CLAIMS = 8 << 10;

  /** They stay in the lease, and so are part of the answer to each claim. */
  private static final int LARGEST_STRIKES_BYTES = 4 << 10;

  /**
   * An object clears one range for each of its stored maps. A store's work grows with the square of
   * this number, and a batch of a million ranges would stop every replica for an hour. Honest hosts
   * keep to the same number.
   */
  private static final int MOST_RANGES_PER_OBJECT = 1 << 10;

  /** As in a UUIDv7. */
  private static final long LATEST_MILLIS = 1L << 48;

  private BatchCheck() {}

  /** The strict check. Returns the batch's operations, or null if it must not be logged. */
  public static List<Step> stepsIfSound(Batch batch) {
    if (batch.getSerializedSize() > LARGEST_BATCH_BYTES || batch.getOldOperationsCount() > 0) {
      return null;
    }
    List<Step> steps;
    try {
      steps = Operations.checked(batch, MOST_OPERATIONS);
    } catch (UnreadableRecordException _) {
      return null;
    }
    return all(steps, BatchCheck::mayBeLogged) && clearsFewRanges(steps) && claimsNameFewKeys(steps)
        ? steps
        : null;
  }

  private static boolean claimsNameFewKeys(List<Step> steps) {
    int count = 0;
    for (Step step : steps) {
      List<String> keys = step.other().getClaim().getKeysList();
      count += keys.size();
      if (count > MOST_KEYS_OF_CLAIMS || !all(keys, key -> Keys.timeOf(key) != Keys.NO_TIME)) {
        return false;
      }
    }
    return true;
  }

  private static boolean clearsFewRanges(List<Step> steps) {
    Map<String, Set<KeyRange>> cleared = new HashMap<>();
    for (Step step : steps) {
      List<KeyRange> clears = step.isCommit() ? step.commit().rare().getClearsList() : List.of();
      if (clears.size() > MOST_RANGES_PER_OBJECT) {
        return false;
      } else if (!clears.isEmpty()) {
        Set<KeyRange> ranges = cleared.computeIfAbsent(step.object(), _ -> new HashSet<>());
        if (ranges.addAll(clears) && ranges.size() > MOST_RANGES_PER_OBJECT) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean mayBeLogged(Step step) {
    if (!step.isCommit()) {
      return !NarrowCheck.hasNoKind(step.other()) && Lengths.fits(step.object());
    }
    Commit commit = step.commit();
    RareParts rare = commit.rare();
    for (Commit.Parts write = commit.parts(); write.nextWrite(); ) {
      if (!Lengths.fitsStateKey(write.keyEnd() - write.keyStart())) {
        return false;
      }
    }
    return Lengths.fits(step.bytes(), step.nameStart(), step.nameEnd())
        && rare.getStrikes().getSerializedSize() <= LARGEST_STRIKES_BYTES
        && all(commit.systemWrites(), BatchCheck::mayBeLogged)
        && all(rare.getClearsList(), it -> Lengths.fits(it.getFrom()) && Lengths.fits(it.getTo()))
        && (!commit.hasKey() || mayBeLogged(commit.key()));
  }

  private static boolean mayBeLogged(CommitKey key) {
    return (key.isPacked() || Lengths.fits(key.text()))
        && Status.forNumber(key.statusValue()) != null
        && isTime(key.recordedMillis())
        && mayBeLogged(key.rest());
  }

  private static boolean isTime(long millis) {
    return millis >= 0 && millis < LATEST_MILLIS;
  }

  /** The object's next host reads the lasting rows on its loop, and not in a turn. */
  private static boolean mayBeLogged(Entry write) {
    ByteString key = write.getKey();
    if (key.startsWith(StateKeys.END) || !NarrowCheck.canBeIndexed(write)) {
      return false;
    }
    return switch (key.byteAt(0)) {
      case StateKeys.OUTBOX_ITEM ->
          !write.hasValue() || holds(write.getValue(), OutboxItem.parser(), it -> isSound(key, it));
      case StateKeys.LAST_SENT, StateKeys.LAST_RECEIVED ->
          holds(write.getValue(), ChannelPosition.parser(), it -> isKnown(it.getFailure()));
      case StateKeys.KEPT_ANSWER ->
          !write.hasValue() || holds(write.getValue(), KeyRecord.parser(), BatchCheck::mayBeLogged);
      default -> true;
    };
  }

  private static boolean mayBeLogged(KeyRecord record) {
    return Lengths.fits(record.getKey())
        && Lengths.fits(record.getMarkerKey())
        && Lengths.fits(record.getTokenMarkerKey())
        && isKnown(record.getStatus())
        && isTime(record.getRecordedMillis())
        && record.getFiledMillis() == 0;
  }

  private static boolean isSound(ByteString key, OutboxItem item) {
    return key.size() == 1 + Long.BYTES
        && key.substring(1).asReadOnlyByteBuffer().getLong() == item.getId().getNumber()
        && Lengths.fits(item.getReceiver())
        && (item.getReceiver().isEmpty() || item.getReceiver().contains("/"));
  }

  private static boolean isKnown(Status status) {
    return status != Status.UNRECOGNIZED;
  }

  private static <T> boolean holds(ByteString row, Parser<T> parser, Predicate<T> isSound) {
    try {
      return isSound.test(parser.parseFrom(row));
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** This runs for every write on every replica, so it makes no stream. */
  private static <T> boolean all(List<T> items, Predicate<T> isSound) {
    for (int i = 0; i < items.size(); i++) {
      if (!isSound.test(items.get(i))) {
        return false;
      }
    }
    return true;
  }
}

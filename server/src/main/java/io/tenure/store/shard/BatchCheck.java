package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.wire.Batch;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Commit;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lengths;
import io.tenure.wire.Operation;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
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
 * change from version to version. Every replica makes the narrow one as it applies a batch. That
 * one must never change, or replicas of two versions would come to different states.
 */
final class BatchCheck {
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

  /** The strict check. */
  static boolean mayBeLogged(Batch batch) {
    return batch.getOperationsCount() <= MOST_OPERATIONS
        && batch.getSerializedSize() <= LARGEST_BATCH_BYTES
        && all(batch.getOperationsList(), BatchCheck::mayBeLogged)
        && clearsFewRanges(batch)
        && claimsNameFewKeys(batch);
  }

  private static boolean claimsNameFewKeys(Batch batch) {
    int count = 0;
    for (Operation operation : batch.getOperationsList()) {
      List<String> keys = operation.getClaim().getKeysList();
      count += keys.size();
      if (count > MOST_KEYS_OF_CLAIMS || !all(keys, key -> Keys.timeOf(key) != Keys.NO_TIME)) {
        return false;
      }
    }
    return true;
  }

  private static boolean clearsFewRanges(Batch batch) {
    Map<String, Set<KeyRange>> cleared = new HashMap<>();
    for (Operation operation : batch.getOperationsList()) {
      List<KeyRange> clears = operation.getCommit().getClearsList();
      if (clears.size() > MOST_RANGES_PER_OBJECT) {
        return false;
      } else if (!clears.isEmpty()) {
        Set<KeyRange> ranges = cleared.computeIfAbsent(operation.getObject(), _ -> new HashSet<>());
        if (ranges.addAll(clears) && ranges.size() > MOST_RANGES_PER_OBJECT) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * The narrow check, for logs that were written before there was a strict one. It fails only a
   * batch that no earlier version could apply. It passes one with an operation of a later version,
   * which has to stop the replica, because other replicas may have applied it.
   */
  static boolean canBeApplied(LoggedBatch batch) {
    return all(batch.steps(), BatchCheck::canBeApplied)
        || batch.outline().getOperationsList().stream().anyMatch(BatchCheck::isOfALaterVersion);
  }

  private static boolean isOfALaterVersion(Operation operation) {
    return hasNoKind(operation) && !operation.getUnknownFields().asMap().isEmpty();
  }

  private static boolean hasNoKind(Operation operation) {
    return operation.getKindCase() == Operation.KindCase.KIND_NOT_SET;
  }

  private static boolean canBeApplied(LoggedBatch.Step step) {
    return step.commit() == null
        ? !hasNoKind(step.other())
        : all(step.commit().writes(), it -> canBeIndexed(it.key(), it.hasValue(), it.value()));
  }

  /** The {@link AlarmIndex} and the {@link DeadLetterIndex} read these rows. */
  private static boolean canBeIndexed(ByteString key, boolean hasValue, ByteString value) {
    if (key.equals(StateKeys.ALARMS)) {
      return !hasValue || value.size() >= Long.BYTES;
    }
    if (key.equals(StateKeys.DEAD_LETTER_HEAD)) {
      return holds(value, DeadLetterHead.parser(), _ -> true);
    }
    return !key.equals(StateKeys.OUTBOX_HEAD) || holds(value, OutboxHead.parser(), _ -> true);
  }

  private static boolean mayBeLogged(Operation operation) {
    Commit commit = operation.getCommit();
    return !hasNoKind(operation)
        && Lengths.fits(operation.getObject())
        && commit.getStrikes().getSerializedSize() <= LARGEST_STRIKES_BYTES
        && all(commit.getWritesList(), BatchCheck::mayBeLogged)
        && all(commit.getClearsList(), it -> Lengths.fits(it.getFrom()) && Lengths.fits(it.getTo()))
        && mayBeLogged(commit.getKey());
  }

  /** The object's next host reads the lasting rows on its loop, and not in a turn. */
  private static boolean mayBeLogged(Entry write) {
    ByteString key = write.getKey();
    if (!Lengths.fits(key)
        || key.startsWith(StateKeys.END)
        || !canBeIndexed(key, write.hasValue(), write.getValue())) {
      return false;
    }
    return switch (key.isEmpty() ? 0 : key.byteAt(0)) {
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
        && record.getRecordedMillis() >= 0
        && record.getRecordedMillis() < LATEST_MILLIS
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

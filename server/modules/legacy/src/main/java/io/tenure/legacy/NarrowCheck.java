package io.tenure.legacy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.Entry;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.StateKeys;
import java.util.List;

/**
 * The check of a logged batch, for logs that were written before leaders checked strictly. It must
 * never change, or replicas of two versions would come to different states.
 *
 * <p>It runs for every write on every replica, so its usual way makes no stream or iterator.
 */
public final class NarrowCheck {
  private NarrowCheck() {}

  /**
   * Fails only a batch that no earlier version could apply. It passes one with an operation of a
   * later version, which has to stop the replica, because other replicas may have applied it.
   */
  public static boolean canBeApplied(List<Step> steps) {
    for (int i = 0; i < steps.size(); i++) {
      if (!canBeApplied(steps.get(i))) {
        return steps.stream().map(Step::other).anyMatch(NarrowCheck::isOfALaterVersion);
      }
    }
    return true;
  }

  private static boolean canBeApplied(Step step) {
    if (!step.isCommit()) {
      return !hasNoKind(step.other());
    }
    List<Entry> writes = step.commit().systemWrites();
    for (int i = 0; i < writes.size(); i++) {
      if (!canBeIndexed(writes.get(i))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isOfALaterVersion(Operation operation) {
    return hasNoKind(operation) && !operation.getUnknownFields().asMap().isEmpty();
  }

  public static boolean hasNoKind(Operation operation) {
    return operation.getKindCase() == Operation.KindCase.KIND_NOT_SET;
  }

  /** A shard's indexes of alarms and of dead letters read these rows. */
  public static boolean canBeIndexed(Entry write) {
    ByteString key = write.getKey();
    ByteString value = write.getValue();
    if (key.equals(StateKeys.ALARMS)) {
      return !write.hasValue() || value.size() >= Long.BYTES;
    }
    if (key.equals(StateKeys.DEAD_LETTER_HEAD)) {
      return parses(value, DeadLetterHead.parser());
    }
    return !key.equals(StateKeys.OUTBOX_HEAD) || parses(value, OutboxHead.parser());
  }

  private static boolean parses(ByteString row, Parser<?> parser) {
    try {
      var _ = parser.parseFrom(row);
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}

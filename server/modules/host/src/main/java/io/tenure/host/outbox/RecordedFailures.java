package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Envelope;
import io.tenure.wire.FailedMessage;
import io.tenure.wire.MessageId;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The failures that a receiver remembers of one sender's messages.
 *
 * <p>A copy of a message that has had its turn is answered as applied, unless its failure is
 * recorded here. So a failure must stay until the sender has durably dealt with it. The sender says
 * that it has by marking a later message as its oldest.
 *
 * <p>A sender's hook must hear of a failure before the next message is applied, so that message
 * waits. A failure that will only become a dead letter needs no such pause. Several of those are
 * recorded, and the sender deals with them together.
 */
record RecordedFailures(ChannelPosition position) {
  /** Every message rewrites the row, so it is kept small. This holds some dozens of failures. */
  private static final int MOST_BYTES = 8 << 10;

  /** Whether this message, which follows the last one, must wait for the sender's word. */
  boolean holdUp(Envelope next) {
    return hasLastFailed()
        && !(next.getMayFollowFailure() && position.getSerializedSize() <= MOST_BYTES);
  }

  Optional<FailedMessage> of(MessageId id) {
    return all().stream().filter(failure -> failure.getId().equals(id)).findAny();
  }

  /** Gives the position that follows this message's turn what it must still know of failures. */
  void carryOver(Envelope message, ChannelPosition.Builder next) {
    List<FailedMessage> failures = all();
    if (message.getIsOldest() && !failures.isEmpty()) {
      next.setLastSettledFailure(failures.getLast().getId());
    } else {
      next.setLastSettledFailure(position.getLastSettledFailure()).addAllEarlierFailures(failures);
    }
  }

  ChannelPosition withoutReasons() {
    ByteString erased = ByteString.copyFromUtf8("its receiver has been erased since it failed");
    ChannelPosition.Builder bare = position.toBuilder();
    if (hasLastFailed()) {
      bare.setFailure(Status.OBJECT_FAILED).setFailureDetail(erased);
    }
    bare.getEarlierFailuresBuilderList()
        .forEach(it -> it.setStatus(Status.OBJECT_FAILED).setDetail(erased));
    return bare.build();
  }

  private boolean hasLastFailed() {
    return position.getFailure() != Status.STATUS_UNKNOWN;
  }

  private List<FailedMessage> all() {
    if (!hasLastFailed()) {
      return position.getEarlierFailuresList();
    }
    List<FailedMessage> failures = new ArrayList<>(position.getEarlierFailuresList());
    failures.add(
        FailedMessage.newBuilder()
            .setId(position.getLast())
            .setStatus(position.getFailure())
            .setDetail(position.getFailureDetail())
            .build());
    return failures;
  }
}

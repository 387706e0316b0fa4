package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A turn that takes the oldest messages to one receiver out of the outbox, and keeps those that
 * have failed as dead letters. It spares a sender without a hook a {@link Completion} and a round
 * for each failure, so a receiver that refuses everything does not fill that sender's outbox.
 */
final class RoundSettlement implements TurnPlan {
  record Answered(OutboxItem message, CallAnswer answer) {
    boolean hasFailed() {
      return !(answer instanceof CallAnswer.Returned);
    }
  }

  private final OutboxDispatcher outbox;
  private final ChannelPosition before;
  private final List<Answered> messages;
  private List<Answered> settled = List.of();

  /** The position is the stored one, which is just before the first of the messages. */
  RoundSettlement(OutboxDispatcher outbox, ChannelPosition before, List<Answered> messages) {
    this.outbox = outbox;
    this.before = before;
    this.messages = messages;
  }

  /**
   * Passes on those that have durably left the outbox. The turn stops at a failure for which the
   * dead letters have no room, and may be turned away, so there may be none.
   */
  void run(Consumer<List<Answered>> then) {
    outbox.enqueue("outbox()", this, _ -> then.accept(settled));
  }

  @Override
  public Reply.Builder prepare(Turn turn) {
    var rows = new OutboxRows(turn);
    List<OutboxItem> removed = new ArrayList<>();
    List<DeadLetter> kept = new ArrayList<>();
    ChannelPosition position = before;
    for (Answered each : messages) {
      if (each.hasFailed()) {
        DeadLetter letter =
            outbox.deadLetters.letterOf(withPayload(each.message, rows), each.answer);
        if (!new DeadLetterRows(turn).add(letter, outbox.context.layout())) {
          break;
        }
        kept.add(letter);
      }
      removed.add(each.message);
      position = Channel.after(position, each.message);
    }
    if (!removed.isEmpty()) {
      rows.remove(removed);
      rows.putSentTo(removed.getFirst().getReceiver(), position);
    }
    // Everything has been read, so the turn can no longer be cut short.
    outbox.deadLetters.logKept(kept);
    settled = messages.subList(0, removed.size());
    return Reply.newBuilder().setStatus(Status.OK);
  }

  private OutboxItem withPayload(OutboxItem message, OutboxRows rows) {
    ByteString json = outbox.payloads.of(message);
    return json == null
        ? rows.rowOf(message)
        : message.toBuilder().clearPayloadBytes().setJson(json).build();
  }
}

package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.host.calls.StoredAnswers;
import io.tenure.host.outbox.DeadLetterRows;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Call;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes of presence that have failed, and have neither taken effect nor become dead letters
 * since. This is a stored format:
 *
 * <pre>
 * fd 00 epoch number  the DeadLetter that the change is to become
 * </pre>
 *
 * <p>Only the activation that has saved a change tries it again. After the next one's first change
 * it would no longer add up, so that activation makes it a dead letter.
 */
final class SavedChanges {
  private static final Logger log = LoggerFactory.getLogger(SavedChanges.class);
  private static final int LETTERS_PER_TURN = 256;
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(5);

  private final RoomOwner activation;
  private final Context context;
  private int openHandovers;

  SavedChanges(RoomOwner activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
  }

  /** Whether some change is on its way to the dead letters. */
  boolean isBusy() {
    return openHandovers > 0;
  }

  /** It reads nothing, so it can be part of the commit of the turn that has failed. */
  void save(Turn turn, long number, ByteString arguments, Outcome failure) {
    CallAnswer answer =
        Objects.requireNonNull(Replies.answerIn(Replies.of(failure).build()), "a final answer");
    OutboxItem.Builder item =
        OutboxItem.newBuilder()
            .setIsPresenceChange(true)
            .setReceiver(activation.object())
            .setMethod(ObjectType.PRESENCE_HOOK)
            .setJson(arguments);
    save(
        turn,
        number,
        DeadLetter.newBuilder()
            .setItem(item)
            .setFailure(StoredAnswers.of(answer))
            .setFailedMillis(context.loop().wallMillis())
            .build());
  }

  void save(Turn turn, long number, DeadLetter letter) {
    turn.put(keyOf(activation.epoch(), number), letter.toByteString());
  }

  void remove(Turn turn, long number) {
    turn.delete(keyOf(activation.epoch(), number));
  }

  void giveUp(long number) {
    new Handover(keyOf(activation.epoch(), number), keyOf(activation.epoch(), number + 1)).start();
  }

  void giveUpThoseOfEarlierOwners() {
    new Handover(StateKeys.SAVED_PRESENCE, keyOf(activation.epoch(), 0)).start();
  }

  private static ByteString keyOf(long epoch, long number) {
    ByteBuffer suffix = ByteBuffer.allocate(2 * Long.BYTES).putLong(epoch).putLong(number);
    return StateKeys.SAVED_PRESENCE.concat(ByteString.copyFrom(suffix.flip()));
  }

  /** Turns that move a range of the rows to the dead letters, as these have room. */
  private final class Handover implements TurnPlan {
    private final ByteString from;
    private final ByteString to;
    private int moved;
    private boolean isDone;

    Handover(ByteString from, ByteString to) {
      this.from = from;
      this.to = to;
    }

    void start() {
      openHandovers++;
      context.loop().execute(this::enqueue);
    }

    private void enqueue() {
      if (!activation.isClosed()) {
        moved = 0;
        Call call = Call.newBuilder().setObject(activation.object()).setMethod("outbox()").build();
        activation.enqueue(call, this, _ -> ended());
      }
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      var rows = turn.range(from, to, LETTERS_PER_TURN, /* downwards= */ false);
      int count = 0;
      for (var row : rows) {
        DeadLetter letter = OutboxRows.parse(DeadLetter.parser(), row.getValue());
        if (!new DeadLetterRows(turn).add(letter, context.layout())) {
          break;
        }
        turn.delete(row.getKey());
        count++;
      }
      // Everything has been read, so the turn can no longer be cut short.
      moved = count;
      isDone = count == rows.size() && count < LETTERS_PER_TURN;
      if (count > 0) {
        log.warn(
            "{} keeps {} of its changes of presence as dead letters, because onPresence has failed"
                + " for them; see ./tenure dead-letters",
            activation.printableName(),
            count);
      }
      return Replies.ok();
    }

    private void ended() {
      if (isDone) {
        openHandovers--;
      } else {
        context.loop().after(moved > 0 ? 0 : PAUSE_AFTER_REFUSAL.toNanos(), this::enqueue);
      }
    }
  }
}

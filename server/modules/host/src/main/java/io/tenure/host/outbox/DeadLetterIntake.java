package io.tenure.host.outbox;

import io.tenure.host.calls.StoredAnswers;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.legacy.ParkedLetters;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the failed items of one outbox into {@linkplain DeadLetterRows dead letters}.
 *
 * <p>It also moves {@link ParkedLetters} there, as the outbox comes upon them.
 */
final class DeadLetterIntake {
  private static final Logger log = LoggerFactory.getLogger(DeadLetterIntake.class);

  private static final int LETTERS_PER_TURN = 64;
  private static final int BYTES_PER_TURN = 1 << 20;

  private final OutboxDispatcher outbox;
  private final ArrayDeque<OutboxItem> parked = new ArrayDeque<>(0);
  private boolean isUnparking;

  DeadLetterIntake(OutboxDispatcher outbox) {
    this.outbox = outbox;
  }

  /**
   * Keeps a failed item, which must have its payload. The caller then takes it out of the outbox in
   * the same turn. If there is no room, this returns false and writes nothing.
   */
  boolean keep(Turn turn, OutboxItem item, CallAnswer failure) {
    DeadLetter letter = letterOf(item, failure);
    if (!new DeadLetterRows(turn).add(letter, outbox.context.layout())) {
      logFailure(
          letter, "It waits until some of the object's dead letters are resent or discarded");
      return false;
    }
    logKept(List.of(letter));
    return true;
  }

  DeadLetter letterOf(OutboxItem item, CallAnswer failure) {
    return DeadLetter.newBuilder()
        .setItem(item)
        .setFailure(StoredAnswers.of(failure))
        .setFailedMillis(outbox.context.loop().wallMillis())
        .build();
  }

  /** Logs one line for the letters of one turn. */
  void logKept(List<DeadLetter> letters) {
    if (!letters.isEmpty()) {
      String others = letters.size() == 1 ? "" : ", with %d more".formatted(letters.size() - 1);
      logFailure(letters.getFirst(), "It is kept as a dead letter" + others);
    }
  }

  /** The item's row must be durable. */
  void addParked(OutboxItem item) {
    parked.add(item);
  }

  /** Starts to move the parked letters. */
  void tick() {
    if (!isUnparking && !parked.isEmpty()) {
      isUnparking = true;
      var plan = new Unparking();
      outbox.enqueue("outbox()", plan, _ -> plan.ended());
    }
  }

  /** The reason may quote a user's data, which no erasure could take out of a log. */
  private void logFailure(DeadLetter letter, String outcome) {
    OutboxItem item = letter.getItem();
    String what =
        item.getReceiver().isEmpty()
            ? "its effect " + item.getEffectClass()
            : "its message " + item.getMethod() + " to " + item.getReceiver();
    log.warn(
        "{}",
        OutboxDispatcher.printable(
            "%s has no hook to hear that %s failed. %s; see ./tenure dead-letters"
                .formatted(outbox.object(), what, outcome)));
  }

  /** A turn that moves the oldest parked letters out of the outbox, as far as there is room. */
  private final class Unparking implements TurnPlan {
    private int moved;

    @Override
    public Reply.Builder prepare(Turn turn) {
      var rows = new OutboxRows(turn);
      int count = 0;
      long bytes = 0;
      for (OutboxItem item : parked) {
        if (count == LETTERS_PER_TURN
            || bytes >= BYTES_PER_TURN
            || !new DeadLetterRows(turn).add(letterIn(item, rows), outbox.context.layout())) {
          break;
        }
        rows.remove(List.of(item));
        count++;
        bytes += OutboxRows.bytesOf(item);
      }
      moved = count;
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private static DeadLetter letterIn(OutboxItem item, OutboxRows rows) {
      return OutboxRows.parse(DeadLetter.parser(), rows.rowOf(item).getJson());
    }

    /** Either it was turned away, or what it did is durable. */
    void ended() {
      isUnparking = false;
      for (int i = 0; i < moved; i++) {
        outbox.forget(parked.remove());
      }
      if (moved > 0) {
        tick();
      }
    }
  }
}

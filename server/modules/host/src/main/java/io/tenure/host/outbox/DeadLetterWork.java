package io.tenure.host.outbox;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterPage;
import io.tenure.wire.DeadLetterRequest;
import io.tenure.wire.DeadLetterRequest.Action;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A turn in which an operator lists, discards or resends some of an object's dead letters. It runs
 * none of the object's code, so it also serves an object that is deleted or quarantined, or whose
 * type is gone.
 *
 * <p>A request is safe to repeat without an idempotency key. It names letters by their numbers,
 * which are never used again, so a repeat finds them gone. A resent message that fails again
 * becomes a new letter, beyond the range of that request.
 *
 * <p>One turn takes a page of the range, and says where the next page starts.
 */
public record DeadLetterWork(OutboxOwner activation, Call call) implements TurnPlan {
  /** The object's calls wait while a page is loaded. */
  private static final int PAGE_LETTERS = 256;

  private static final int PAGE_BYTES = 1 << 20;

  @Override
  public Reply.Builder prepare(Turn turn) {
    try {
      return serve(DeadLetterRequest.parseFrom(call.getArguments()), turn);
    } catch (InvalidProtocolBufferException _) {
      return Replies.error(Status.BAD_REQUEST, "the request for dead letters is malformed");
    }
  }

  private Reply.Builder serve(DeadLetterRequest request, Turn turn) {
    var rows = new DeadLetterRows(turn);
    if (!rows.head().getIsFull() && activation.outbox().hasLettersToMove(turn)) {
      return Replies.error(Status.OVERLOADED, "the object's dead letters are still being upgraded");
    }
    long lastNumber = rows.head().getLastNumber();
    if (request.getAction() != Action.LIST && request.getThroughNumber() > lastNumber) {
      // A repeat of such a request would take letters that nobody has seen.
      return Replies.error(
          Status.BAD_REQUEST,
          "the object has had no dead letter %d; its last id is %d"
              .formatted(request.getThroughNumber(), lastNumber));
    }
    List<DeadLetter> letters = pageOf(request, rows);
    if (request.getAction() == Action.RESEND && !letters.isEmpty()) {
      if (letters.stream().anyMatch(it -> it.getItem().getIsPresenceChange())
          && !activation.type().hasHook(ObjectType.PRESENCE_HOOK)) {
        return Replies.error(
            Status.BAD_REQUEST,
            "the type has no onPresence any more, so discard its letters that are changes of"
                + " presence");
      }
      letters = thoseThatFit(letters, new OutboxRows(turn).head(), rows.head().getIsFull());
      if (letters.isEmpty()) {
        return Replies.error(
            Status.OVERLOADED, "the object has too many unfinished messages and effects");
      }
    }
    DeadLetterPage.Builder page = DeadLetterPage.newBuilder();
    if (!letters.isEmpty()
        && rows.first(letters.getLast().getNumber(), request.getThroughNumber()).isPresent()) {
      page.setNextAfterNumber(letters.getLast().getNumber());
    }
    // Everything has been read, so the turn can no longer be cut short.
    switch (request.getAction()) {
      case LIST -> page.addAllLetters(letters);
      case DISCARD -> rows.removeAfter(request.getAfterNumber(), letters);
      case RESEND -> {
        rows.removeAfter(request.getAfterNumber(), letters);
        letters.forEach(letter -> resend(letter, turn));
      }
      case UNRECOGNIZED -> {
        return Replies.error(Status.BAD_REQUEST, "this host does not know that action");
      }
    }
    return Reply.newBuilder()
        .setStatus(Status.OK)
        .setValue(page.setHead(rows.head()).build().toByteString());
  }

  private void resend(DeadLetter letter, Turn turn) {
    if (letter.getItem().getIsPresenceChange()) {
      activation.resendPresence(turn, letter);
    } else {
      OutboxItem item = letter.getItem();
      boolean isEffect = item.getReceiver().isEmpty();
      activation.outbox().appendAgain(turn, item.toBuilder().setIsResent(isEffect).build());
    }
  }

  /** Letters are read one at a time, because each may be as large as the whole page. */
  private static List<DeadLetter> pageOf(DeadLetterRequest request, DeadLetterRows rows) {
    int limit = Math.clamp(request.getLimit(), 1, PAGE_LETTERS);
    List<DeadLetter> letters = new ArrayList<>();
    long after = request.getAfterNumber();
    for (long bytes = 0; letters.size() < limit && bytes < PAGE_BYTES; ) {
      Optional<DeadLetter> next = rows.first(after, request.getThroughNumber());
      if (next.isEmpty()) {
        break;
      }
      letters.add(next.get());
      after = next.get().getNumber();
      bytes += next.get().getSerializedSize();
    }
    return letters;
  }

  private static List<DeadLetter> thoseThatFit(
      List<DeadLetter> letters, OutboxHead outbox, boolean areLettersFull) {
    int count = 0;
    long bytes = 0;
    for (DeadLetter letter : letters) {
      bytes += letter.getItem().getJson().size();
      if (!OutboxAllowance.admitsResent(outbox, areLettersFull, count + 1, bytes)) {
        break;
      }
      count++;
    }
    return letters.subList(0, count);
  }
}

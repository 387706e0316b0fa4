package io.tenure.host.outbox;

import io.tenure.host.outbox.RoundSettlement.Answered;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.ReceiverLines;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Call;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Envelope;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sender's side of its messages to one receiver, which wait for no other receiver's.
 *
 * <p>This is go-back-N, in rounds. A round sends the oldest messages together, and waits for all
 * their answers. Those that were applied, up to the first that was not, are confirmed. The next
 * round starts from there. Confirmed messages leave the stored outbox a little later, and if a
 * failover comes first, they are merely sent again.
 */
final class Channel {
  private static final Logger log = LoggerFactory.getLogger(Channel.class);
  private static final int SMALLEST_ROUND = 16;
  private static final int LARGEST_ROUND = 256;
  private static final int ROUND_BYTES = 1 << 20;
  private static final int ATTEMPT_MILLIS = 9_000;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  final String receiver;

  private final OutboxDispatcher outbox;
  private final Backoff backoff;
  private final ArrayDeque<OutboxItem> unconfirmed = new ArrayDeque<>(1);
  private final List<OutboxItem> confirmed = new ArrayList<>(1);

  /** Just before the oldest unconfirmed message. */
  private ChannelPosition position;

  private int roundSize = SMALLEST_ROUND;

  /** It is in a round, waits for one, or deals with a failure. */
  private boolean isActive;

  private boolean wasLastRoundInVain;

  /** Null unless a round is open, or waits for the receiver's other senders. */
  private ReceiverLines.Place place;

  Channel(OutboxDispatcher outbox, String receiver, ChannelPosition position) {
    this.outbox = outbox;
    this.receiver = receiver;
    this.position = position;
    this.backoff = new Backoff(outbox.context, FIRST_PAUSE, LONGEST_PAUSE);
  }

  void add(OutboxItem message) {
    unconfirmed.add(message);
  }

  boolean isEmpty() {
    return unconfirmed.isEmpty() && confirmed.isEmpty();
  }

  /** Takes the confirmed messages out of the stored outbox. */
  void removeConfirmed(OutboxRows rows) {
    rows.remove(confirmed);
    rows.putSentTo(receiver, position);
    confirmed.forEach(outbox::forget);
    confirmed.clear();
  }

  /** Asks for a round, if there is a durable message to send. */
  void resume() {
    if (!isActive && !unconfirmed.isEmpty() && outbox.isDurable(unconfirmed.getFirst())) {
      isActive = true;
      outbox.requestRound(this);
    }
  }

  void startRound() {
    place = outbox.messaging.receiverLines.placeFor(receiver, wasLastRoundInVain, this::fillRound);
    place.ask();
  }

  /** With how many senders it waits for the receiver. That is 0 unless it does. */
  int crowd() {
    return place == null ? 0 : place.crowd();
  }

  /** The activation has ended. */
  void close() {
    if (place != null) {
      place.leave();
    }
  }

  private void fillRound() {
    List<OutboxItem> round = new ArrayList<>();
    int bytes = 0;
    for (OutboxItem message : unconfirmed) {
      if (round.size() == roundSize || bytes >= ROUND_BYTES || !outbox.isDurable(message)) {
        break;
      }
      round.add(message);
      bytes += OutboxRows.bytesOf(message);
    }
    outbox.payloads.withAll(round, () -> send(round));
  }

  private void send(List<OutboxItem> round) {
    List<Call> calls = new ArrayList<>();
    ChannelPosition before = position;
    boolean mayFollowFailure = false;
    for (OutboxItem message : round) {
      calls.add(callFor(message, before, /* isOldest= */ calls.isEmpty(), mayFollowFailure));
      mayFollowFailure = becomesDeadLetter(message);
      before = after(before, message);
    }
    var replies = new Reply[calls.size()];
    long sentNanos = outbox.context.nanoTime();
    int[] missing = {replies.length};
    for (int i = 0; i < replies.length; i++) {
      int index = i;
      outbox.messaging.router.route(
          calls.get(i),
          outbox::maySend,
          reply -> {
            replies[index] = reply;
            if (--missing[0] == 0 && !outbox.isClosed()) {
              round.forEach(outbox.payloads::idle);
              long tookNanos = outbox.context.nanoTime() - sentNanos;
              endRound(List.of(replies), tookNanos);
              outbox.roundEnded(tookNanos);
            }
          });
    }
  }

  /** Whether it does if it fails. No code need then run before the next message is applied. */
  private boolean becomesDeadLetter(OutboxItem message) {
    return !message.getExpectsHook() && !outbox.type().hasHook(ObjectType.UNDELIVERED_HOOK);
  }

  private Call callFor(
      OutboxItem message, ChannelPosition before, boolean isOldest, boolean mayFollowFailure) {
    Envelope.Builder envelope =
        Envelope.newBuilder()
            .setId(message.getId())
            .setPrevious(before.getLast())
            .setCountBefore(before.getCount())
            .setIsOldest(isOldest)
            .setMayFollowFailure(mayFollowFailure)
            .setStage(message.getStage())
            .setIsUnchecked(message.getIsUnchecked())
            .setHasChainedKeys(message.getHasChainedKeys())
            .setHasNamedKeys(message.getHasNamedKeys())
            .setHasNewIds(message.getHasNewIds())
            .setWaitsForJar(outbox.shardMillis() < message.getWaitsForJarUntilMillis())
            .setOutboxFill(outbox.fill());
    return Call.newBuilder()
        .setObject(receiver)
        .setMethod(message.getMethod())
        .setArguments(outbox.payloads.of(message))
        .setTimeLeftMillis(ATTEMPT_MILLIS)
        .setOrigin(ObjectOrigin.newBuilder().setObject(outbox.object()).setEnvelope(envelope))
        .build();
  }

  private void endRound(List<Reply> replies, long tookNanos) {
    int count = 0;
    while (count < replies.size() && confirm(replies.get(count))) {
      count++;
    }
    wasLastRoundInVain = count == 0 && !isFailure(replies.getFirst());
    if (wasLastRoundInVain) {
      place.endedInVain();
    } else {
      place.served(tookNanos);
    }
    place = null;
    roundSize = Math.clamp(2L * count, SMALLEST_ROUND, LARGEST_ROUND);
    if (count > 0) {
      backoff.reset();
      outbox.confirmed(this);
    }
    if (count < replies.size() && isFailure(replies.get(count))) {
      List<Reply> rest = replies.subList(count, replies.size());
      // The stored position must not pass a message that is still stored.
      outbox.afterBookkeeping(() -> dealWithFailure(rest));
    } else if (count > 0) {
      carryOn();
    } else {
      backoff.pauseBefore(this::carryOn);
    }
  }

  /** Returns whether the reply lets the oldest message go. */
  private boolean confirm(Reply reply) {
    if (reply.getStatus() == Status.OUTCOME_FORGOTTEN) {
      // An owner that has been replaced, and does not know it yet, may get this answer too.
      long number = position.getCount() + 1;
      outbox.onceConfirmationsAreSaved(() -> reportForgotten(number));
    } else if (reply.getStatus() == Status.OK) {
      outbox.messaging.delivered.increment();
    } else {
      return false;
    }
    confirmed.add(unconfirmed.removeFirst());
    position = after(position, confirmed.getLast());
    return true;
  }

  private void reportForgotten(long number) {
    outbox.messaging.gaps.increment();
    log.error(
        "Message {} from {} to {} has had its turn, but the receiver no longer knows whether it"
            + " refused it. Their states are of different moments, as after a restore",
        number,
        OutboxDispatcher.printable(outbox.object()),
        OutboxDispatcher.printable(receiver));
  }

  /** The receiver has recorded these, so no copy of the message can succeed. */
  private static boolean isFailure(Reply reply) {
    return switch (reply.getStatus()) {
      case REJECTED, OBJECT_FAILED, BAD_REQUEST, UNKNOWN_TYPE, UNKNOWN_METHOD -> true;
      default -> false;
    };
  }

  /**
   * Takes the replies to the unconfirmed messages of a round, of which the first has failed. The
   * next round waits until the outcome is durable, because it lets the receiver forget the
   * failures.
   */
  private void dealWithFailure(List<Reply> replies) {
    Runnable singly = () -> handBack(unconfirmed.getFirst(), Replies.answerIn(replies.getFirst()));
    List<Answered> answered = answeredWithoutHook(replies);
    if (answered.isEmpty()) {
      singly.run();
      return;
    }
    new RoundSettlement(outbox, position, answered)
        .run(
            settled -> {
              if (settled.isEmpty()) {
                singly.run();
              } else {
                roundSize =
                    Math.clamp(roundSize + 2L * settled.size(), SMALLEST_ROUND, LARGEST_ROUND);
                carryOnAfter(settled);
              }
            });
  }

  /** The oldest messages that have had their turn, and that no hook need hear of. */
  private List<Answered> answeredWithoutHook(List<Reply> replies) {
    List<Answered> answered = new ArrayList<>();
    Iterator<OutboxItem> messages = unconfirmed.iterator();
    for (Reply reply : replies) {
      OutboxItem message = messages.next();
      if (reply.getStatus() != Status.OK && !(isFailure(reply) && becomesDeadLetter(message))) {
        break;
      }
      answered.add(new Answered(message, Replies.answerIn(reply)));
    }
    return answered;
  }

  private void handBack(OutboxItem message, CallAnswer failure) {
    ChannelPosition next = after(position, message);
    new Completion(outbox, message, failure, rows -> rows.putSentTo(receiver, next))
        .run(() -> carryOnAfter(List.of(new Answered(message, failure))));
  }

  /** These were the oldest unconfirmed messages, and have left the stored outbox. */
  private void carryOnAfter(List<Answered> settled) {
    for (Answered each : settled) {
      (each.hasFailed() ? outbox.messaging.undelivered : outbox.messaging.delivered).increment();
      position = after(position, each.message());
      outbox.forget(unconfirmed.removeFirst());
    }
    outbox.dropIfEmpty(this);
    backoff.reset();
    carryOn();
  }

  private void carryOn() {
    isActive = false;
    resume();
  }

  static ChannelPosition after(ChannelPosition before, OutboxItem message) {
    return ChannelPosition.newBuilder()
        .setLast(message.getId())
        .setCount(before.getCount() + 1)
        .build();
  }
}

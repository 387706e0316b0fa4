package io.tenure.host.outbox;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Messaging;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Violation;
import io.tenure.wire.Call;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Envelope;
import io.tenure.wire.FailedMessage;
import io.tenure.wire.MessageId;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiver's side of one message. For each sender the receiver keeps the id of the last message
 * that has had its turn, and changes it in that same turn. That row never expires, so a copy is
 * recognised however late it comes.
 *
 * <p>The row also says which messages have failed: see {@link RecordedFailures}.
 */
public final class IncomingMessage {
  private static final Logger log = LoggerFactory.getLogger(IncomingMessage.class);
  private static final Comparator<MessageId> ORDER =
      comparingLong(MessageId::getEpoch).thenComparingLong(MessageId::getNumber);

  private static final int MOST_SENDERS_TO_ERASE = 4096;

  private final Messaging messaging;
  private final String receiver;
  private final String sender;
  private final Envelope envelope;
  private boolean isLoadedAhead;
  private ChannelPosition position;

  public IncomingMessage(Messaging messaging, Call call) {
    this.messaging = messaging;
    this.receiver = call.getObject();
    this.sender = call.getOrigin().getObject();
    this.envelope = call.getOrigin().getEnvelope();
  }

  /**
   * Returns the reply, or null if the message's method is to run. A message that names an unknown
   * type or method comes with that mistake. Unless the message is to wait for another jar, that is
   * recorded like any failure, or such a jar might yet apply a copy.
   */
  public Reply.Builder prepare(Turn turn, Reply.Builder mistake) {
    position = new OutboxRows(turn).receivedFrom(sender);
    if (ORDER.compare(envelope.getId(), position.getLast()) <= 0) {
      messaging.duplicates.increment();
      return earlierOutcome();
    }
    if (!envelope.getIsOldest()
        && (!followsLast() || new RecordedFailures(position).holdUp(envelope))) {
      return Replies.error(Status.POSTPONED, "an earlier message has to be dealt with first");
    }
    if (mistake != null && envelope.getWaitsForJar()) {
      var why = new Violation(OutboxDispatcher.printable(mistake.getValue().toStringUtf8()));
      return Replies.error(Status.POSTPONED, messaging.misfits.waitForJar(why, receiver).detail());
    }
    if (mistake != null) {
      advance(turn, mistake);
    }
    return mistake;
  }

  /** The key that {@link #prepare} will read, or null if it has been asked for once already. */
  public ByteString rowToLoadAhead() {
    return isLoadedAhead ? null : OutboxRows.keyOfReceivedFrom(sender);
  }

  public ByteString takeRowToLoadAhead() {
    isLoadedAhead = true;
    return OutboxRows.keyOfReceivedFrom(sender);
  }

  public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
    advance(turn, outcome instanceof Outcome.Returned ? reply.clearValue() : reply);
  }

  /**
   * For an erasure. Each failure stays one, and says no more than this. Returns the key from which
   * another turn has to go on, which is empty after the last sender.
   */
  public static ByteString forgetReasonsOfFailures(Turn turn, ByteString from) {
    var rows = new OutboxRows(turn).received(from, MOST_SENDERS_TO_ERASE + 1);
    for (Map.Entry<ByteString, ByteString> row : rows) {
      ChannelPosition stored = OutboxRows.parse(ChannelPosition.parser(), row.getValue());
      ChannelPosition bare = new RecordedFailures(stored).withoutReasons();
      if (!bare.equals(stored)) {
        turn.put(row.getKey(), bare.toByteString());
      }
    }
    return rows.size() <= MOST_SENDERS_TO_ERASE ? ByteString.EMPTY : rows.getLast().getKey();
  }

  public OutboxAllowance outboxAllowance() {
    return OutboxAllowance.forMessageIn(envelope);
  }

  public String callKey() {
    return "message %s %s %s"
        .formatted(envelope.getId().getEpoch(), envelope.getId().getNumber(), sender);
  }

  private Reply.Builder earlierOutcome() {
    Optional<FailedMessage> failure = new RecordedFailures(position).of(envelope.getId());
    if (failure.isPresent()) {
      return Reply.newBuilder()
          .setStatusValue(failure.get().getStatusValue())
          .setValue(failure.get().getDetail());
    }
    // Only a sender that was restored from a backup can still be waiting for one of these.
    boolean isForgotten = ORDER.compare(envelope.getId(), position.getLastSettledFailure()) <= 0;
    return Reply.newBuilder().setStatus(isForgotten ? Status.OUTCOME_FORGOTTEN : Status.OK);
  }

  private void advance(Turn turn, Reply.Builder reply) {
    if (!followsLast()) {
      reportGap();
    }
    ChannelPosition.Builder next =
        ChannelPosition.newBuilder()
            .setLast(envelope.getId())
            .setCount(envelope.getCountBefore() + 1);
    new RecordedFailures(position).carryOver(envelope, next);
    if (reply.getStatus() != Status.OK) {
      next.setFailure(reply.getStatus()).setFailureDetail(reply.getValue());
    }
    new OutboxRows(turn).putReceivedFrom(sender, next.build());
  }

  private boolean followsLast() {
    return envelope.getPrevious().equals(position.getLast());
  }

  /** Nothing could fill the gap, so to wait would only stop the two objects for good. */
  private void reportGap() {
    messaging.gaps.increment();
    log.error(
        "There is a gap in the messages from {} to {}: the sender has sent {}, and the receiver has"
            + " had {}. Their states are of different moments, as after a restore. Delivery goes on",
        OutboxDispatcher.printable(sender),
        OutboxDispatcher.printable(receiver),
        envelope.getCountBefore(),
        position.getCount());
  }
}

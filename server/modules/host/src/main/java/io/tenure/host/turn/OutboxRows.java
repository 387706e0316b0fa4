package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.MessageId;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Where messages and effects lie among an object's keys. This is a stored format.
 *
 * <pre>
 * f0           OutboxHead
 * f1 number    OutboxItem: a message or an effect that is not finished
 * f2 receiver  ChannelPosition: the last message to it that has left the outbox
 * f3 sender    ChannelPosition: the last message from it that has had its turn
 * f4 key       see KeptAnswers
 * f5, f6       see EarlierAttempts
 * f7 to f9     see TransactionRows
 * fa           see DeadLetterRows
 * fd 08        see StepRows
 * fd 4b        see Erasure
 * fd 4c        see SpentAnswers
 * </pre>
 *
 * <p>All of them outlive the object's deletion. Any read may throw {@link TurnState.NotLoaded}.
 */
public record OutboxRows(TurnState state) {

  private static final byte ITEM = StateKeys.OUTBOX_ITEM;
  private static final byte SENT = StateKeys.LAST_SENT;
  private static final byte RECEIVED = StateKeys.LAST_RECEIVED;

  /**
   * How long after it was sent a message may wait for a jar that fits it, rather than fail. That
   * leaves time to finish a rolling upgrade, or to follow a rollback with a mended jar.
   */
  private static final Duration WAIT_FOR_JAR = Duration.ofDays(1);

  public OutboxHead head() {
    return parse(OutboxHead.parser(), state.get(StateKeys.OUTBOX_HEAD));
  }

  /** The row for what a turn of this type has sent or started. */
  public static OutboxItem.Builder rowFor(
      Outgoing item, int stage, ObjectType type, long nowMillis) {
    OutboxItem.Builder row = OutboxItem.newBuilder().setJson(item.json()).setStage(stage);
    switch (item) {
      case Outgoing.Message it -> {
        row.setReceiver(it.receiver()).setMethod(it.method()).setIsUnchecked(!it.fitsOwnJar());
        if (it.fitsOwnJar() && !type.hasHook(ObjectType.UNDELIVERED_HOOK)) {
          row.setWaitsForJarUntilMillis(nowMillis + WAIT_FOR_JAR.toMillis());
        }
      }
      case Outgoing.Effect it ->
          row.setEffectClass(it.className())
              .setEffectKey(it.key())
              .setIsCancelled(it.isCancelled());
    }
    return row.setExpectsHook(
        item instanceof Outgoing.Effect
            ? type.hasHook(ObjectType.EFFECT_HOOK)
            : type.hasHook(ObjectType.UNDELIVERED_HOOK));
  }

  /**
   * Adds the row under the next id. The wake-up counts only if the outbox was empty. Returns the
   * one that is stored.
   */
  public long append(OutboxItem.Builder row, long epoch, long wakeMillis) {
    OutboxHead.Builder head = head().toBuilder();
    if (head.getItems() == 0 || wakeMillis < head.getWakeMillis()) {
      head.setWakeMillis(wakeMillis);
    }
    long number = head.getLastNumber() + 1;
    row.setId(MessageId.newBuilder().setEpoch(epoch).setNumber(number));
    state.put(itemKey(number), row.build().toByteString());
    head.setLastNumber(number).setItems(head.getItems() + 1);
    putHead(head.setBytes(head.getBytes() + row.getJson().size()));
    return head.getWakeMillis();
  }

  /** The first items whose numbers are in (after, upTo]. */
  public List<OutboxItem> items(long after, long upTo, int limit) {
    return state
        .range(itemKey(after + 1), itemKey(upTo + 1), limit, /* downwards= */ false)
        .stream()
        .map(row -> parse(OutboxItem.parser(), row.getValue()))
        .toList();
  }

  /** The stored form, with its payload, of an item that is still in the outbox. */
  public OutboxItem rowOf(OutboxItem item) {
    long number = item.getId().getNumber();
    return items(number - 1, number, 1).getFirst();
  }

  /** The item must be in the outbox, and keep its payload. */
  void replace(OutboxItem item) {
    state.put(itemKey(item.getId().getNumber()), item.toByteString());
  }

  public void remove(List<OutboxItem> items) {
    OutboxHead.Builder head = head().toBuilder();
    for (OutboxItem item : items) {
      state.delete(itemKey(item.getId().getNumber()));
      head.setItems(head.getItems() - 1).setBytes(head.getBytes() - bytesOf(item));
    }
    putHead(
        head.getItems() > 0
            ? head
            : head.clearWakeMillis().clearHasSteps().setEmptyAtNumber(head.getLastNumber()));
  }

  public void putHead(OutboxHead.Builder head) {
    state.put(StateKeys.OUTBOX_HEAD, head.build().toByteString());
  }

  /** Lets a turn that cannot read append to the outbox that had this head when the turn began. */
  public void putHeadUnlessWritten(OutboxHead found) {
    if (!(state instanceof Turn turn) || turn.writtenValueOf(StateKeys.OUTBOX_HEAD) == null) {
      putHead(found.toBuilder());
    }
  }

  public ChannelPosition sentTo(String receiver) {
    return parse(ChannelPosition.parser(), state.get(key(SENT, receiver)));
  }

  public void putSentTo(String receiver, ChannelPosition position) {
    state.put(key(SENT, receiver), position.toByteString());
  }

  public ChannelPosition receivedFrom(String sender) {
    return parse(ChannelPosition.parser(), state.get(keyOfReceivedFrom(sender)));
  }

  public void putReceivedFrom(String sender, ChannelPosition position) {
    state.put(keyOfReceivedFrom(sender), position.toByteString());
  }

  /** The rows of the senders that have had a message's turn, from this key on. */
  public List<Map.Entry<ByteString, ByteString>> received(ByteString from, int limit) {
    return state.range(from, key((byte) (RECEIVED + 1), ""), limit, /* downwards= */ false);
  }

  public static ByteString keyOfReceivedFrom(String sender) {
    return key(RECEIVED, sender);
  }

  static long numberIn(ByteString itemKey) {
    return itemKey.substring(1).asReadOnlyByteBuffer().getLong();
  }

  private static ByteString itemKey(long number) {
    return ByteString.copyFrom(ByteBuffer.allocate(9).put(ITEM).putLong(number).array());
  }

  private static ByteString key(byte kind, String object) {
    return ByteString.copyFrom(new byte[] {kind}).concat(ByteString.copyFromUtf8(object));
  }

  public static <T> T parse(Parser<T> parser, ByteString row) {
    try {
      return parser.parseFrom(row == null ? ByteString.EMPTY : row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a row of an outbox is damaged", e);
    }
  }

  /** The size of an item's payload, whether that is in the item or held apart. */
  public static int bytesOf(OutboxItem item) {
    return item.getJson().size() + item.getPayloadBytes();
  }
}

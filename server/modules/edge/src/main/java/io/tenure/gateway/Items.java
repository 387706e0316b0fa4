package io.tenure.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Events;
import io.tenure.wire.FieldCount;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.Invitation;
import io.tenure.wire.Pace;
import io.tenure.wire.PassedOn;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.Suspended;
import io.tenure.wire.Unsubscribe;
import io.tenure.wire.WayLost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages in one {@link Carried}, each with the address at the other end of its way.
 *
 * <p>An item has the length of that node's id (1 byte), the id, the mailbox (4), the kind (1), the
 * length of the message (4) and the message. Numbers are little-endian. Events that differ from the
 * item before them only in their subscription have nothing but that. So an owner sends each event
 * once to a gateway, however many sites listen there.
 */
public final class Items {
  /** No more are sent together, and no more are taken. */
  static final int MOST = 256;

  private static final int HEADER_BYTES = 10;
  private static final int SAME_EVENTS = 0;

  /** A message's kind is its place here, from 1. */
  private static final List<Message> KINDS =
      List.of(
          Call.getDefaultInstance(),
          Reply.getDefaultInstance(),
          Events.getDefaultInstance(),
          Unsubscribe.getDefaultInstance(),
          Ping.getDefaultInstance(),
          PassedOn.getDefaultInstance(),
          WayLost.getDefaultInstance(),
          ClaimAhead.getDefaultInstance(),
          Pace.getDefaultInstance(),
          PresenceReport.getDefaultInstance(),
          PresenceView.getDefaultInstance(),
          Suspended.getDefaultInstance(),
          Invitation.getDefaultInstance());

  /** Takes messages that follow each other, and that have the same other end. */
  public interface Taker {
    void take(Address otherEnd, List<Message> messages);
  }

  private final List<Address> otherEnds = new ArrayList<>();
  private final List<Message> messages = new ArrayList<>();
  private int bytes;

  void add(Address otherEnd, Message message) {
    otherEnds.add(otherEnd);
    messages.add(message);
    bytes += HEADER_BYTES + otherEnd.node().length() + bytesOf(messages.size() - 1);
  }

  int count() {
    return messages.size();
  }

  int bytes() {
    return bytes;
  }

  private int bytesOf(int index) {
    Message message = messages.get(index);
    if (repeatsEvents(index)) {
      return Long.BYTES;
    }
    return message instanceof FlatMessage flat ? flat.recordBytes() : message.getSerializedSize();
  }

  /** Whether this would add only its address and subscription. */
  boolean wouldRepeat(Message message) {
    return !messages.isEmpty() && areSameEvents(message, messages.getLast());
  }

  private boolean repeatsEvents(int index) {
    return index > 0 && areSameEvents(messages.get(index), messages.get(index - 1));
  }

  /** All subscriptions share one list of a turn's events. */
  @SuppressWarnings("ReferenceEquality")
  static boolean areSameEvents(Message one, Message other) {
    return one instanceof Events events
        && other instanceof Events before
        && events.getDataList() == before.getDataList()
        && events.getFirst() == before.getFirst()
        && events.getFollowsDeletion() == before.getFollowsDeletion()
        && events.isPlain()
        && before.isPlain();
  }

  Carried toCarried(Carried.Leg leg) {
    return toCarried(leg, new LargeEvents());
  }

  Carried toCarried(Carried.Leg leg, LargeEvents largeEvents) {
    int large = indexOfLargeEvents();
    ByteString shared =
        large < 0 ? ByteString.EMPTY : largeEvents.afterSubscription((Events) messages.get(large));
    byte[] encoded = new byte[bytes - shared.size()];
    var out = CodedOutputStream.newInstance(encoded);
    int sharedAt = encoded.length;
    try {
      for (int i = 0; i < messages.size(); i++) {
        write(i, i == large, out);
        sharedAt = i == large ? out.getTotalBytesWritten() : sharedAt;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.checkNoSpaceLeft();
    ByteString own = UnsafeByteOperations.unsafeWrap(encoded);
    ByteString all =
        large < 0 ? own : own.substring(0, sharedAt).concat(shared).concat(own.substring(sharedAt));
    return Carried.newBuilder().setLeg(leg).setItems(all).build();
  }

  /** It is -1 if there are none. Only their repeats can follow them. */
  private int indexOfLargeEvents() {
    int last = messages.size() - 1;
    while (repeatsEvents(last)) {
      last--;
    }
    return bytes >= Bundler.FULL_BYTES
            && messages.get(last) instanceof Events events
            && events.recordBytes() >= Bundler.FULL_BYTES
        ? last
        : -1;
  }

  private void write(int index, boolean isShared, CodedOutputStream out) throws IOException {
    // A node's id is short, and in ASCII.
    String node = otherEnds.get(index).node();
    out.writeRawByte(node.length());
    for (int i = 0; i < node.length(); i++) {
      out.writeRawByte(node.charAt(i));
    }
    out.writeFixed32NoTag(otherEnds.get(index).mailbox());
    Message message = messages.get(index);
    boolean repeats = repeatsEvents(index);
    out.writeRawByte(repeats ? SAME_EVENTS : kindOf(message));
    out.writeFixed32NoTag(bytesOf(index));
    if (repeats || isShared) {
      out.writeFixed64NoTag(((Events) message).getSubscription());
    } else if (message instanceof FlatMessage flat) {
      flat.writeRecord(out);
    } else {
      message.writeTo(out);
    }
  }

  private static int kindOf(Message message) {
    for (int i = 0; i < KINDS.size(); i++) {
      if (KINDS.get(i).getClass() == message.getClass()) {
        return i + 1;
      }
    }
    throw new IllegalArgumentException("no gateway carries a " + message.getClass());
  }

  /**
   * Gives the taker all of the messages, or none if any is malformed or may not travel on this leg.
   * The addresses name this gateway.
   *
   * @return whether they were sound
   */
  public static boolean open(Carried carried, String gateway, Taker taker) {
    var items = new Items();
    try {
      items.read(carried, gateway);
    } catch (IOException _) {
      return false;
    }
    int count = items.count();
    for (int first = 0, end = 1; first < count; end++) {
      if (end == count || !items.otherEnds.get(end).equals(items.otherEnds.get(first))) {
        // A copy of a part, since a view would keep the other messages in memory, uncounted.
        taker.take(
            items.otherEnds.get(first),
            end - first == count
                ? items.messages
                : List.copyOf(items.messages.subList(first, end)));
        first = end;
      }
    }
    return true;
  }

  private void read(Carried carried, String gateway) throws IOException {
    ByteBuffer in = carried.getItems().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    while (in.hasRemaining()) {
      byte[] node = new byte[Byte.toUnsignedInt(in.get())];
      require(in.remaining() >= node.length + HEADER_BYTES - 1 && count() < MOST);
      in.get(node);
      for (byte character : node) {
        require(character > 0);
      }
      otherEnds.add(new Address(new String(node, US_ASCII), in.getInt(), gateway));
      int kind = in.get();
      int length = in.getInt();
      require(kind >= 0 && kind <= KINDS.size() && length >= 0 && length <= in.remaining());
      // Decoding is bounded for each message, so only the last may follow so much.
      require(bytes < Bundler.FULL_BYTES || kind == SAME_EVENTS);
      Message message = parse(kind, in.slice(in.position(), length));
      require(LegRules.permit(carried.getLeg(), otherEnds.getLast(), message));
      messages.add(message);
      in.position(in.position() + length);
      bytes += length;
    }
  }

  private Message parse(int kind, ByteBuffer body) throws IOException {
    if (kind == SAME_EVENTS) {
      require(body.remaining() == Long.BYTES && count() > 0);
      require(messages.getLast() instanceof Events);
      long subscription = body.order(ByteOrder.LITTLE_ENDIAN).getLong();
      return ((Events) messages.getLast()).forSubscription(subscription);
    }
    Message example = KINDS.get(kind - 1);
    return switch (example) {
      case Call _ -> Call.readRecord(body);
      case Reply _ -> Reply.readRecord(body);
      case Events _ -> Events.readRecord(body);
      default -> {
        FieldCount.check(body, example.getDescriptorForType());
        yield example.getParserForType().parseFrom(CodedInputStream.newInstance(body));
      }
    };
  }

  private static void require(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("a carried message is malformed, or forbidden");
    }
  }
}

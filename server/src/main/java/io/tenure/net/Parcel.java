package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls, replies and events that one loop has made for one {@link Mailbox} of its own process.
 * They change threads together, so the two cores write to shared memory once for all of them.
 *
 * <p>These messages are never encoded, so they are weighed by their payloads alone. Only those with
 * lists, which are rare, are measured in full.
 */
final class Parcel {
  /** Roughly what a message takes beside its payload, with its name, method and key. */
  private static final int MESSAGE_BYTES = 768;

  final Address from;
  final Mailbox to;
  final List<Message> messages = new ArrayList<>();
  private long bytes;

  Parcel(Address from, Mailbox to) {
    this.from = from;
    this.to = to;
  }

  static boolean takes(Message message) {
    return message instanceof Call || message instanceof Reply || message instanceof Events;
  }

  void add(Message message) {
    messages.add(message);
    bytes += MESSAGE_BYTES + payloadBytes(message);
  }

  /** An estimate of the heap that its messages take. */
  long bytes() {
    return bytes;
  }

  private static long payloadBytes(Message message) {
    if (message instanceof Events it && it.getDataCount() == 1 && it.getDirectCount() == 0) {
      return it.getData(0).size();
    }
    return DecodedSize.of(message);
  }
}

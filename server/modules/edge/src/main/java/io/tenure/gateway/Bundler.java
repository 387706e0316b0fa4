package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.Events;
import io.tenure.wire.Outbox;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gathers a pass's messages for one leg into a {@link Carried} for each receiver. Nothing waits
 * beyond the pass, neither here nor on the link.
 */
final class Bundler {
  /** So much fills dozens of packets, and gains nothing from further company. */
  static final int FULL_BYTES = 64 << 10;

  private final Outbox outbox;
  private final Carried.Leg leg;
  private final EndOfPass sending;
  private final Map<Address, Items> waiting = new LinkedHashMap<>();
  private final LargeEvents largeEvents = new LargeEvents();

  Bundler(Loop loop, Outbox outbox, Carried.Leg leg) {
    this.outbox = outbox;
    this.leg = leg;
    this.sending = new EndOfPass(loop, this::sendAll);
  }

  /** {@code to} is the end of this leg. */
  void add(Address to, Address otherEnd, Message message) {
    Items items = waiting.computeIfAbsent(to, _ -> new Items());
    if (items.bytes() >= FULL_BYTES && !items.wouldRepeat(message)) {
      sendTo(to);
      items = waiting.computeIfAbsent(to, _ -> new Items());
    }
    items.add(otherEnd, message);
    // A full bundle still takes further subscriptions to its last events.
    if (items.count() == Items.MOST
        || (items.bytes() >= FULL_BYTES && !(message instanceof Events))) {
      sendTo(to);
    } else {
      sending.request();
    }
  }

  /** See {@link Outbox#hasRoomFor}. Too little waits here to matter. */
  boolean hasRoomFor(Address to, int messageBytes) {
    return messageBytes <= Limiter.SMALL_BYTES || outbox.hasRoomFor(to, messageBytes);
  }

  private void sendAll() {
    // A receiver on this thread may make the loop send again.
    while (!waiting.isEmpty()) {
      sendTo(waiting.keySet().iterator().next());
    }
    largeEvents.forget();
  }

  private void sendTo(Address to) {
    outbox.send(to, waiting.remove(to).toCarried(leg, largeEvents));
  }
}

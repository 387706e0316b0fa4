package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Holds a loop's messages until it has done the work that is waiting. A receiver that got each as
 * it was made would wake, deal with it, and be asleep again before the next. What goes to another
 * loop of this process travels in a {@link Parcel}. Only the loop's own tasks may send.
 */
public final class GatheringOutbox implements Outbox {
  /** During a long pass, the receivers should be working too. */
  static final int MOST_GATHERED = 64;

  /** A mailbox judges its room once for each parcel, so this is how far one can overfill it. */
  private static final int PARCEL_BYTES = 256 << 10;

  private final Loop loop;
  private final Address from;
  private final Outbox outbox;
  private final IntFunction<Receiver> localReceivers;

  /** Each sends one message or one parcel. */
  private final ArrayDeque<Runnable> sendings = new ArrayDeque<>();

  /** The parcels that may take further messages without changing their order. */
  private final List<Parcel> open = new ArrayList<>();

  private final Runnable endOfPass = this::endPass;
  private int gathered;
  private boolean scheduled;

  /** {@code localReceivers} gives this process's receiver for a mailbox's number, or null. */
  public GatheringOutbox(
      Loop loop, Address from, Outbox outbox, IntFunction<Receiver> localReceivers) {
    this.loop = loop;
    this.from = from;
    this.outbox = outbox;
    this.localReceivers = localReceivers;
  }

  @Override
  public void send(Address to, Message message) {
    // A batch has done its gathering already, and every write in it is waiting.
    if (message instanceof Batch) {
      outbox.send(to, message);
      return;
    }
    if (!to.node().equals(from.node()) || !pack(to, message)) {
      sendings.add(() -> outbox.send(to, message));
    }
    if (++gathered >= MOST_GATHERED) {
      sendAll();
    } else if (!scheduled) {
      scheduled = true;
      loop.atEndOfPass(endOfPass);
    }
  }

  @Override
  public boolean hasRoomFor(Address to, int messageBytes) {
    if (messageBytes > Limiter.SMALL_BYTES) {
      sendAll();
    }
    return outbox.hasRoomFor(to, messageBytes);
  }

  /** Returns false if this message for our own process has to go by itself. */
  private boolean pack(Address to, Message message) {
    Receiver receiver = Parcel.takes(message) ? localReceivers.apply(to.mailbox()) : null;
    if (receiver == null || !(receiver.receiverOf(message) instanceof Mailbox mailbox)) {
      open.clear();
      return false;
    }
    parcelFor(mailbox).add(message);
    return true;
  }

  private Parcel parcelFor(Mailbox mailbox) {
    for (int i = 0; i < open.size(); i++) {
      Parcel parcel = open.get(i);
      if (parcel.to.equals(mailbox) && parcel.bytes() < PARCEL_BYTES) {
        return parcel;
      }
    }
    var parcel = new Parcel(from, mailbox);
    open.add(parcel);
    sendings.add(() -> mailbox.receive(parcel));
    return parcel;
  }

  private void endPass() {
    scheduled = false;
    sendAll();
  }

  private void sendAll() {
    open.clear();
    gathered = 0;
    for (Runnable sending = sendings.poll(); sending != null; sending = sendings.poll()) {
      sending.run();
    }
  }
}

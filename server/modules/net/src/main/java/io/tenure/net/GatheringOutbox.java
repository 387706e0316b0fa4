package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Outbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a loop's messages until the end of its pass, and then sends those for one address together.
 * So they change threads together, and their receiver can take them stage by stage. Only the loop's
 * own tasks may send.
 */
public final class GatheringOutbox implements Outbox {
  /** During a long pass, the receivers should be working too. */
  static final int MOST_GATHERED = 64;

  /** Most passes send to few addresses, which are quicker to search than to hash. */
  private static final int MOST_SEARCHED = 4;

  private record Parcel(Address to, List<Message> messages) {}

  private final Outbox outbox;
  private final EndOfPass sending;
  private final List<Parcel> parcels = new ArrayList<>();

  /** The parcels beyond those that are searched. */
  private final Map<Address, Parcel> further = new HashMap<>();

  private int gathered;

  public GatheringOutbox(Loop loop, Outbox outbox) {
    this.outbox = outbox;
    this.sending = new EndOfPass(loop, this::sendGathered);
  }

  @Override
  public void send(Address to, Message message) {
    // A batch has done its gathering already, and every write in it is waiting.
    if (message instanceof Batch) {
      outbox.send(to, message);
      return;
    }
    parcelFor(to).messages.add(message);
    if (++gathered >= MOST_GATHERED) {
      sendGathered();
    } else {
      sending.request();
    }
  }

  @Override
  public boolean hasRoomFor(Address to, int messageBytes) {
    if (messageBytes > Limiter.SMALL_BYTES) {
      sendGathered();
    }
    return outbox.hasRoomFor(to, messageBytes);
  }

  private Parcel parcelFor(Address to) {
    for (int i = 0; i < Math.min(parcels.size(), MOST_SEARCHED); i++) {
      Parcel parcel = parcels.get(i);
      if (parcel.to.mailbox() == to.mailbox() && parcel.to.node().equals(to.node())) {
        return parcel;
      }
    }
    Parcel parcel = further.isEmpty() ? null : further.get(to);
    if (parcel == null) {
      parcel = new Parcel(to, new ArrayList<>());
      if (parcels.size() >= MOST_SEARCHED) {
        further.put(to, parcel);
      }
      parcels.add(parcel);
    }
    return parcel;
  }

  private void sendGathered() {
    // A receiver on this thread may make the loop send again.
    Parcel[] leaving = parcels.toArray(new Parcel[0]);
    parcels.clear();
    further.clear();
    gathered = 0;
    for (Parcel parcel : leaving) {
      outbox.sendAll(parcel.to, parcel.messages);
    }
  }
}

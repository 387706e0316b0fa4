package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Outbox;
import java.util.ArrayDeque;

/**
 * Holds a loop's messages until it has done the work that is waiting. A receiver that got each as
 * it was made would wake, deal with it, and be asleep again before the next. Only the loop's own
 * tasks may send.
 */
public final class GatheringOutbox implements Outbox {
  /** During a long pass, the receivers should be working too. */
  static final int MOST_GATHERED = 64;

  private record Letter(Address to, Message message) {}

  private final Loop loop;
  private final Outbox outbox;
  private final ArrayDeque<Letter> gathered = new ArrayDeque<>();
  private boolean scheduled;

  public GatheringOutbox(Loop loop, Outbox outbox) {
    this.loop = loop;
    this.outbox = outbox;
  }

  @Override
  public void send(Address to, Message message) {
    // A batch has done its gathering already, and every write in it is waiting. It only lets the
    // other loops of this thread finish theirs, so that the shard's thread wakes once for all.
    if (message instanceof Batch) {
      loop.executeFirst(() -> outbox.send(to, message));
      return;
    }
    gathered.add(new Letter(to, message));
    if (gathered.size() >= MOST_GATHERED) {
      sendAll();
    } else if (!scheduled) {
      scheduled = true;
      loop.execute(this::endPass);
    }
  }

  @Override
  public boolean hasRoomFor(Address to, int messageBytes) {
    if (messageBytes > Limiter.SMALL_BYTES) {
      sendAll();
    }
    return outbox.hasRoomFor(to, messageBytes);
  }

  private void endPass() {
    scheduled = false;
    sendAll();
  }

  private void sendAll() {
    for (Letter letter = gathered.poll(); letter != null; letter = gathered.poll()) {
      outbox.send(letter.to(), letter.message());
    }
  }
}

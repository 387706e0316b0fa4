package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Receiver;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscChunkedArrayQueue;

/**
 * Takes messages on any thread and hands them to a receiver on its loop, with one wake-up for all
 * that are waiting. When it is full it drops them, and says that the sender's link was lost.
 */
public final class Mailbox implements Receiver {
  private static final int CAPACITY = 1 << 17;
  private static final int LETTERS_PER_TASK = 256;

  /** Urgent letters are not counted: the large ones are answers that the receiver asked for. */
  static final long MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, 64 << 20, 256 << 20);

  /** With no message, news of a lost link, which has to keep its place among the messages. */
  private record Letter(Address from, Message message, int countedBytes) {}

  private final Drain drain;
  private final Receiver receiver;
  private final Queue<Letter> letters = new MpscChunkedArrayQueue<>(1024, CAPACITY);
  private final Queue<Letter> urgent = new MpscChunkedArrayQueue<>(1024, CAPACITY);
  private final Set<String> droppedFrom = ConcurrentHashMap.newKeySet();
  private final AtomicLong waitingBytes = new AtomicLong();

  public Mailbox(Loop loop, Receiver receiver) {
    this.drain = new Drain(loop, this::deliverSome);
    this.receiver = receiver;
  }

  @Override
  public void receive(Address from, Message message) {
    if (!(Traffic.isUrgent(message)
        ? urgent.offer(new Letter(from, message, 0))
        : offer(from, message))) {
      droppedFrom.add(from.node());
    }
    drain.schedule();
  }

  private boolean offer(Address from, Message message) {
    int bytes = message == null ? 0 : message.getSerializedSize();
    if (waitingBytes.get() > MAX_BYTES || !letters.offer(new Letter(from, message, bytes))) {
      return false;
    }
    waitingBytes.addAndGet(bytes);
    return true;
  }

  long waitingBytes() {
    return waitingBytes.get();
  }

  @Override
  public void linkLost(String node) {
    receive(new Address(node, 0), null);
  }

  private boolean deliverSome() {
    deliverSome(urgent);
    deliverSome(letters);
    if (!droppedFrom.isEmpty()) {
      for (String node : List.copyOf(droppedFrom)) {
        droppedFrom.remove(node);
        receiver.linkLost(node);
      }
    }
    return !letters.isEmpty() || !urgent.isEmpty();
  }

  private void deliverSome(Queue<Letter> queue) {
    for (int i = 0; i < LETTERS_PER_TASK && !queue.isEmpty(); i++) {
      Letter letter = queue.remove();
      waitingBytes.addAndGet(-letter.countedBytes());
      if (letter.message() == null) {
        receiver.linkLost(letter.from().node());
      } else {
        receiver.receive(letter.from(), letter.message());
      }
    }
  }
}

package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.MpscChunkedArrayQueue;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Takes messages on any thread and hands them to a receiver on its loop, with one wake-up for all
 * that are waiting. When it is full it drops them, and says that the sender's link was lost.
 */
public final class Mailbox implements Receiver {
  private static final int CAPACITY = 1 << 17;
  private static final int MESSAGES_PER_TASK = 256;
  private static final int MESSAGES_PER_BUNCH = 32;
  private static final long RESERVED_BYTES = 1 << 20;
  private static final long RESERVED_URGENT_BYTES = 4 << 20;

  /**
   * One message, or those of a {@link Parcel}. With none, it is news of a lost link, which has to
   * keep its place among the messages.
   */
  private record Letter(Address from, List<Message> messages, Limiter countedIn, long bytes) {}

  private final Drain drain;
  private final Drain urgentDrain;
  private final Receiver receiver;
  private final Queue<Letter> letters = new MpscUnboundedArrayQueue<>(1024);
  private final Queue<Letter> urgent = new MpscChunkedArrayQueue<>(1024, CAPACITY);

  /** Taken from a queue and not yet delivered. They stay here if the receiver throws. */
  private final Queue<Letter> bunch = new ArrayDeque<>(MESSAGES_PER_BUNCH);

  private int deliveredOfFirst;

  /** The limiter counts a parcel as one, and this counts the rest of its messages. */
  private final AtomicInteger furtherMessages = new AtomicInteger();

  private final Set<String> droppedFrom = ConcurrentHashMap.newKeySet();

  private final Limiter limiter;

  /** Raft's letters, which only trusted nodes send, are bounded by their number alone. */
  private final Limiter urgentLimiter;

  /** What all of a process's mailboxes may hold. */
  public static ByteBudget newBudget() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long mailboxBytes = Math.min(heapBytes / 8, 256 << 20);
    return new ByteBudget(RESERVED_BYTES, mailboxBytes, heapBytes / 4);
  }

  public Mailbox(Loop loop, Receiver receiver, ByteBudget budget) {
    this.limiter = budget.newLimiter(CAPACITY);
    this.urgentLimiter = budget.newLimiter(CAPACITY);
    this.drain = new Drain(loop, this::deliverSome);
    this.urgentDrain = new Drain(loop::executeFirst, () -> deliverSome(urgent));
    this.receiver = receiver;
  }

  @Override
  public void receive(Address from, Message message) {
    if (!Traffic.isUrgent(message)) {
      offer(from, List.of(message), DecodedSize.of(message));
    } else if (offerUrgent(from, message)) {
      urgentDrain.schedule();
      return;
    } else {
      droppedFrom.add(from.node());
    }
    drain.schedule();
  }

  void receive(Parcel parcel) {
    offer(parcel.from, parcel.messages, parcel.bytes());
    drain.schedule();
  }

  /** How many ordinary messages are waiting. */
  public int length() {
    return limiter.calls() + furtherMessages.get();
  }

  private void offer(Address from, List<Message> messages, long bytes) {
    // Large letters may use all of the room, since dropping one costs its sender's whole link.
    if (limiter.isFull() || length() >= CAPACITY) {
      droppedFrom.add(from.node());
    } else {
      if (messages.size() > 1) {
        furtherMessages.addAndGet(messages.size() - 1);
      }
      limiter.acquire(bytes);
      letters.add(new Letter(from, messages, limiter, bytes));
    }
  }

  private boolean offerUrgent(Address from, Message message) {
    if (message instanceof RaftMessage) {
      return urgent.offer(new Letter(from, List.of(message), null, 0));
    }
    // A flood of calls fills the process's budget, and must not cost a renewal its place.
    if (urgentLimiter.bytes() > RESERVED_URGENT_BYTES && urgentLimiter.isFull()) {
      return false;
    }
    long bytes = DecodedSize.of(message);
    urgentLimiter.acquire(bytes);
    boolean isQueued = urgent.offer(new Letter(from, List.of(message), urgentLimiter, bytes));
    if (!isQueued) {
      urgentLimiter.release(bytes);
    }
    return isQueued;
  }

  /** Whether a sender in this process should hold back large messages. */
  boolean isBackedUp() {
    return !limiter.hasRoomFor(Limiter.SMALL_BYTES + 1);
  }

  @Override
  public void linkLost(String node) {
    offer(new Address(node, 0), List.of(), 0);
    drain.schedule();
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

  /** Returns whether more are waiting. */
  private boolean deliverSome(Queue<Letter> queue) {
    deliverBunch();
    for (int taken = 0; taken < MESSAGES_PER_TASK && !queue.isEmpty(); ) {
      List<Message> coming = takeBunch(queue);
      taken += Math.max(coming.size(), bunch.size());
      if (coming.size() > 1) {
        receiver.expect(coming);
      }
      deliverBunch();
    }
    return !queue.isEmpty();
  }

  /** Fills the empty bunch from a queue that is not empty, and returns its messages. */
  private List<Message> takeBunch(Queue<Letter> queue) {
    bunch.add(queue.remove());
    List<Message> coming = bunch.element().messages();
    while (Math.max(coming.size(), bunch.size()) < MESSAGES_PER_BUNCH && !queue.isEmpty()) {
      if (bunch.size() == 1) {
        coming = new ArrayList<>(coming);
      }
      Letter letter = queue.remove();
      bunch.add(letter);
      coming.addAll(letter.messages());
    }
    return coming;
  }

  private void deliverBunch() {
    while (!bunch.isEmpty()) {
      Letter letter = bunch.element();
      int index = deliveredOfFirst++;
      if (deliveredOfFirst >= letter.messages().size()) {
        deliveredOfFirst = 0;
        release(bunch.remove());
      }
      if (letter.messages().isEmpty()) {
        receiver.linkLost(letter.from().node());
      } else {
        receiver.receive(letter.from(), letter.messages().get(index));
      }
    }
  }

  private void release(Letter letter) {
    if (letter.countedIn() != null) {
      letter.countedIn().release(letter.bytes());
    }
    if (letter.messages().size() > 1) {
      furtherMessages.addAndGet(1 - letter.messages().size());
    }
  }
}

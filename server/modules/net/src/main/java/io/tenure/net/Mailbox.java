package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.MpscChunkedArrayQueue;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Takes messages on any thread and hands them to a receiver on its loop, with one wake-up for all
 * that are waiting. Those that come together are counted and delivered together. When it is full it
 * drops them, and says that the sender's link was lost.
 */
public final class Mailbox implements Receiver {
  private static final int CAPACITY = 1 << 17;
  private static final int MESSAGES_PER_TASK = 256;
  private static final long RESERVED_BYTES = 1 << 20;
  private static final long RESERVED_URGENT_BYTES = 4 << 20;

  /** Room is judged once for each letter, so this is how far one can overfill the mailbox. */
  private static final int LETTER_BYTES = 256 << 10;

  /** The limiter adds as much for the first message of a letter. */
  private static final int FURTHER_MESSAGE_BYTES = 512;

  /** With no message, it is news of a lost link, which has to keep its place among the messages. */
  private record Letter(Address from, List<Message> messages, Limiter countedIn, long bytes) {}

  private final Drain drain;
  private final Drain urgentDrain;
  private final Receiver receiver;
  private final Queue<Letter> letters = new MpscUnboundedArrayQueue<>(256);
  private final Queue<Letter> urgent = new MpscChunkedArrayQueue<>(256, CAPACITY);

  /** The limiter counts a letter as one, and this counts the rest of its messages. */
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
    receiveAll(from, List.of(message));
  }

  @Override
  public void receiveAll(Address from, List<Message> messages) {
    int first = 0;
    long bytes = 0;
    for (int i = 0; i < messages.size(); i++) {
      Message message = messages.get(i);
      if (!(message instanceof FlatMessage) && Traffic.isUrgent(message)) {
        offerPart(from, messages, first, i, bytes);
        offerUrgent(from, message);
      } else {
        bytes += DecodedSize.of(message) + (i > first ? FURTHER_MESSAGE_BYTES : 0);
        if (bytes < LETTER_BYTES) {
          continue;
        }
        offerPart(from, messages, first, i + 1, bytes);
      }
      first = i + 1;
      bytes = 0;
    }
    offerPart(from, messages, first, messages.size(), bytes);
  }

  @Override
  public void linkLost(String node) {
    offer(new Address(node, 0), List.of(), 0);
  }

  /** How many ordinary messages are waiting. */
  public int length() {
    return limiter.calls() + furtherMessages.get();
  }

  /** Whether a sender in this process should hold back large messages. */
  boolean isBackedUp() {
    return !limiter.hasRoomFor(Limiter.SMALL_BYTES + 1);
  }

  /** A part is copied, or it would hold on to messages that are no longer counted. */
  private void offerPart(Address from, List<Message> all, int first, int end, long bytes) {
    if (end > first) {
      offer(from, end - first == all.size() ? all : List.copyOf(all.subList(first, end)), bytes);
    }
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
    drain.schedule();
  }

  private void offerUrgent(Address from, Message message) {
    if (isUrgentQueued(from, message)) {
      urgentDrain.schedule();
    } else {
      droppedFrom.add(from.node());
      drain.schedule();
    }
  }

  private boolean isUrgentQueued(Address from, Message message) {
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

  private boolean deliverSome() {
    deliverSome(urgent);
    receiver.receiveTogether(() -> deliverSome(letters));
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
    for (int taken = 0; taken < MESSAGES_PER_TASK; ) {
      Letter letter = queue.poll();
      if (letter == null) {
        return false;
      }
      taken += Math.max(1, letter.messages().size());
      deliver(letter);
    }
    return !queue.isEmpty();
  }

  private void deliver(Letter letter) {
    int count = letter.messages().size();
    if (letter.countedIn() != null) {
      letter.countedIn().release(letter.bytes());
    }
    if (count == 0) {
      receiver.linkLost(letter.from().node());
    } else if (count == 1) {
      receiver.receive(letter.from(), letter.messages().getFirst());
    } else {
      furtherMessages.addAndGet(1 - count);
      deliverAll(letter);
    }
  }

  private void deliverAll(Letter letter) {
    try {
      receiver.receiveAll(letter.from(), letter.messages());
    } catch (RuntimeException | Error bug) {
      // Nobody knows how far it got.
      droppedFrom.add(letter.from().node());
      throw bug;
    }
  }
}

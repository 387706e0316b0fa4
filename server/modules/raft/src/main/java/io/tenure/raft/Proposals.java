package io.tenure.raft;

import com.google.protobuf.ByteString;
import io.tenure.group.Log;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The log as a machine sees it: open only while it leads, and only while little is un-applied. The
 * machine's loop proposes, and the raft loop takes the proposals from here.
 */
final class Proposals implements Log, AutoCloseable {
  static final long MOST_BYTES = 32 << 20;
  static final int MOST_ENTRIES = 2048;

  /**
   * A log that is this late, with more than a little waiting, takes no more. On slow links the
   * bound in bytes alone is over a minute of traffic, which a new leader must send before it
   * commits.
   */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long ALWAYS_TAKEN_BYTES = 1 << 20;

  @FunctionalInterface
  interface Taker {
    /** Returns the entry's index, or 0 if it is dropped. */
    long take(long term, ByteString entry);
  }

  /** An entry that has been neither applied nor dropped, as far as the machine's loop knows. */
  private static final class Pending {
    final long term;
    final int bytes;
    final long proposedNanos;
    volatile long index = Long.MAX_VALUE;

    Pending(long term, int bytes, long proposedNanos) {
      this.term = term;
      this.bytes = bytes;
      this.proposedNanos = proposedNanos;
    }
  }

  private record Proposal(ByteString entry, Pending pending) {}

  private final Runnable onProposed;
  private final LongSupplier nanoTime;
  private final PeerClocks peerClocks;
  private final SharedRoom.Share share;
  private final Queue<Proposal> untaken = new ConcurrentLinkedQueue<>();

  /** Oldest first. Entries end in the same order. */
  private final Queue<Pending> pending = new ArrayDeque<>();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong lastArrivalNanos;
  private volatile long leadingTerm;
  private volatile boolean mayWait;

  /** As in {@link #keepScrubbed}, or negative if the machine has not asked for that. */
  volatile long scrubRound = -1;

  volatile StandIn standIn = StandIn.NONE;
  volatile Runnable onStandIn = () -> {};
  volatile LongSupplier messageWaitNanos = () -> 0;

  Proposals(Runnable onProposed, LongSupplier nanoTime, PeerClocks peerClocks, SharedRoom room) {
    this.onProposed = onProposed;
    this.nanoTime = nanoTime;
    this.peerClocks = peerClocks;
    this.lastArrivalNanos = new AtomicLong(nanoTime.getAsLong());
    this.share = room.join(pendingBytes::get);
  }

  void open(long term) {
    forget(0, term);
    leadingTerm = term;
  }

  /** Those of this term still count, since a leader whose hand-over fails leads on. */
  void shut(long term) {
    forget(0, term);
    leadingTerm = 0;
  }

  boolean isOpenIn(long term) {
    return leadingTerm == term;
  }

  void applied(long index) {
    forget(index, 0);
  }

  private void forget(long lastIndex, long beforeTerm) {
    while (!pending.isEmpty()
        && (pending.element().index <= lastIndex || pending.element().term < beforeTerm)) {
      pendingBytes.addAndGet(-pending.remove().bytes);
    }
  }

  /** To be called before Raft is given entries, so that none can be applied first. */
  void entriesArrive() {
    long nowNanos = nanoTime.getAsLong();
    lastArrivalNanos.accumulateAndGet(nowNanos, (last, now) -> now - last > 0 ? now : last);
  }

  @Override
  public long lastArrivalNanos(long nowNanos) {
    return lastArrivalNanos.get();
  }

  @Override
  public List<Long> peersWallMillis() {
    return peerClocks.wallMillis(nanoTime.getAsLong());
  }

  @Override
  public void propose(ByteString entry) {
    long term = leadingTerm;
    if (term == 0 || isFull() || !share.hasRoomFor(entry.size())) {
      return;
    }
    var added = new Pending(term, entry.size(), nanoTime.getAsLong());
    pending.add(added);
    pendingBytes.addAndGet(added.bytes);
    entriesArrive();
    untaken.add(new Proposal(entry, added));
    onProposed.run();
  }

  private boolean isFull() {
    forget(0, 0);
    Pending oldest = pending.peek();
    boolean isLate =
        oldest != null && nanoTime.getAsLong() - oldest.proposedNanos > LONGEST_WAIT_NANOS;
    return pendingBytes.get() >= (isLate ? ALWAYS_TAKEN_BYTES : MOST_BYTES)
        || pending.size() >= MOST_ENTRIES;
  }

  @Override
  public void letEntriesWaitForCompany() {
    mayWait = true;
  }

  @Override
  public void keepScrubbed(long round) {
    scrubRound = round;
  }

  @Override
  public void nameStandIn(String node) {
    if (!node.equals(standIn.node())) {
      standIn = new StandIn(node, nanoTime.getAsLong());
      onStandIn.run();
    }
  }

  @Override
  public long messageWaitNanos() {
    return messageWaitNanos.getAsLong();
  }

  boolean mayWaitForCompany() {
    return mayWait;
  }

  boolean hasUntaken() {
    return !untaken.isEmpty();
  }

  /** For the raft loop. */
  void passTo(Taker raft) {
    for (Proposal next = untaken.poll(); next != null; next = untaken.poll()) {
      next.pending.index = raft.take(next.pending.term, next.entry);
    }
  }

  @Override
  public void close() {
    share.close();
  }
}

package io.tenure.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import io.tenure.group.Log;
import io.tenure.raft.jraft.PeerClocks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The log as a machine sees it: open only while it leads, and only while little is un-applied. */
public final class Proposals implements Log {
  public static final long MOST_BYTES = 32 << 20;

  /** Fewer than JRaft's queues hold, so that no thread of its ever blocks on a slow machine. */
  public static final int MOST_ENTRIES = 2048;

  /**
   * A log that is this late, with more than a little waiting, takes no more. On slow links the
   * bound in bytes alone is over a minute of traffic, which a new leader must send before it
   * commits.
   */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long ALWAYS_TAKEN_BYTES = 1 << 20;

  private final Consumer<Task> raft;
  private final LongSupplier nanoTime;
  private final PeerClocks peerClocks;
  final SharedRoom.Share share;

  /**
   * When each pending entry was proposed, oldest first. Entries end in the same order. This kind of
   * queue keeps count of its length.
   */
  private final Queue<Long> proposedNanos = new LinkedBlockingQueue<>();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong lastArrivalNanos = new AtomicLong(System.nanoTime());
  private volatile long leadingTerm;

  Proposals(Consumer<Task> raft, LongSupplier nanoTime, PeerClocks peerClocks, SharedRoom room) {
    this.peerClocks = peerClocks;
    this.share = room.join(pendingBytes::get);
    this.raft = raft;
    this.nanoTime = nanoTime;
  }

  void open(long term) {
    leadingTerm = term;
  }

  void shut() {
    leadingTerm = 0;
  }

  boolean isOpenIn(long term) {
    return leadingTerm == term;
  }

  /** To be called before JRaft is given entries, so that none can be applied first. */
  void entriesArrive() {
    long nowNanos = System.nanoTime();
    lastArrivalNanos.updateAndGet(last -> nowNanos - last > 0 ? nowNanos : last);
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
    int bytes = entry.size();
    pendingBytes.addAndGet(bytes);
    proposedNanos.add(nanoTime.getAsLong());
    Closure appliedOrDropped =
        _ -> {
          pendingBytes.addAndGet(-bytes);
          proposedNanos.poll();
        };
    entriesArrive();
    raft.accept(new Task(ByteBuffer.wrap(entry.toByteArray()), appliedOrDropped, term));
  }

  private boolean isFull() {
    Long oldestNanos = proposedNanos.peek();
    boolean isLate = oldestNanos != null && nanoTime.getAsLong() - oldestNanos > LONGEST_WAIT_NANOS;
    return pendingBytes.get() >= (isLate ? ALWAYS_TAKEN_BYTES : MOST_BYTES)
        || proposedNanos.size() >= MOST_ENTRIES;
  }
}

package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.SegmentList;
import com.lmax.disruptor.RingBuffer;
import io.tenure.raft.Proposals;
import io.tenure.raft.SharedRoom;
import java.lang.reflect.Method;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/**
 * The copies that JRaft keeps of a follower's entries until they are applied. It refuses further
 * entries while these exceed the limit in {@link Tuning}, which slows the leader down for a
 * follower that applies slowly.
 *
 * <p>But a restarted leader does not know how much of its log is committed, and learns that only
 * when a follower has taken all of it. Until then the follower can apply nothing. So a follower
 * that has nothing to apply drops the copies, and JRaft reads them from the log when it needs them.
 *
 * <p>It does the same when the node's followers together hold too much, and refuses entries until
 * it can. Copies that were dropped for that reason still count toward the limit that slows the
 * leader down. Only the raft loop calls this.
 */
final class EntriesInMemory {
  /** Fewer are not worth reading twice. */
  private static final long ALWAYS_KEPT_BYTES = 8 << 20;

  private static final Method DROP_UP_TO =
      Internals.method(LogManagerImpl.class, "clearMemoryLogs", LogId.class);

  private final LogManager log;
  private final SegmentList<?> copies;
  private final RingBuffer<?> writes;

  private final Lock appending;
  private final SharedRoom.Share share;

  /** The bytes of the copies that were dropped before they were applied, by their last index. */
  private final NavigableMap<Long, Long> droppedBytes = new TreeMap<>();

  /**
   * @param leads a leader's entries are counted as {@link Proposals}
   */
  EntriesInMemory(LogManager log, Lock appending, SharedRoom room, BooleanSupplier leads) {
    this.log = log;
    this.appending = appending;
    this.copies = Internals.field(log, "logsInMemory");
    this.writes = Internals.field(log, "diskQueue");
    this.share = room.join(() -> leads.getAsBoolean() ? 0 : copies.estimatedBytes());
  }

  /** Returns whether there is room now. */
  boolean makeRoomFor(long bytes, long appliedIndex, long leadersCommittedIndex) {
    boolean hasNothingToApply = appliedIndex >= leadersCommittedIndex;
    if (!share.hasRoomFor(bytes)
        || (hasNothingToApply && copies.estimatedBytes() > ALWAYS_KEPT_BYTES)) {
      dropIfAllAreWritten();
    }
    droppedBytes.headMap(hasNothingToApply ? Long.MAX_VALUE : appliedIndex, true).clear();
    long unappliedBytes = droppedBytes.values().stream().mapToLong(Long::longValue).sum();
    return share.hasRoomFor(bytes) && unappliedBytes <= Tuning.MOST_UNAPPLIED_BYTES;
  }

  void dropIfRoomIsShort() {
    if (!share.hasRoomFor(0)) {
      dropIfAllAreWritten();
    }
  }

  void close() {
    share.close();
  }

  /**
   * Does nothing while a write or a truncation waits, since the files then differ from the copies.
   * That ends at the latest when entries are refused.
   */
  private void dropIfAllAreWritten() {
    appending.lock();
    try {
      if (writes.remainingCapacity() == writes.getBufferSize()) {
        droppedBytes.merge(log.getLastLogIndex(), copies.estimatedBytes(), Long::sum);
        Internals.call(DROP_UP_TO, log, new LogId(Long.MAX_VALUE, Long.MAX_VALUE));
      }
    } finally {
      appending.unlock();
    }
  }
}

package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.SegmentList;
import com.lmax.disruptor.RingBuffer;
import java.lang.reflect.Method;

/**
 * The copies that JRaft keeps of a follower's entries until they are applied. It refuses further
 * entries while these exceed the limit in {@link Tuning}, which slows the leader down for a
 * follower that applies slowly.
 *
 * <p>But a restarted leader does not know how much of its log is committed, and learns that only
 * when a follower has taken all of it. Until then the follower can apply nothing. So a follower
 * that has nothing to apply drops the copies, and JRaft reads them from the log when it needs them.
 */
final class EntriesInMemory {
  /** Fewer are not worth reading twice. */
  private static final long ALWAYS_KEPT_BYTES = 8 << 20;

  private static final Method DROP_UP_TO =
      Internals.method(LogManagerImpl.class, "clearMemoryLogs", LogId.class);

  private final LogManager log;
  private final SegmentList<?> copies;
  private final RingBuffer<?> writes;

  EntriesInMemory(LogManager log) {
    this.log = log;
    this.copies = Internals.field(log, "logsInMemory");
    this.writes = Internals.field(log, "diskQueue");
  }

  boolean areMany() {
    return copies.estimatedBytes() > ALWAYS_KEPT_BYTES;
  }

  /**
   * Does nothing while a write or a truncation waits, since the files then differ from the copies.
   * That ends at the latest when JRaft refuses entries. Nothing may be appended during this call.
   */
  void dropIfAllAreWritten() {
    if (writes.remainingCapacity() == writes.getBufferSize()) {
      Internals.call(DROP_UP_TO, log, new LogId(Long.MAX_VALUE, Long.MAX_VALUE));
    }
  }
}

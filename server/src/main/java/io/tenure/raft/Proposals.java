package io.tenure.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import io.tenure.raft.api.Log;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The log as a machine sees it: open only while it leads, and only while little is un-applied. */
public final class Proposals implements Log {
  public static final long MOST_BYTES = 32 << 20;

  /** Fewer than JRaft's queues hold, so that no thread of its ever blocks on a slow machine. */
  public static final int MOST_ENTRIES = 2048;

  private final Consumer<Task> raft;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong pendingEntries = new AtomicLong();
  private final AtomicLong lastArrivalNanos = new AtomicLong(System.nanoTime());
  private volatile long leadingTerm;

  Proposals(Consumer<Task> raft) {
    this.raft = raft;
  }

  void open(long term) {
    leadingTerm = term;
  }

  void shut() {
    leadingTerm = 0;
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
  public void propose(ByteString entry) {
    long term = leadingTerm;
    if (term == 0 || pendingBytes.get() >= MOST_BYTES || pendingEntries.get() >= MOST_ENTRIES) {
      return;
    }
    int bytes = entry.size();
    pendingBytes.addAndGet(bytes);
    pendingEntries.incrementAndGet();
    Closure appliedOrDropped =
        _ -> {
          pendingBytes.addAndGet(-bytes);
          pendingEntries.decrementAndGet();
        };
    entriesArrive();
    raft.accept(new Task(ByteBuffer.wrap(entry.toByteArray()), appliedOrDropped, term));
  }
}

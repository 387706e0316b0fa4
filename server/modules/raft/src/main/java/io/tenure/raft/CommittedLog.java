package io.tenure.raft;

import io.tenure.raft.core.Entry;
import io.tenure.raft.log.EntryLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes committed entries from the raft loop to a machine's loop, without a lock. Those that were
 * not in memory, or have been dropped from it, are read from the log.
 */
final class CommittedLog {
  private static final int READ_BYTES = 256 << 10;

  private final EntryLog log;
  private final Queue<Entry> inMemory = new ConcurrentLinkedQueue<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile long lastIndex;

  // Only the machine's loop uses these.
  private final Queue<Entry> fromDisk = new ArrayDeque<>();
  private Entry fromMemory;

  CommittedLog(EntryLog log) {
    this.log = log;
  }

  long lastIndex() {
    return lastIndex;
  }

  long heldBytes() {
    return heldBytes.get();
  }

  void extendTo(long index, List<Entry> entries) {
    for (Entry entry : entries) {
      heldBytes.addAndGet(entry.data().size());
      inMemory.add(entry);
    }
    lastIndex = index;
  }

  void freeMemory() {
    while (!inMemory.isEmpty()) {
      poll();
    }
  }

  /** Indexes must rise from call to call. */
  Entry take(long index) throws IOException {
    while (fromMemory == null ? !inMemory.isEmpty() : fromMemory.index() < index) {
      fromMemory = poll();
    }
    if (fromMemory != null && fromMemory.index() == index) {
      Entry entry = fromMemory;
      fromMemory = null;
      fromDisk.clear();
      return entry;
    }
    if (fromDisk.isEmpty() || fromDisk.element().index() != index) {
      fromDisk.clear();
      fromDisk.addAll(
          log.read(index, fromMemory == null ? lastIndex : fromMemory.index() - 1, READ_BYTES));
    }
    if (fromDisk.isEmpty()) {
      throw new IOException("entry " + index + " has left the log");
    }
    return fromDisk.remove();
  }

  private Entry poll() {
    Entry entry = inMemory.poll();
    if (entry != null) {
      heldBytes.addAndGet(-entry.data().size());
    }
    return entry;
  }
}

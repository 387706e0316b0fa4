package io.tenure.store.shard.moves;

import io.tenure.store.export.Exporter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The writes that a move or a transfer has yet to send, while it copies rows from a snapshot.
 *
 * <p>A write must not be sent ahead of rows that are older, since those would undo it. But keeping
 * every write until the last row is across would take memory that grows with the size of the copy.
 * So whenever a page of writes has gathered, the copy takes a new snapshot, sends the writes that
 * are older than that, and then reads on from the place that it had reached. It may do so only
 * between two reads. {@code testing/models/copying.pml} checks these rules.
 */
public final class Backlog<T> {
  private final ArrayDeque<T> writes = new ArrayDeque<>(0);
  private final ToLongFunction<T> bytesOf;
  private long bytes;

  /** How many of the first writes the present snapshot includes. */
  private int olderWrites;

  /** The bytes of the older writes, and of the rows that have been read from this snapshot. */
  private long olderBytes;

  private long readBytes;

  public Backlog(ToLongFunction<T> bytesOf) {
    this.bytesOf = bytesOf;
  }

  public void add(T write) {
    writes.add(write);
    bytes += bytesOf.applyAsLong(write);
  }

  public long bytes() {
    return bytes;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  public void rowsRead(long rowBytes) {
    readBytes += rowBytes;
  }

  /**
   * A few writes are not worth a piece of their own, unless the rows have been fewer still. If
   * writes come faster than bytes are copied, sending them would only keep the rows from ending.
   */
  public boolean wantsNewSnapshot() {
    return readBytes > 0
        && bytes >= Math.min(readBytes, Exporter.PAGE_BYTES)
        && bytes <= olderBytes + readBytes + Exporter.PAGE_BYTES;
  }

  /** The new snapshot must include every write that has been added, and no other. */
  public void snapshotRenewed() {
    olderWrites = writes.size();
    olderBytes = bytes;
    readBytes = 0;
  }

  /** Whether some writes must be sent before more rows are read. */
  public boolean hasOlderWrites() {
    return olderWrites > 0;
  }

  /** Until the last row has been sent, call this only if {@link #hasOlderWrites}. */
  public List<T> takePage(int mostWrites) {
    int count = Math.min(mostWrites, hasOlderWrites() ? olderWrites : writes.size());
    List<T> page = new ArrayList<>();
    for (long before = bytes; page.size() < count && before - bytes < Exporter.PAGE_BYTES; ) {
      page.add(writes.remove());
      bytes -= bytesOf.applyAsLong(page.getLast());
    }
    olderWrites = Math.max(0, olderWrites - page.size());
    return page;
  }

  void clear() {
    writes.clear();
    bytes = 0;
    olderWrites = 0;
  }
}

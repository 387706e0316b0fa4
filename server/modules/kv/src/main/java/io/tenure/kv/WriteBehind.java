package io.tenure.kv;

import static io.tenure.kv.WriteBuffer.isDeletion;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Buffers in front of a database: one fills, while another thread writes those that have been
 * <em>sealed</em>. Reads look at all of them, newest first, and then at the database. One thread at
 * a time may write, and any may read. The lock is never held while a read waits for the disk.
 */
final class WriteBehind {
  /**
   * Each snapshot seals a buffer, however small, and should not wait behind a large one. A shard
   * may begin 256 moves at once, each with a snapshot.
   */
  private static final int MOST_SEALED = 300;

  private static final long LEAST_AWAITED_BYTES = 8 << 20;

  private record Sealed(WriteBuffer rows, long bytes, CompletableFuture<Void> written) {}

  private final Database database;
  private final Merger merger;
  private final Executor writers;
  private final BufferBudget.Share budget;
  private WriteBuffer filling = new WriteBuffer();

  /** Newest first. A buffer stays here until the database has all of it. */
  private final List<Sealed> sealed = new ArrayList<>();

  /** An empty buffer that has its memory already, or null. */
  private WriteBuffer spare;

  private boolean hasHadMoreTime;
  private volatile long buffersWritten;

  /** The buffers have every change that came after this index of the log. */
  private long writtenIndex = Long.MAX_VALUE;

  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  WriteBehind(Database database, Merger merger, Executor writers, BufferBudget.Share budget) {
    this.merger = merger;
    this.database = database;
    this.writers = writers;
    this.budget = budget;
  }

  /** To be called once, with the applied index of the database as it was opened. */
  synchronized void beginAfter(long index) {
    writtenIndex = index;
  }

  /** No read sees a part of these changes. */
  synchronized void add(List<Consumer<WriteBuffer>> changes) {
    for (int i = 0; i < changes.size(); i++) {
      changes.get(i).accept(filling);
    }
    filling.endCommit();
  }

  boolean isFull() {
    return filling.isFull(budget.bufferBytes());
  }

  /**
   * Whether the buffer that fills is busy, and should have more time to become worth its files. It
   * says so only once for each buffer. To be called a few times a minute, since this also lets a
   * quiet table give its memory back.
   */
  boolean asksForMoreTime() {
    if (budget.isSmall(filling.usedBytes())) {
      budget.looksQuiet();
      giveUpUnusedMemory();
      return false;
    }
    boolean asks = !hasHadMoreTime;
    hasHadMoreTime = true;
    return asks;
  }

  /** Completes once the database has all that was sealed so far, or has failed to take it. */
  CompletableFuture<Void> written() {
    return written;
  }

  /**
   * Starts to write what has been added. It waits while much else is unwritten, so a slow disk is
   * felt, and throws if an earlier write has failed.
   *
   * @param willFlush whether the caller needs the rows in files next
   */
  void seal(boolean willFlush) {
    WriteBuffer full = filling;
    long bytes = full.usedBytes();
    if (full.isEmpty()) {
      return;
    }
    for (Sealed oldest; (oldest = oldestIfTooMuchIsSealed()) != null; ) {
      await(oldest.written());
    }
    if (written.isCompletedExceptionally()) {
      await(written);
    }
    budget.bufferEnded(bytes);
    boolean isForFiles = budget.isWorthFiles(bytes, willFlush);
    hasHadMoreTime = false;
    synchronized (this) {
      written = written.thenRunAsync(() -> write(full, isForFiles), writers);
      sealed.addFirst(new Sealed(full, bytes, written));
      filling = spare != null ? spare : new WriteBuffer();
      spare = null;
    }
    if (bytes > Math.max(2L * budget.bufferBytes(), LEAST_AWAITED_BYTES)) {
      // One large entry has overfilled it. Only while that is being applied is there room for it.
      var _ = written.exceptionally(_ -> null).join();
    }
  }

  /** Waits for the writes that are under way, and gives its share of the memory back. */
  void close() {
    written.exceptionally(_ -> null).join();
    budget.close();
  }

  private synchronized Sealed oldestIfTooMuchIsSealed() {
    long bytes = sealed.stream().mapToLong(Sealed::bytes).sum();
    return sealed.size() >= MOST_SEALED
            || (bytes + filling.usedBytes() > 3L * budget.bufferBytes() / 2 && !sealed.isEmpty())
        ? sealed.getLast()
        : null;
  }

  private void write(WriteBuffer buffer, boolean isForFiles) {
    merger.pace(isForFiles ? () -> database.writeToFiles(buffer) : () -> database.write(buffer));
    synchronized (this) {
      sealed.removeLast();
      writtenIndex = Math.max(writtenIndex, RocksTable.number(buffer.find(RocksTable.APPLIED_KEY)));
      buffersWritten++;
    }
    buffer.clear();
    synchronized (this) {
      if (fitsBudget(buffer) && (spare == null || spare.capacityBytes() < buffer.capacityBytes())) {
        spare = buffer;
      }
    }
  }

  private synchronized void giveUpUnusedMemory() {
    spare = spare != null && fitsBudget(spare) ? spare : null;
    filling = !filling.isEmpty() || fitsBudget(filling) ? filling : new WriteBuffer();
  }

  /** Its arrays grow by doubling, so they have some room that was never used. */
  private boolean fitsBudget(WriteBuffer buffer) {
    return buffer.capacityBytes() <= 3L * budget.bufferBytes() / 2;
  }

  /** Runs the action while the database has exactly the rows that were sealed so far. */
  CompletableFuture<Void> afterWriting(Runnable action) {
    written = written.thenRun(action);
    return written;
  }

  static <T> T await(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DiskException disk ? disk : e;
    }
  }

  byte[] get(byte[] key) {
    byte[] value = findBuffered(key);
    return isDeletion(value) ? null : value != null ? value : database.get(key);
  }

  /** As {@link Table#get(byte[], byte[], long)}. */
  byte[] get(byte[] key, byte[] known, long knownAtIndex) {
    synchronized (this) {
      if (knownAtIndex >= writtenIndex) {
        byte[] value = findBuffered(key);
        return isDeletion(value) ? null : value != null ? value : known;
      }
    }
    return get(key);
  }

  Glimpse glimpse(byte[] key) {
    byte[] value = findBuffered(key);
    return value == null ? database.glimpse(key) : Glimpse.of(isDeletion(value) ? null : value);
  }

  private synchronized byte[] findBuffered(byte[] key) {
    byte[] value = filling.find(key);
    for (int i = 0; value == null && i < sealed.size(); i++) {
      value = sealed.get(i).rows().find(key);
    }
    return value;
  }

  /** As {@link Table#scanSlice}. It asks after each step whether it must stop. */
  byte[] scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BooleanSupplier mustStop,
      BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return null;
    }
    while (true) {
      long writtenBefore = buffersWritten;
      try (Cursor stored = database.open(series, from, to, downwards)) {
        List<BufferedRows.Copy> copies = new ArrayList<>();
        synchronized (this) {
          if (buffersWritten != writtenBefore) {
            continue; // The buffer that was just emptied may have had rows that the cursor lacks.
          }
          copies.add(filling.copy(series, from, to));
          sealed.forEach(it -> copies.add(it.rows().copy(series, from, to)));
        }
        return stored.visit(new BufferedRows(copies, downwards), mustStop, visitor);
      }
    }
  }
}

package io.tenure.store.kv;

import static io.tenure.store.kv.WriteBuffer.isDeletion;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Two buffers in front of a database: one fills while another thread writes the other. Reads look
 * at all three, newest first. One thread at a time may write, and any may read. The lock is never
 * held while a read waits for the disk.
 */
final class WriteBehind {
  private final Database database;
  private final Executor writers;
  private WriteBuffer filling;

  /** It stays readable until it is used again, so no reader has to know when the write ends. */
  private WriteBuffer sealed;

  private volatile long seals;
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  WriteBehind(Database database, Executor writers, int bufferBytes) {
    this.database = database;
    this.writers = writers;
    this.filling = new WriteBuffer(bufferBytes);
    this.sealed = new WriteBuffer(bufferBytes);
  }

  /** No read sees a part of these changes. */
  synchronized void add(List<Consumer<WriteBuffer>> changes) {
    changes.forEach(change -> change.accept(filling));
  }

  boolean isFull() {
    return filling.isFull();
  }

  boolean isEmpty() {
    return filling.isEmpty();
  }

  /** Completes once the database has all that was sealed so far, or has failed to take it. */
  CompletableFuture<Void> written() {
    return written;
  }

  /** Starts to write what has been added. It waits for the last write, so a slow disk is felt. */
  void seal() {
    await(written);
    WriteBuffer full = filling;
    synchronized (this) {
      filling = sealed;
      filling.clear();
      sealed = full;
      seals++;
    }
    written = CompletableFuture.runAsync(() -> database.write(full), writers);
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

  boolean isKnownToLack(byte[] key) {
    return findBuffered(key) == null && database.isKnownToLack(key);
  }

  boolean hasInMemory(byte[] key) {
    byte[] value = findBuffered(key);
    return value != null ? !isDeletion(value) : database.hasInMemory(key);
  }

  private synchronized byte[] findBuffered(byte[] key) {
    byte[] value = filling.find(key);
    return value != null ? value : sealed.find(key);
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
      long sealsBefore = seals;
      try (Cursor stored = database.open(series, from, to, downwards)) {
        BufferedRows.Copy newer;
        BufferedRows.Copy older;
        synchronized (this) {
          if (seals != sealsBefore) {
            continue; // The buffer that was just emptied may have had rows that the cursor lacks.
          }
          newer = filling.copy(series, from, to);
          older = sealed.copy(series, from, to);
        }
        return stored.visit(new BufferedRows(newer, older, downwards), mustStop, visitor);
      }
    }
  }
}

package io.tenure.store.kv;

import static io.tenure.store.kv.WriteBuffer.isDeletion;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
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

  static void await(CompletableFuture<Void> write) {
    try {
      write.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DiskException disk ? disk : e;
    }
  }

  byte[] get(byte[] key) {
    byte[] value;
    synchronized (this) {
      value = filling.find(key);
      value = value != null ? value : sealed.find(key);
    }
    return isDeletion(value) ? null : value != null ? value : database.get(key);
  }

  void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    NavigableMap<byte[], byte[]> found = new TreeMap<>(Arrays::compareUnsigned);
    List<WriteBuffer.Range> deleted = new ArrayList<>(0);
    while (true) {
      long sealsBefore = seals;
      try (Cursor stored = database.open(series, from, to, downwards)) {
        synchronized (this) {
          if (seals != sealsBefore) {
            continue; // The buffer that was just emptied may have had rows that the cursor lacks.
          }
          filling.collect(series, from, to, found, deleted);
          sealed.collect(series, from, to, found, deleted);
        }
        merge(stored, deleted, downwards ? found.descendingMap() : found, visitor);
        return;
      }
    }
  }

  private static void merge(
      Cursor older,
      List<WriteBuffer.Range> deleted,
      NavigableMap<byte[], byte[]> newer,
      BiPredicate<byte[], byte[]> visitor) {
    BiPredicate<byte[], byte[]> merge =
        (key, stored) -> {
          if (WriteBuffer.anyContains(deleted, key)) {
            return drain(newer.headMap(key, true), visitor);
          } else if (newer.isEmpty()) {
            return visitor.test(key, stored);
          }
          newer.putIfAbsent(key, stored);
          return drain(newer.headMap(key, true), visitor);
        };
    if (older.visit(merge)) {
      drain(newer, visitor);
    }
  }

  private static boolean drain(
      NavigableMap<byte[], byte[]> rows, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> row; (row = rows.pollFirstEntry()) != null; ) {
      if (!isDeletion(row.getValue()) && !visitor.test(row.getKey(), row.getValue())) {
        return false;
      }
    }
    return true;
  }
}

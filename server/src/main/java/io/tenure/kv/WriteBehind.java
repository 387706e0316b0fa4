package io.tenure.kv;

import static io.tenure.kv.WriteBuffer.isDeletion;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Two buffers in front of a database: one fills while another thread writes the other. Reads look
 * at all three, newest first. One thread at a time may use it.
 */
final class WriteBehind {
  private final Database database;
  private final Executor writers;
  private WriteBuffer filling;

  /** It stays readable until it is used again, so no reader has to know when the write ends. */
  private WriteBuffer sealed;

  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  WriteBehind(Database database, Executor writers, int bufferBytes) {
    this.database = database;
    this.writers = writers;
    this.filling = new WriteBuffer(bufferBytes);
    this.sealed = new WriteBuffer(bufferBytes);
  }

  WriteBuffer filling() {
    return filling;
  }

  /** Completes once the database has all that was sealed so far, or has failed to take it. */
  CompletableFuture<Void> written() {
    return written;
  }

  /** Starts to write what has been added. It waits for the last write, so a slow disk is felt. */
  void seal() {
    await(written);
    WriteBuffer full = filling;
    filling = sealed;
    filling.clear();
    sealed = full;
    written = CompletableFuture.runAsync(() -> database.write(full.sorted()), writers);
  }

  static void await(CompletableFuture<Void> write) {
    try {
      write.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DiskException disk ? disk : e;
    }
  }

  byte[] get(byte[] key) {
    byte[] value = filling.find(key);
    value = value != null ? value : sealed.find(key);
    return isDeletion(value) ? null : value != null ? value : database.get(key);
  }

  void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    NavigableMap<byte[], byte[]> found = new TreeMap<>(Arrays::compareUnsigned);
    filling.collect(series, from, to, found);
    sealed.collect(series, from, to, found);
    NavigableMap<byte[], byte[]> newer = downwards ? found.descendingMap() : found;
    BiPredicate<byte[], byte[]> merge =
        (key, stored) -> {
          if (newer.isEmpty()) {
            return visitor.test(key, stored);
          }
          newer.putIfAbsent(key, stored);
          return drain(newer.headMap(key, true), visitor);
        };
    if (database.scan(series, from, to, downwards, merge)) {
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

package io.tenure.kv;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileMetaData;

/**
 * One of the {@link ExpiringFamilies}. One thread at a time changes it, and any may {@link #get},
 * even after it has been closed, when it is empty.
 */
final class Family implements AutoCloseable {
  /** No key of the family lies outside these two. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Bounds(byte[] lowest, byte[] highest) {}

  final long number;

  private final RocksDB db;
  final ColumnFamilyHandle handle;

  /** Readers share it. RocksDB would crash the process if a handle were closed under one. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  private boolean isClosed;

  /** Null until it has a key. */
  private volatile Bounds bounds;

  Family(RocksDB db, ColumnFamilyHandle handle, long number) {
    this.db = db;
    this.handle = handle;
    this.number = number;
  }

  void extendToKeysInFiles() {
    for (LevelMetaData level : db.getColumnFamilyMetaData(handle).levels()) {
      for (SstFileMetaData file : level.files()) {
        extendTo(file.smallestKey());
        extendTo(file.largestKey());
      }
    }
  }

  /** To be called before a row with this key is written. */
  void extendTo(byte[] key) {
    Bounds old = bounds;
    if (old == null) {
      bounds = new Bounds(key, key);
    } else if (Arrays.compareUnsigned(key, old.lowest) < 0) {
      bounds = new Bounds(key, old.highest);
    } else if (Arrays.compareUnsigned(key, old.highest) > 0) {
      bounds = new Bounds(old.lowest, key);
    }
  }

  boolean mayHold(byte[] bytes, int keyStart, int keyEnd) {
    Bounds now = bounds;
    return now != null
        && Arrays.compareUnsigned(bytes, keyStart, keyEnd, now.lowest, 0, now.lowest.length) >= 0
        && Arrays.compareUnsigned(bytes, keyStart, keyEnd, now.highest, 0, now.highest.length) <= 0;
  }

  boolean mayHoldAnyOf(byte[] from, byte[] to) {
    Bounds now = bounds;
    return now != null
        && Arrays.compareUnsigned(from, now.highest) <= 0
        && Arrays.compareUnsigned(to, now.lowest) > 0;
  }

  /** Empty if all of the family's keys are lower. */
  Optional<byte[]> firstPossibleKeyFrom(byte[] from) {
    Bounds now = bounds;
    if (now == null || Arrays.compareUnsigned(from, now.highest) > 0) {
      return Optional.empty();
    }
    return Optional.of(Arrays.compareUnsigned(from, now.lowest) > 0 ? from : now.lowest);
  }

  /** The caller must see to it that the family stays open for as long as the iterator does. */
  RocksIterator newIterator(ReadOptions options) {
    return db.newIterator(handle, options);
  }

  /** Returns null if the family has no such row. */
  byte[] get(byte[] key) throws RocksDBException {
    lifetime.readLock().lock();
    try {
      return isClosed ? null : db.get(handle, key);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  long fileBytes() {
    return db.getColumnFamilyMetaData(handle).size();
  }

  boolean isEmpty() throws RocksDBException {
    try (ReadOptions options = new ReadOptions();
        RocksIterator rows = newIterator(options.setFillCache(false))) {
      rows.seekToFirst();
      rows.status();
      return !rows.isValid();
    }
  }

  /** Its files are deleted once it is also closed. */
  void drop() throws RocksDBException {
    db.dropColumnFamily(handle);
  }

  @Override
  public void close() {
    lifetime.writeLock().lock();
    try {
      isClosed = true;
    } finally {
      lifetime.writeLock().unlock();
    }
    handle.close();
  }
}

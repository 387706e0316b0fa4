package io.tenure.kv;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The changes of one write to RocksDB's memtables, in native memory. */
final class RocksBatch implements FamilyChanges, AutoCloseable {
  private static final int PASSAGE_BYTES = 16 << 10;
  private static final long MOST_KEPT_BYTES = 16 << 20;

  /** The process keeps one for the next write, since fresh memory costs a fault for each page. */
  private static final AtomicReference<RocksBatch> SPARE = new AtomicReference<>();

  private final WriteBatch changes = new WriteBatch();

  // RocksDB cannot take a part of an array, so a row passes through these views of one buffer.
  private final ByteBuffer key = ByteBuffer.allocateDirect(PASSAGE_BYTES);
  private final ByteBuffer value = key.duplicate();

  private RocksBatch() {}

  static RocksBatch empty() {
    RocksBatch spare = SPARE.getAndSet(null);
    return spare != null ? spare : new RocksBatch();
  }

  @Override
  public void put(ColumnFamilyHandle family, byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    try {
      if (valueEnd - keyStart > PASSAGE_BYTES) {
        changes.put(
            family,
            Arrays.copyOfRange(bytes, keyStart, keyEnd),
            Arrays.copyOfRange(bytes, keyEnd, valueEnd));
      } else {
        key.clear().put(0, bytes, keyStart, valueEnd - keyStart).limit(keyEnd - keyStart);
        changes.put(family, key, value.limit(valueEnd - keyStart).position(keyEnd - keyStart));
      }
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void delete(ColumnFamilyHandle family, byte[] deletedKey) {
    try {
      changes.delete(family, deletedKey);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void deleteRange(ColumnFamilyHandle family, byte[] from, byte[] to) {
    try {
      changes.deleteRange(family, from, to);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  WriteBatch changes() {
    return changes;
  }

  @Override
  public void close() {
    RocksBatch unwanted = this;
    if (changes.getDataSize() <= MOST_KEPT_BYTES) {
      changes.clear();
      unwanted = SPARE.getAndSet(this);
    }
    if (unwanted != null) {
      unwanted.changes.close();
    }
  }
}

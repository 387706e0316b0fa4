package io.tenure.store.kv;

import java.nio.file.Path;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The RocksDB under a table, failing with {@link DiskException}. Any thread may use it. */
record Database(RocksDB db) implements AutoCloseable {
  byte[] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** The series' rows in [from, to), as they are now. */
  Cursor open(byte[] series, byte[] from, byte[] to, boolean downwards) {
    return new Cursor(db, series, from, to, downwards);
  }

  /** All of the batch or none of it, with no write-ahead log. */
  void write(RocksBatch batch) {
    try (WriteOptions unlogged = new WriteOptions();
        WriteBatch rows = batch.toNative()) {
      db.write(unlogged.setDisableWAL(true), rows);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  void checkpoint(Path folder) {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(folder.toString());
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void close() {
    db.close();
  }
}

package io.tenure.kv;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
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

  /** As {@link Table#scan}, and returns whether the visitor wanted more. */
  boolean scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    try (Slice lower = new Slice(join(series, from));
        Slice upper = new Slice(join(series, to));
        ReadOptions options = new ReadOptions();
        RocksIterator cursor =
            db.newIterator(options.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
      Runnable start = downwards ? cursor::seekToLast : cursor::seekToFirst;
      Runnable step = downwards ? cursor::prev : cursor::next;
      for (start.run(); cursor.isValid(); step.run()) {
        byte[] row = cursor.key();
        if (!visitor.test(Arrays.copyOfRange(row, series.length, row.length), cursor.value())) {
          return false;
        }
      }
      cursor.status();
      return true;
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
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

  private static byte[] join(byte[] series, byte[] key) {
    byte[] row = Arrays.copyOf(series, series.length + key.length);
    System.arraycopy(key, 0, row, series.length, key.length);
    return row;
  }
}

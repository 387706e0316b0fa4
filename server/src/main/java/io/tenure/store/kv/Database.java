package io.tenure.store.kv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB under a table, failing with {@link DiskException}. Any thread may use it, but only
 * one at a time may make a checkpoint or close it.
 *
 * <p>Its column families are always flushed together, so its files hold whole writes.
 */
final class Database implements AutoCloseable {
  private final RocksDB db;

  /** Its lock is held to change it, and for all of a write, which must find every family there. */
  private final ExpiringFamilies expiring;

  private final AtomicInteger frozenViews = new AtomicInteger();

  /** {@code handles} are those of all families but the default one. */
  Database(RocksDB db, ColumnFamilyOptions forExpiring, List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    this.db = db;
    this.expiring = new ExpiringFamilies(db, forExpiring, handles);
  }

  byte[] get(byte[] key) {
    try {
      byte[] value = expiring.get(key);
      return value != null ? value : db.get(key);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** Checks every block of every family. */
  void verifyChecksums() {
    try {
      db.verifyChecksum();
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** The series' rows in [from, to), as they are now. */
  Cursor open(byte[] series, byte[] from, byte[] to, boolean downwards) {
    return new Cursor(db, series, from, to, downwards);
  }

  ScanBudget newScanBudget() {
    return new ScanBudget(db);
  }

  /** No family is dropped while this is open, since one that is empty now may have rows in it. */
  FrozenRows freeze() {
    synchronized (expiring) {
      frozenViews.incrementAndGet();
      return new FrozenRows(db, expiring.newestFirst(), frozenViews::decrementAndGet);
    }
  }

  /** All of the buffer or none of it, with no write-ahead log. */
  void write(WriteBuffer buffer) {
    var batch = new RocksBatch(buffer.sizeBytes());
    synchronized (expiring) {
      try {
        var deletions = new DeletionRuns(db, batch);
        buffer.replayInOrder(new Router(batch, deletions));
        deletions.endRun();
        try (WriteOptions unlogged = new WriteOptions();
            WriteBatch rows = batch.toNative()) {
          db.write(unlogged.setDisableWAL(true), rows);
        }
      } catch (RocksDBException e) {
        throw DiskException.of(e);
      }
    }
  }

  /**
   * Also drops the families that were empty before it began. They must wait for its flush, or a
   * crash could take the table back to a commit at which their rows had not been deleted yet.
   */
  void checkpoint(Path folder) {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      List<Family> emptied = findEmptied();
      synchronized (expiring) {
        // The flush lists the families and may then wait, so it would miss one that began later.
        expiring.ensureFilling();
      }
      checkpoint.createCheckpoint(folder.toString());
      synchronized (expiring) {
        if (frozenViews.get() > 0) {
          emptied.clear();
        }
        expiring.remove(emptied);
        expiring.stopFillingIfFull();
      }
      drop(emptied);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void close() {
    expiring.close();
    db.close();
  }

  private List<Family> findEmptied() throws RocksDBException {
    List<Family> full;
    synchronized (expiring) {
      full = expiring.full();
    }
    List<Family> emptied = new ArrayList<>();
    for (Family family : full) {
      if (family.isEmpty()) {
        emptied.add(family);
      }
    }
    return emptied;
  }

  private static void drop(List<Family> families) throws RocksDBException {
    try {
      for (Family family : families) {
        family.drop();
      }
    } finally {
      families.forEach(Family::close);
    }
  }

  /** Sends each change to the families that it concerns. */
  private final class Router implements WriteBuffer.Changes {
    private final RocksBatch batch;
    private final DeletionRuns deletions;

    Router(RocksBatch batch, DeletionRuns deletions) {
      this.deletions = deletions;
      this.batch = batch;
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      expiring.deleteRange(batch, from, to);
      batch.deleteRange(RocksBatch.DEFAULT_FAMILY, from, to);
    }

    @Override
    public void delete(byte[] bytes, int keyStart, int keyEnd) throws RocksDBException {
      expiring.delete(batch, bytes, keyStart, keyEnd);
      deletions.add(Arrays.copyOfRange(bytes, keyStart, keyEnd));
    }

    @Override
    public void put(byte[] bytes, int keyStart, int keyEnd, int valueEnd) throws RocksDBException {
      // An older value in an expiring family would hide this one.
      expiring.delete(batch, bytes, keyStart, keyEnd);
      deletions.endRun();
      batch.put(RocksBatch.DEFAULT_FAMILY, bytes, keyStart, keyEnd, valueEnd);
    }

    @Override
    public void putExpiring(byte[] bytes, int keyStart, int keyEnd, int valueEnd)
        throws RocksDBException {
      expiring.put(batch, bytes, keyStart, keyEnd, valueEnd);
    }
  }
}

package io.tenure.kv;

import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.Holder;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB under a table, failing with {@link DiskException}. Any thread may use it, but only
 * one at a time may make a checkpoint or close it.
 *
 * <p>Its column families are always flushed together, so its files hold whole writes. {@link
 * SortedRun} says how that is kept for the writes that need no flush.
 */
final class Database implements AutoCloseable {
  private final RocksDB db;
  private final LongSupplier nanoTime;

  /** Its lock is held to change it, and for all of a write, which must find every family there. */
  private final ExpiringFamilies expiring;

  /** Held while the files are copied, and while they hold only a part of a {@link SortedRun}. */
  private final Object wholeFiles = new Object();

  private boolean hasPartOfARun;
  private final AtomicInteger frozenViews = new AtomicInteger();
  private final AtomicLong deletingWrites = new AtomicLong();
  private final AtomicLong merges = new AtomicLong();
  private volatile boolean isClosing;

  /** {@code handles} are those of all families but the default one. */
  Database(
      RocksDB db,
      ColumnFamilyOptions forExpiring,
      List<ColumnFamilyHandle> handles,
      LongSupplier nanoTime)
      throws RocksDBException {
    this.db = db;
    this.nanoTime = nanoTime;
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

  /**
   * The cache only decides whether to read, and the row always comes from {@link #get}. RocksDB's
   * look at its cache gives an empty value if a file's index is missing, and no row after an error.
   */
  Glimpse glimpse(byte[] key) {
    Holder<byte[]> cached = new Holder<>();
    boolean needsDisk =
        expiring.mayHold(key)
            || (db.keyMayExist(key, cached)
                && (cached.getValue() == null || cached.getValue().length == 0));
    return needsDisk ? Glimpse.UNKNOWN : Glimpse.of(get(key));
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

  /** While it is so, a merge may have to keep rows that have been replaced or deleted. */
  boolean hasFrozenView() {
    return frozenViews.get() > 0;
  }

  /** All of the buffer or none of it, with no write-ahead log. */
  void write(WriteBuffer buffer) {
    synchronized (expiring) {
      try (RocksBatch batch = RocksBatch.empty();
          var unlogged = new WriteOptions()) {
        boolean hasDeleted = route(buffer, batch);
        db.write(unlogged.setDisableWAL(true), batch.changes());
        deletingWrites.addAndGet(hasDeleted ? 1 : 0);
      } catch (RocksDBException e) {
        throw DiskException.of(e);
      }
    }
  }

  /**
   * The same as a {@link SortedRun}, which costs less for each row and far more for each write.
   * After a failure nothing more may be written until the database is opened again.
   */
  void writeToFiles(WriteBuffer buffer) {
    synchronized (expiring) {
      try (var run = new SortedRun(Path.of(db.getName()))) {
        boolean hasDeleted = route(buffer, run);
        db.getLiveFiles(/* flushMemtable= */ true);
        run.commitAfter(appliedIndex());
        takeInCommittedRun();
        deletingWrites.addAndGet(hasDeleted ? 1 : 0);
      } catch (IOException e) {
        throw DiskException.of(e);
      } catch (RocksDBException e) {
        throw DiskException.of(e);
      }
    }
  }

  /** To be called when the database has been opened for writing, before anything reads it. */
  void recover() {
    synchronized (expiring) {
      takeInCommittedRun();
      expiring.noteKeysInFiles();
    }
  }

  private void takeInCommittedRun() {
    synchronized (expiring) {
      List<ColumnFamilyHandle> families = new ArrayList<>();
      expiring.newestFirst().forEach(family -> families.add(family.handle));
      families.add(db.getDefaultColumnFamily());
      synchronized (wholeFiles) {
        try {
          hasPartOfARun = true;
          SortedRun.takeIn(db, families, Path.of(db.getName()), appliedIndex());
          hasPartOfARun = false;
        } catch (IOException e) {
          throw DiskException.of(e);
        } catch (RocksDBException e) {
          throw DiskException.of(e);
        }
      }
    }
  }

  private long appliedIndex() throws RocksDBException {
    return RocksTable.number(db.get(RocksTable.APPLIED_KEY));
  }

  /** Returns whether rows of the default family are deleted. */
  private boolean route(WriteBuffer buffer, FamilyChanges changes) throws RocksDBException {
    var deletions = new DeletionRuns(db, changes, nanoTime);
    var router = new Router(changes, deletions);
    buffer.replayInOrder(router);
    deletions.endRun();
    router.noteExpiringKeys();
    return router.hasDeleted;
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
      synchronized (wholeFiles) {
        if (hasPartOfARun) {
          throw DiskException.of(new IOException("an earlier write to the table has failed"));
        }
        checkpoint.createCheckpoint(folder.toString());
      }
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

  /** A count that rises whenever rows of the default family have been deleted. */
  long deletingWrites() {
    return deletingWrites.get();
  }

  /** The size of the default family's files. */
  long lastingBytes() {
    return db.getColumnFamilyMetaData().size();
  }

  /** See {@link DeadShare}. */
  DeadShare.Shares deadShares() {
    try {
      return DeadShare.of(db, () -> isClosing);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** The size of the families that the next checkpoints will drop. Not during a checkpoint. */
  long expiredBytes() {
    long bytes = 0;
    try {
      for (Family family : expiring.newestFirst().reversed()) {
        if (frozenViews.get() == 0 && family.fileBytes() > 0 && family.isEmpty()) {
          bytes += family.fileBytes();
        } else if (family.fileBytes() > 0) {
          break; // Newer ones expire later, and looking costs a read from each of their files.
        }
      }
      return bytes;
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** Puts all that has been written into files. Not during a checkpoint. */
  void flush() {
    try {
      synchronized (expiring) {
        expiring.ensureFilling();
      }
      // Unlike RocksDB.flush, this takes all families together, as a checkpoint does.
      db.getLiveFiles(/* flushMemtable= */ true);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  List<String> filesInUse() {
    return db.getLiveFilesMetaData().stream().map(it -> it.fileName().replace("/", "")).toList();
  }

  StoredRuns runs() {
    return new StoredRuns(db, merges::incrementAndGet);
  }

  long merges() {
    return merges.get();
  }

  /**
   * Merges the files of each of the {@link ExpiringFamilies}, which drops their dead rows. Returns
   * false if the database is closing.
   */
  boolean tryToMergeExpiring() {
    List<Family> families;
    synchronized (expiring) {
      frozenViews.incrementAndGet();
      families = expiring.newestFirst();
    }
    try {
      return families.stream().allMatch(it -> StoredRuns.tryToMergeAllOf(db, it.handle));
    } finally {
      frozenViews.decrementAndGet();
    }
  }

  /** It writes one row again, so that the flush has a file to list. */
  void beginAnotherManifest(Runnable flush) {
    try {
      Manifests.beginAnotherDuring(
          db,
          () -> {
            writeFormatAgain();
            flush.run();
          });
    } catch (RocksDBException e) {
      if (!isClosing) {
        throw DiskException.of(e);
      }
    }
  }

  private void writeFormatAgain() {
    synchronized (expiring) {
      try (var unlogged = new WriteOptions()) {
        db.put(unlogged.setDisableWAL(true), RocksTable.FORMAT_KEY, db.get(RocksTable.FORMAT_KEY));
      } catch (RocksDBException e) {
        throw DiskException.of(e);
      }
    }
  }

  /** All but a few of the {@link #runs}, and much quicker to count. */
  int runsInLevelZero() {
    try {
      return Integer.parseInt(db.getProperty("rocksdb.num-files-at-level0"));
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** The first step of closing. It cuts a merge or a survey short. */
  void stopBackgroundWork() {
    isClosing = true;
    db.cancelAllBackgroundWork(/* wait= */ false);
  }

  @Override
  public void close() {
    expiring.close();
    db.close();
  }

  private boolean takesSpace(byte[] from, byte[] to) {
    return estimateBytes(from, to) > 0;
  }

  long estimateBytes(byte[] from, byte[] to) {
    try (var start = new Slice(from);
        var end = new Slice(to)) {
      List<Range> range = List.of(new Range(start, end));
      return db.getApproximateSizes(range, INCLUDE_FILES, INCLUDE_MEMTABLES)[0];
    }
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
    private final FamilyChanges batch;
    private final DeletionRuns deletions;
    boolean hasDeleted;

    // The first and the last key of the expiring rows.
    private byte[] firstExpiring;
    private byte[] lastBytes;
    private int lastStart;
    private int lastEnd;

    Router(FamilyChanges batch, DeletionRuns deletions) {
      this.deletions = deletions;
      this.batch = batch;
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      // Even an idle shard keeps deleting the ranges of results that would have expired.
      hasDeleted = hasDeleted || takesSpace(from, to);
      expiring.deleteRange(batch, from, to);
      batch.deleteRange(db.getDefaultColumnFamily(), from, to);
    }

    @Override
    public void delete(byte[] bytes, int keyStart, int keyEnd) throws RocksDBException {
      expiring.delete(batch, bytes, keyStart, keyEnd);
      hasDeleted = true;
      deletions.add(Arrays.copyOfRange(bytes, keyStart, keyEnd));
    }

    @Override
    public void put(byte[] bytes, int keyStart, int keyEnd, int valueEnd) throws RocksDBException {
      // An older value in an expiring family would hide this one.
      expiring.delete(batch, bytes, keyStart, keyEnd);
      deletions.endRun();
      batch.put(db.getDefaultColumnFamily(), bytes, keyStart, keyEnd, valueEnd);
    }

    @Override
    public void putExpiring(byte[] bytes, int keyStart, int keyEnd, int valueEnd)
        throws RocksDBException {
      firstExpiring =
          firstExpiring != null ? firstExpiring : Arrays.copyOfRange(bytes, keyStart, keyEnd);
      lastBytes = bytes;
      lastStart = keyStart;
      lastEnd = keyEnd;
      expiring.put(batch, bytes, keyStart, keyEnd, valueEnd);
    }

    void noteExpiringKeys() {
      if (firstExpiring != null) {
        expiring.notePut(firstExpiring, Arrays.copyOfRange(lastBytes, lastStart, lastEnd));
      }
    }
  }
}

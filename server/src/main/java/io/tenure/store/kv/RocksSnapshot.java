package io.tenure.store.kv;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * A snapshot in RocksDB. The rows of its commit may still be on their way there when it is asked
 * for, so it is {@linkplain #take taken} later, by the thread that has written them.
 */
final class RocksSnapshot implements Snapshot {
  private final RocksDB db;
  private final Consumer<Snapshot> onClose;
  private volatile CompletableFuture<Void> taken;

  /** Null before it is taken, and after it is released. */
  private org.rocksdb.Snapshot frozen;

  private int scansUnderWay;
  private boolean isClosed;

  RocksSnapshot(RocksDB db, Consumer<Snapshot> onClose) {
    this.db = db;
    this.onClose = onClose;
  }

  /** No scan begins until this completes, which it does after {@link #take}. */
  void awaits(CompletableFuture<Void> taken) {
    this.taken = taken;
  }

  synchronized void take() {
    if (!isClosed) {
      frozen = db.getSnapshot();
    }
  }

  @Override
  public boolean scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
    WriteBehind.await(taken);
    org.rocksdb.Snapshot view = beginScan();
    if (view == null) {
      return false;
    }
    // One pass over everything must not push the rows that objects are using out of the cache.
    try (ReadOptions options = new ReadOptions();
        RocksIterator rows =
            db.newIterator(options.setSnapshot(view).setTotalOrderSeek(true).setFillCache(false))) {
      boolean isReserved = Arrays.compareUnsigned(from, RocksTable.FIRST_UNRESERVED_KEY) < 0;
      rows.seek(isReserved ? RocksTable.FIRST_UNRESERVED_KEY : from);
      while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
      return true;
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    } finally {
      endScan();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    releaseIfUnused();
    onClose.accept(this);
  }

  private synchronized org.rocksdb.Snapshot beginScan() {
    if (isClosed) {
      return null;
    }
    scansUnderWay++;
    return frozen;
  }

  private synchronized void endScan() {
    scansUnderWay--;
    releaseIfUnused();
  }

  private void releaseIfUnused() {
    if (isClosed && scansUnderWay == 0 && frozen != null) {
      db.releaseSnapshot(frozen);
      frozen = null;
    }
  }
}

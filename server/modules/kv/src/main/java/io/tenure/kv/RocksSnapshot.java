package io.tenure.kv;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * A snapshot in RocksDB. The rows of its commit may still be on their way there when it is asked
 * for, so it is {@linkplain #take taken} later, by the thread that has written them.
 */
final class RocksSnapshot implements Snapshot {
  private final Database database;
  private final Consumer<Snapshot> onClose;
  private volatile CompletableFuture<Void> taken;

  /** Null before it is taken, and after it is released. */
  private FrozenRows frozen;

  private int scansUnderWay;
  private boolean isClosed;

  RocksSnapshot(Database database, Consumer<Snapshot> onClose) {
    this.database = database;
    this.onClose = onClose;
  }

  /** No scan begins until this completes, which it does after {@link #take}. */
  void awaits(CompletableFuture<Void> taken) {
    this.taken = taken;
  }

  synchronized void take() {
    if (!isClosed) {
      frozen = database.freeze();
    }
  }

  @Override
  public boolean scanSlice(
      byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor, Consumer<byte[]> onCut) {
    WriteBehind.await(taken);
    FrozenRows view = beginScan();
    if (view == null) {
      return false;
    }
    try {
      boolean isReserved = Arrays.compareUnsigned(from, RocksTable.FIRST_UNRESERVED_KEY) < 0;
      view.scanSlice(isReserved ? RocksTable.FIRST_UNRESERVED_KEY : from, to, visitor, onCut);
      return true;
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

  private synchronized FrozenRows beginScan() {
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
      frozen.close();
      frozen = null;
    }
  }
}

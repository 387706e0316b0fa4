package io.tenure.kv;

import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;

/**
 * The work that one slice of a scan may do beyond what its visitor sees, which comes to some tens
 * of milliseconds. RocksDB counts that work for each thread, so a budget belongs to one thread.
 */
final class ScanBudget {
  static final int MOST_SKIPPED_ROWS = 1 << 16;

  /** The rows under the tombstones may be large. */
  private static final long MOST_READ_BYTES = 32 << 20;

  private final PerfContext counters;
  private final long skippedRowsBefore;
  private final long readBytesBefore;

  ScanBudget(RocksDB db) {
    db.setPerfLevel(PerfLevel.ENABLE_COUNT);
    this.counters = db.getPerfContext();
    this.skippedRowsBefore = skippedRows();
    this.readBytesBefore = counters.getBlockReadByte();
  }

  boolean isSpent() {
    return skippedRows() - skippedRowsBefore >= MOST_SKIPPED_ROWS
        || counters.getBlockReadByte() - readBytesBefore >= MOST_READ_BYTES;
  }

  /** Tombstones, and rows that were written after the scan's snapshot. */
  private long skippedRows() {
    return counters.getInternalDeleteSkippedCount() + counters.getInternalRecentSkippedCount();
  }
}

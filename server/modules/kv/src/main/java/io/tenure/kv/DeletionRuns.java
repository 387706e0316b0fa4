package io.tenure.kv;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDB;

/**
 * Writes the deletions of many neighbouring rows as one deletion of their range.
 *
 * <p>A retention job, a queue and the index of alarms all delete rows in about the order of their
 * keys. Each deletion would leave a tombstone that later scans pass one at a time, whereas they
 * jump over a deleted range. A range is used only after reading that the database has no other row
 * in it. That stays true, because this runs on the one thread that writes to the database.
 */
final class DeletionRuns {
  /** A deleted range costs every read a little, so a short run is not worth one. */
  private static final int LEAST_ROWS = 512;

  /** For all the reading of one batch. The group's next buffer may be waiting for it. */
  private static final long MOST_READING_NANOS = Duration.ofMillis(100).toNanos();

  private final RocksDB db;
  private final FamilyChanges batch;
  private final LongSupplier nanoTime;
  private final List<byte[]> keys = new ArrayList<>();
  private long readingNanos;

  /** How many of the keys are in the batch. */
  private int written;

  DeletionRuns(RocksDB db, FamilyChanges batch, LongSupplier nanoTime) {
    this.db = db;
    this.batch = batch;
    this.nanoTime = nanoTime;
  }

  /** The keys must come in ascending order. */
  void add(byte[] key) {
    keys.add(key);
  }

  /** To be called before the batch is given a row with a higher key, and after its last row. */
  void endRun() {
    if (keys.isEmpty()) {
      return;
    } else if (keys.size() >= LEAST_ROWS && readingNanos < MOST_READING_NANOS) {
      long startedNanos = nanoTime.getAsLong();
      writeRanges(startedNanos + MOST_READING_NANOS - readingNanos);
      readingNanos += nanoTime.getAsLong() - startedNanos;
    }
    writeEach(keys.size());
    keys.clear();
    written = 0;
  }

  private void writeRanges(long deadlineNanos) {
    try (var stored =
        new Stepper(
            keys.getFirst(),
            Table.keyAfter(keys.getLast()),
            /* downwards= */ false,
            it -> db.newIterator(it.setTotalOrderSeek(true).setFillCache(false)))) {
      // No row stays between the keys from `written` up to but not including `checked`.
      int checked = 0;
      while (stored.step()) {
        byte[] row = stored.key();
        while (row != null && Arrays.compareUnsigned(keys.get(checked), row) < 0) {
          checked++;
        }
        boolean isLate = nanoTime.getAsLong() - deadlineNanos > 0;
        if (isLate || (row != null && !Arrays.equals(keys.get(checked), row))) {
          writeAtLeast(checked);
          if (isLate || keys.size() - written < LEAST_ROWS) {
            return;
          }
          checked = written;
          stored.skipTo(keys.get(written));
        }
      }
      writeAtLeast(keys.size());
    }
  }

  /** After a short run it writes further keys singly, so scattered deletions cost few reads. */
  private void writeAtLeast(int checked) {
    if (checked - written < LEAST_ROWS) {
      writeEach(Math.min(keys.size(), written + LEAST_ROWS));
    } else {
      byte[] end = Table.keyAfter(keys.get(checked - 1));
      batch.deleteRange(db.getDefaultColumnFamily(), keys.get(written), end);
      written = checked;
    }
  }

  private void writeEach(int end) {
    for (; written < end; written++) {
      batch.delete(db.getDefaultColumnFamily(), keys.get(written));
    }
  }
}

package io.tenure.kv;

import java.util.Arrays;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Goes through a range of keys in steps of bounded length.
 *
 * <p>A deleted row stays in RocksDB's files as a <em>tombstone</em> until they are merged, and an
 * ordinary iterator passes over any number of those in one call. A step of this class ends either
 * at a row or among the tombstones, and there is always a {@link #position} to resume from.
 */
final class Stepper implements AutoCloseable {
  /** Far more than RocksDB spends on the versions of one key, so every step gets further. */
  private static final int MOST_SKIPPED_PER_STEP = 512;

  private final boolean downwards;
  private final Slice lower;
  private final Slice upper;
  private final ReadOptions options = new ReadOptions();
  private final RocksIterator rows;

  /** Null unless the last step ended at a row. */
  private byte[] key;

  /** Counts only while there is no key. */
  private byte[] position;

  /** The opener may change the options before it uses them. */
  Stepper(byte[] from, byte[] to, boolean downwards, Function<ReadOptions, RocksIterator> opener) {
    this.downwards = downwards;
    this.position = downwards ? to : from;
    this.lower = new Slice(from);
    this.upper = new Slice(to);
    options.setIterateLowerBound(lower).setIterateUpperBound(upper);
    this.rows = opener.apply(options.setMaxSkippableInternalKeys(MOST_SKIPPED_PER_STEP));
  }

  /** Returns false if the range has nothing more. */
  boolean step() {
    move();
    if (rows.isValid()) {
      key = rows.key();
      return true;
    }
    try {
      rows.status();
      return false;
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw DiskException.of(e);
      }
      skipTo(interruptedPosition());
      return true;
    }
  }

  /** Null if the last step ended among tombstones. */
  byte[] key() {
    return key;
  }

  byte[] value() {
    return rows.value();
  }

  /** The keys that remain are those from here upwards, or those below it if going downwards. */
  byte[] position() {
    if (key == null) {
      return position;
    }
    return downwards ? key : Table.keyAfter(key);
  }

  void skipTo(byte[] further) {
    key = null;
    position = further;
  }

  @Override
  public void close() {
    rows.close();
    options.close();
    upper.close();
    lower.close();
  }

  private void move() {
    if (key != null && downwards) {
      rows.prev();
    } else if (key != null) {
      rows.next();
    } else if (downwards) {
      rows.seekForPrev(position);
      if (rows.isValid() && Arrays.equals(rows.key(), position)) {
        rows.prev();
      }
    } else {
      rows.seek(position);
    }
  }

  /**
   * RocksDB gives the key that it had reached as the property "rocksdb.iterator.internal-key". Its
   * Java interface lacks that, but {@code key()} returns the same field. {@code SlicedScanTest}
   * fails if a later version stops doing so. The key itself may not have been judged yet.
   */
  private byte[] interruptedPosition() {
    byte[] reached = downwards ? Table.keyAfter(rows.key()) : rows.key();
    int order = Arrays.compareUnsigned(reached, position());
    if (downwards ? order >= 0 : order <= 0) {
      throw new IllegalStateException("RocksDB does not say how far an interrupted scan has got");
    }
    return reached;
  }
}

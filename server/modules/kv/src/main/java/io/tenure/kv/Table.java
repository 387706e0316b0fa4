package io.tenure.kv;

import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * Keys and values, ordered by unsigned bytes. Keys that start with a zero byte are reserved, and
 * none may start with 0xff.
 *
 * <p>A row either stands alone and is found by its key, or is one of a <em>series</em> and is found
 * by a scan. A series is a prefix that no row outside it has.
 *
 * <p>Writes are staged, and no read sees them until {@link #commit}. A scan sees the table as it
 * was at one commit.
 */
public interface Table {
  /** A scan is much cheaper if few other series start with the same so many bytes. */
  int TELLING_BYTES = 5;

  /** The lowest key that is higher than this one. */
  static byte[] keyAfter(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns null if there is no such key. */
  byte[] get(byte[] key);

  /**
   * Has exactly the result of {@link #get}, for a caller who has read the row from any replica that
   * had applied this index. If that was lately, the disk is not read again.
   *
   * @param known null if there was no such key
   */
  byte[] get(byte[] key, byte[] known, long knownAtIndex);

  /** The result of {@link #get}, unless that would probably wait for the disk. */
  Glimpse glimpse(byte[] key);

  default boolean isKnownToLack(byte[] key) {
    return glimpse(key).isAbsent();
  }

  /** Whether the row is in memory, so that {@link #get} will probably not wait for the disk. */
  default boolean hasInMemory(byte[] key) {
    return glimpse(key).value() != null;
  }

  /** A row to fill and to put. */
  Row newRow();

  /** It must not be changed afterwards. */
  void put(Row row);

  default void put(byte[] key, byte[] value) {
    put(newRow().add(key).shareValue(value));
  }

  /**
   * Has exactly the effect of {@link #put}, but is much cheaper for rows that come in about the
   * order of their keys, and that {@link #deleteRange} will remove in that order. A row that is far
   * out of order would make reads slower, and keep its neighbours on disk for as long as it lives.
   */
  void putExpiring(Row row);

  default void putExpiring(byte[] key, byte[] value) {
    putExpiring(newRow().add(key).shareValue(value));
  }

  /** Deletes from {@code from} up to but not including {@code to}, where there is no series. */
  void deleteRange(byte[] from, byte[] to);

  /**
   * Visits a series from {@code from} up to but not including {@code to}, upwards or downwards,
   * until the visitor returns false. Those keys, and the visitor's, are without the prefix.
   *
   * <p>It takes time for each row that the range has ever had, until the deleted ones have left the
   * disk. Where a user decides how many those are, use {@link #scanSlice}.
   */
  void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor);

  /**
   * Like {@link #scan}, but stops early once it has passed over many deleted rows.
   *
   * @return null if the range has ended or the visitor has had enough. Otherwise the position to
   *     resume from, which takes the place of {@code from}, or of {@code to} if going downwards. It
   *     lies strictly between the two, and is a key that the series has had, or {@link #keyAfter}
   *     one.
   */
  byte[] scanSlice(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor);

  /** A null value deletes the row. */
  default void putIn(byte[] series, byte[] key, byte[] value) {
    put(newRow().add(series).endSeries().add(key).shareValue(value));
  }

  /** Deletes a series' rows from {@code from} up to but not including {@code to}. */
  void deleteRangeIn(byte[] series, byte[] from, byte[] to);

  /** Makes the staged writes visible, all at once, as the effect of the log entry at this index. */
  void commit(long index);

  /**
   * Runs reads that may wait for the disk, where they keep no commit waiting: perhaps on another
   * thread, and later. They may use only {@link #get}, scans, estimates and snapshots, and are
   * dropped if the table is closed or has too many waiting.
   */
  void readAside(Runnable reads);

  /** Roughly what the rows in [from, to) take on the disk. The latest writes may be left out. */
  long estimateBytes(byte[] from, byte[] to);

  /** The table as of the last commit. It takes disk space for as long as it is open. */
  Snapshot snapshot();

  /** The index of the last commit, or 0. */
  long appliedIndex();
}

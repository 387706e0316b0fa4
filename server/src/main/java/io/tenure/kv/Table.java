package io.tenure.kv;

import java.util.function.BiPredicate;

/**
 * Keys and values, ordered by unsigned bytes. Keys that start with a zero byte are reserved.
 *
 * <p>Writes are staged, and no read sees them until {@link #commit}.
 */
public interface Table {
  /** Returns null if there is no such key. */
  byte[] get(byte[] key);

  /**
   * Visits the keys from {@code from} up to but not including {@code to}, upwards or downwards,
   * until the visitor returns false.
   */
  void scan(byte[] from, byte[] to, boolean downwards, BiPredicate<byte[], byte[]> visitor);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes from {@code from} up to but not including {@code to}. */
  void deleteRange(byte[] from, byte[] to);

  /** Makes the staged writes visible, all at once, as the effect of the log entry at this index. */
  void commit(long index);

  /** The index of the last commit, or 0. */
  long appliedIndex();
}

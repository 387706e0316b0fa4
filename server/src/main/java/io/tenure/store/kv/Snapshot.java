package io.tenure.store.kv;

import java.util.function.BiPredicate;

/** All rows of a table, as they were at one commit. Any thread may use it. */
public interface Snapshot extends AutoCloseable {
  /**
   * Visits the rows from this key upwards, until the visitor returns false. The keys are whole: one
   * in a series has that series in front. Call this from {@link Table#readAside}.
   *
   * @return false if the snapshot had been closed, so that nothing was visited
   */
  boolean scan(byte[] from, BiPredicate<byte[], byte[]> visitor);

  /** Does not wait for a scan that is under way. */
  @Override
  void close();
}

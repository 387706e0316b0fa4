package io.tenure.kv;

import org.rocksdb.ColumnFamilyHandle;

/**
 * Takes the changes of one write to RocksDB, and fails with {@link DiskException}.
 *
 * <p>Each family's rows must come in the order of their keys, and each key once. A deleted range
 * hides only the rows of earlier writes, and must come before any row of this write that is in it.
 */
interface FamilyChanges {
  /** The value follows the key. */
  void put(ColumnFamilyHandle family, byte[] bytes, int keyStart, int keyEnd, int valueEnd);

  void delete(ColumnFamilyHandle family, byte[] key);

  void deleteRange(ColumnFamilyHandle family, byte[] from, byte[] to);
}

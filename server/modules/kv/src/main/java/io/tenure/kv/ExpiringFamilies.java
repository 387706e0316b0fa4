package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Where a database keeps the rows of {@link Table#putExpiring}, so that each is written to disk
 * once and never compacted.
 *
 * <p>New rows go into the newest of a few column families, and now and then another is begun. A
 * deletion goes into every family that may have the row. So nothing here decides what has expired,
 * or reads a clock: a family is dropped only when deletions from the log have emptied it, and no
 * reader can tell. Replicas may begin and drop their families at different moments.
 *
 * <p>If a key is in several places, the newest family has its value, and the database's default
 * family comes last. One thread at a time may change things, and any may {@link #get}.
 */
final class ExpiringFamilies implements AutoCloseable {
  private static final String NAME_PREFIX = "expiring-";

  /**
   * The newest family is full once it has this share of all families' bytes. Under a steady load
   * there are then about so many, and one's worth of expired rows waits to be dropped.
   */
  private static final int FAMILIES = 8;

  private final RocksDB db;
  private final ColumnFamilyOptions options;
  private volatile List<Family> newestFirst;
  private long lastNumber;

  /** No family has had a lower key, and nearly all other rows do. Null while there is none. */
  private volatile byte[] lowestKey;

  /** The family that takes new rows, or null if the next row is to begin one. */
  private Family filling;

  ExpiringFamilies(RocksDB db, ColumnFamilyOptions options, List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    this.db = db;
    this.options = options;
    List<Family> found = new ArrayList<>();
    for (ColumnFamilyHandle handle : handles) {
      String name = new String(handle.getName(), UTF_8);
      found.add(new Family(db, handle, Long.parseLong(name.substring(NAME_PREFIX.length()))));
    }
    found.sort(Comparator.comparingLong(family -> -family.number));
    newestFirst = List.copyOf(found);
    noteKeysInFiles();
    filling = found.isEmpty() ? null : found.getFirst();
    lastNumber = found.isEmpty() ? 0 : filling.number;
  }

  /** To be called once the families have files that were not written through this object. */
  void noteKeysInFiles() {
    for (Family family : newestFirst) {
      family.extendToKeysInFiles();
      family.firstPossibleKeyFrom(new byte[0]).ifPresent(this::noteKey);
    }
  }

  static boolean isNameOfOne(byte[] name) {
    return new String(name, UTF_8).matches(NAME_PREFIX + "[0-9]{1,18}");
  }

  /** Returns null if no family has the row. */
  byte[] get(byte[] key) throws RocksDBException {
    for (Family family : candidatesFor(key, 0, key.length)) {
      byte[] value = family.mayHold(key, 0, key.length) ? family.get(key) : null;
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  boolean mayHold(byte[] key) {
    return !candidatesFor(key, 0, key.length).isEmpty();
  }

  void put(FamilyChanges batch, byte[] bytes, int keyStart, int keyEnd, int valueEnd)
      throws RocksDBException {
    ensureFilling();
    batch.put(filling.handle, bytes, keyStart, keyEnd, valueEnd);
  }

  /** To be called with the bounds of a batch's rows, before the database is given them. */
  void notePut(byte[] firstKey, byte[] lastKey) {
    noteKey(firstKey);
    filling.extendTo(firstKey);
    filling.extendTo(lastKey);
  }

  /** It looks first, since a deletion would add a file to a family that has stopped growing. */
  void delete(FamilyChanges batch, byte[] bytes, int keyStart, int keyEnd) throws RocksDBException {
    List<Family> candidates = candidatesFor(bytes, keyStart, keyEnd);
    for (int i = 0; i < candidates.size(); i++) {
      Family family = candidates.get(i);
      if (family.mayHold(bytes, keyStart, keyEnd)
          && family.get(Arrays.copyOfRange(bytes, keyStart, keyEnd)) != null) {
        batch.delete(family.handle, Arrays.copyOfRange(bytes, keyStart, keyEnd));
      }
    }
  }

  void deleteRange(FamilyChanges batch, byte[] from, byte[] to) {
    for (Family family : newestFirst) {
      if (family.mayHoldAnyOf(from, to)) {
        batch.deleteRange(family.handle, from, to);
      }
    }
  }

  List<Family> newestFirst() {
    return newestFirst;
  }

  /** The families that take no more rows. Once one of these is empty, it stays so. */
  List<Family> full() {
    return newestFirst.stream().filter(family -> !family.equals(filling)).toList();
  }

  /** Takes these out of use. The caller then drops and closes them. */
  void remove(List<Family> emptied) {
    newestFirst = newestFirst.stream().filter(family -> !emptied.contains(family)).toList();
  }

  /** From now until {@link #stopFillingIfFull}, no family is begun. */
  void ensureFilling() throws RocksDBException {
    if (filling == null) {
      begin();
    }
  }

  /** To be called after a flush, since only files count. */
  void stopFillingIfFull() {
    long allBytes = newestFirst.stream().mapToLong(Family::fileBytes).sum();
    long fillingBytes = filling == null ? 0 : filling.fileBytes();
    if (fillingBytes > 0 && fillingBytes * FAMILIES >= allBytes) {
      filling = null;
    }
  }

  @Override
  public void close() {
    newestFirst.forEach(Family::close);
  }

  private List<Family> candidatesFor(byte[] bytes, int keyStart, int keyEnd) {
    byte[] lowest = lowestKey;
    boolean isBelowAll =
        lowest == null
            || Arrays.compareUnsigned(bytes, keyStart, keyEnd, lowest, 0, lowest.length) < 0;
    return isBelowAll ? List.of() : newestFirst;
  }

  private void noteKey(byte[] key) {
    if (lowestKey == null || Arrays.compareUnsigned(key, lowestKey) < 0) {
      lowestKey = key;
    }
  }

  private void begin() throws RocksDBException {
    byte[] name = (NAME_PREFIX + ++lastNumber).getBytes(UTF_8);
    var handle = db.createColumnFamily(new ColumnFamilyDescriptor(name, options));
    filling = new Family(db, handle, lastNumber);
    newestFirst = Stream.concat(Stream.of(filling), newestFirst.stream()).toList();
  }
}

package io.tenure.kv;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Finds the rows with which blocks of a database's files end, in ascending order.
 *
 * <p>A file's index has a block under its last key, or under a shorter key just above that. Rows of
 * other files may lie in between, so each file is read by itself.
 */
final class BlockEnds implements AutoCloseable {
  /** Only one row is of interest, and those before it may be large. */
  private static final int MOST_VERSIONS = 12;

  /** RocksDB does not tell a tombstone's key, which is therefore empty here. */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(byte[] key, int valueBytes) {
    boolean isTombstone() {
      return key.length == 0;
    }
  }

  private final RocksDB db;
  private final List<SstFileMetaData> files;
  private final Map<SstFileMetaData, SstFileReader> readers = new HashMap<>();
  private final Options options = new Options();

  BlockEnds(RocksDB db) {
    this.db = db;
    this.files =
        db.getColumnFamilyMetaData().levels().stream().flatMap(it -> it.files().stream()).toList();
  }

  /**
   * The rows of all files that may have a block under this key, newest first. It is empty if the
   * file has been merged away meanwhile.
   */
  List<Row> lastRowsOfBlocksAt(byte[] indexKey) throws RocksDBException {
    List<Row> rows = new ArrayList<>();
    for (SstFileMetaData file : files) {
      if (Arrays.compareUnsigned(file.largestKey(), indexKey) < 0) {
        Optional.ofNullable(readers.remove(file)).ifPresent(SstFileReader::close);
      } else if (Arrays.compareUnsigned(file.smallestKey(), indexKey) <= 0 && tryToOpen(file)) {
        lastRowUpTo(indexKey, readers.get(file)).ifPresent(rows::add);
      }
    }
    return rows.stream()
        .filter(row -> row.isTombstone() || mayStandFor(indexKey, row.key()))
        .toList();
  }

  /** RocksDB shortens a key by cutting it off, and raising its last byte by one. */
  private static boolean mayStandFor(byte[] indexKey, byte[] key) {
    int at = Arrays.mismatch(indexKey, key);
    return at < 0
        || (at == indexKey.length - 1 && at < key.length && indexKey[at] == (byte) (key[at] + 1));
  }

  private boolean tryToOpen(SstFileMetaData file) throws RocksDBException {
    if (!readers.containsKey(file)) {
      Path path = Path.of(file.path(), file.fileName());
      var reader = new SstFileReader(options);
      try {
        reader.open(path.toString());
        readers.put(file, reader);
      } catch (RocksDBException e) {
        reader.close();
        if (!Files.notExists(path)) {
          throw e;
        }
      }
    }
    return readers.containsKey(file);
  }

  private Optional<Row> lastRowUpTo(byte[] key, SstFileReader file) {
    db.setPerfLevel(PerfLevel.ENABLE_COUNT);
    long tombstonesBefore = db.getPerfContext().getInternalDeleteSkippedCount();
    try (var reading = new ReadOptions()) {
      reading.setTotalOrderSeek(true).setFillCache(false);
      reading.setMaxSkippableInternalKeys(MOST_VERSIONS);
      try (SstFileReaderIterator rows = file.newIterator(reading)) {
        rows.seekForPrev(key);
        if (db.getPerfContext().getInternalDeleteSkippedCount() > tombstonesBefore) {
          return Optional.of(new Row(new byte[0], 0));
        }
        return rows.isValid()
            ? Optional.of(new Row(rows.key(), rows.value().length))
            : Optional.empty();
      }
    }
  }

  @Override
  public void close() {
    readers.values().forEach(SstFileReader::close);
    options.close();
  }
}

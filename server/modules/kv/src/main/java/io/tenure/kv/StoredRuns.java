package io.tenure.kv;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * The {@linkplain MergePolicy runs} of a database's default family at one moment, newest first.
 * RocksDB keeps one in each of its higher levels, and the newer ones as single files in level 0.
 */
final class StoredRuns {
  private static final long MERGED_FILE_BYTES = 64 << 20;

  private record Run(int level, List<SstFileMetaData> files) {}

  private final RocksDB db;
  private final Runnable afterMerge;
  private final List<Run> runs = new ArrayList<>();

  StoredRuns(RocksDB db, Runnable afterMerge) {
    this.afterMerge = afterMerge;
    this.db = db;
    for (LevelMetaData level : db.getColumnFamilyMetaData().levels()) {
      if (level.level() == 0) {
        level.files().forEach(file -> runs.add(new Run(0, List.of(file))));
      } else if (!level.files().isEmpty()) {
        runs.add(new Run(level.level(), level.files()));
      }
    }
  }

  int count() {
    return runs.size();
  }

  /** As {@link MergePolicy#choose} takes them. */
  long[] bytes() {
    return runs.stream()
        .mapToLong(
            run ->
                run.files.stream().anyMatch(SstFileMetaData::beingCompacted)
                    ? -1
                    : run.files.stream().mapToLong(SstFileMetaData::size).sum())
        .toArray();
  }

  boolean tryToMergeAll() {
    return tryToMerge(0, runs.size());
  }

  /**
   * Merges the runs from one place up to another, on this thread. Returns false instead if another
   * merge is in the way or has just taken some of them, or if the database is closing.
   */
  boolean tryToMerge(int from, int to) {
    List<String> files =
        runs.subList(from, to).stream()
            .flatMap(run -> run.files.stream())
            .map(SstFileMetaData::fileName)
            .toList();
    int level = Math.max(0, (to == runs.size() ? db.numberLevels() : runs.get(to).level) - 1);
    try (var options = new CompactionOptions()) {
      options.setCompression(Rocks.COMPRESSION);
      if (level > 0) {
        options.setOutputFileSizeLimit(MERGED_FILE_BYTES);
      }
      boolean hasMerged = tryToMerge(db, db.getDefaultColumnFamily(), files, level, options);
      if (hasMerged) {
        afterMerge.run();
      }
      return hasMerged;
    }
  }

  /** The same for all the files of one of the {@link ExpiringFamilies}. */
  static boolean tryToMergeAllOf(RocksDB db, ColumnFamilyHandle family) {
    List<String> files = new ArrayList<>();
    // A sorted run that overlaps no other file lies in the last level, and no merge may go up.
    int deepest = 0;
    for (LevelMetaData level : db.getColumnFamilyMetaData(family).levels()) {
      level.files().forEach(file -> files.add(file.fileName()));
      deepest = level.files().isEmpty() ? deepest : level.level();
    }
    try (var options = new CompactionOptions()) {
      options.setCompression(Rocks.COMPRESSION);
      return files.isEmpty() || tryToMerge(db, family, files, deepest, options);
    }
  }

  private static boolean tryToMerge(
      RocksDB db,
      ColumnFamilyHandle family,
      List<String> files,
      int level,
      CompactionOptions options) {
    try {
      db.compactFiles(options, family, files, level, 0, null);
      return true;
    } catch (RocksDBException e) {
      return switch (e.getStatus() == null ? Status.Code.Undefined : e.getStatus().getCode()) {
        case Aborted, InvalidArgument, ShutdownInProgress -> false;
        default -> throw DiskException.of(e);
      };
    }
  }
}

package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One write that goes straight into table files, one for each column family that it changes. That
 * spares its rows, which are in order already, the way through a memtable.
 *
 * <p>RocksDB takes such files in one family at a time, and a crash in between would leave a key's
 * result without its commit. So a run is first made whole on disk, in a folder of its own:
 *
 * <ol>
 *   <li>Its files are written and synced. A crash now loses the run, and the log supplies its rows.
 *   <li>The folder is renamed after the applied index that the run follows. This commits it.
 *   <li>RocksDB takes the files, last of all the one that changes the applied index. So a database
 *       that is opened with the index in the folder's name takes those that are left. One that it
 *       takes twice does no harm, since nothing was written in between.
 *   <li>An empty file notes the applied index that the database has reached. RocksDB takes a
 *       MANIFEST that was cut short for a torn one, and might open with a part of this run or of an
 *       earlier one. So a database that is behind its note is damaged.
 * </ol>
 *
 * <p>See journal/sorted-runs.md.
 */
final class SortedRun implements FamilyChanges, AutoCloseable {
  private static final String FOLDER_PREFIX = "run-";
  private static final String NOTE_PREFIX = FOLDER_PREFIX + "reached-";
  private static final Pattern NOTE = Pattern.compile(NOTE_PREFIX + "(\\d{1,18})");
  private static final long READ_PIECE_BYTES = 4 << 20;

  private final Path folder;
  private final IdentityHashMap<ColumnFamilyHandle, TableFileWriter> files =
      new IdentityHashMap<>();

  SortedRun(Path databaseFolder) throws IOException {
    folder = Files.createDirectory(databaseFolder.resolve(FOLDER_PREFIX + "unfinished"));
  }

  @Override
  public void put(ColumnFamilyHandle family, byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    fileOf(family).put(bytes, keyStart, keyEnd, valueEnd);
  }

  @Override
  public void delete(ColumnFamilyHandle family, byte[] key) {
    fileOf(family).delete(key);
  }

  @Override
  public void deleteRange(ColumnFamilyHandle family, byte[] from, byte[] to) {
    fileOf(family).deleteRange(from, to);
  }

  /** The database's files must hold all that it was given, and have this applied index. */
  void commitAfter(long appliedIndex) throws IOException {
    files.values().forEach(TableFileWriter::finish);
    Folders.sync(folder);
    Folders.rename(folder, committedIn(folder.getParent(), appliedIndex));
  }

  /**
   * Hands the database the run that follows its applied index, if there is one, and deletes what is
   * left of any run.
   *
   * @param families all of the database's, with the default one last
   */
  static void takeIn(
      RocksDB db, List<ColumnFamilyHandle> families, Path databaseFolder, long appliedIndex)
      throws IOException, RocksDBException {
    for (ColumnFamilyHandle family : families) {
      Path file = committedIn(databaseFolder, appliedIndex).resolve(nameOf(family));
      if (Folders.exists(file)) {
        try (var options = new IngestExternalFileOptions()) {
          options.setMoveFiles(true).setWriteGlobalSeqno(false);
          readIntoMemory(file);
          db.ingestExternalFile(family, List.of(file.toString()), options);
        }
      }
    }
    long reachedIndex = RocksTable.number(db.get(RocksTable.APPLIED_KEY));
    if (reachedIndex > appliedIndex) {
      Files.write(databaseFolder.resolve(NOTE_PREFIX + reachedIndex), new byte[0]);
      Folders.sync(databaseFolder);
    }
    tidy(databaseFolder, reachedIndex);
  }

  /**
   * Deletes all runs, and all notes but the highest. It throws if that one has not been reached.
   */
  private static void tidy(Path databaseFolder, long reachedIndex) throws IOException {
    List<Path> found =
        Folders.list(databaseFolder).stream()
            .filter(path -> path.getFileName().toString().startsWith(FOLDER_PREFIX))
            .toList();
    long notedIndex = found.stream().mapToLong(SortedRun::indexNotedBy).max().orElse(0);
    if (notedIndex > reachedIndex) {
      throw DiskException.damaged(
          "%s had reached entry %d, but its MANIFEST ends at entry %d"
              .formatted(databaseFolder, notedIndex, reachedIndex));
    }
    for (Path path : found) {
      if (!path.endsWith(NOTE_PREFIX + notedIndex)) {
        Folders.delete(path);
      }
    }
  }

  /** 0 if it is no note. */
  private static long indexNotedBy(Path path) {
    Matcher note = NOTE.matcher(path.getFileName().toString());
    return note.matches() ? Long.parseLong(note.group(1)) : 0;
  }

  /** Deletes a run that was not committed. It may hold the space that the next start needs. */
  @Override
  public void close() throws IOException {
    files.values().forEach(TableFileWriter::close);
    Folders.delete(folder);
  }

  /**
   * RocksDB's writer has the system forget the file's pages. But the newest rows are the likeliest
   * to be read, and a group's loop would then wait for the disk.
   *
   * <p>It reads the last piece first. Otherwise the system would read ahead by many megabytes at a
   * time, and the log's syncs would queue behind those.
   */
  private static void readIntoMemory(Path file) throws IOException {
    try (var channel = FileChannel.open(file);
        var nowhere = FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE)) {
      for (long end = channel.size(); end > 0; ) {
        long start = (end - 1) & -READ_PIECE_BYTES;
        // Unlike a read, this copies nothing.
        var _ = channel.transferTo(start, end - start, nowhere);
        end = start;
      }
    }
  }

  private TableFileWriter fileOf(ColumnFamilyHandle family) {
    TableFileWriter file = files.get(family);
    if (file == null) {
      file = new TableFileWriter();
      files.put(family, file);
      try {
        boolean isExpiring = ExpiringFamilies.isNameOfOne(family.getName());
        file.open(folder.resolve(nameOf(family)), Rocks.fileSettings(isExpiring));
      } catch (RocksDBException e) {
        throw DiskException.of(e);
      }
    }
    return file;
  }

  private static Path committedIn(Path databaseFolder, long appliedIndex) {
    return databaseFolder.resolve(FOLDER_PREFIX + "after-" + appliedIndex);
  }

  private static String nameOf(ColumnFamilyHandle family) throws RocksDBException {
    return new String(family.getName(), UTF_8);
  }
}

package io.tenure.kv;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Rewrites a table's files without the rows that were dead when it began, however few those are.
 * One thread uses it, and waits for the disk.
 */
public final class TableScrub {
  private static final String MANIFEST = "MANIFEST-";

  private final RocksTable table;
  private final Database database;
  private final Path folder;

  /** These may still need the dead rows, and a merge would then keep them. */
  private final Set<Snapshot> olderSnapshots;

  /** Null until the rows are in files. */
  private Set<String> oldFiles;

  private boolean hasMergedLasting;
  private boolean hasEverMerged;
  private boolean isRewritten;
  private long rewritingNanos;

  TableScrub(RocksTable table, Database database, Path folder) {
    this.table = table;
    this.database = database;
    this.folder = folder;
    this.olderSnapshots = table.openSnapshots();
  }

  /** Goes as far as it can, and says whether the old files are gone. If not, call it again. */
  public boolean tryToFinish() throws IOException {
    if (oldFiles == null) {
      table.flushWithBuffers();
      oldFiles = filesWithKeys();
    }
    if (isRewritten && !Collections.disjoint(oldFiles, table.filesInUse())) {
      // A flush or a sorted run had created that file before the merge, and added it afterwards.
      isRewritten = false;
      hasMergedLasting = false;
    }
    if (!isRewritten && table.openSnapshots().stream().noneMatch(olderSnapshots::contains)) {
      isRewritten = table.whileOpen(this::tryToRewrite);
    }
    return isRewritten && Collections.disjoint(oldFiles, filesWithKeys());
  }

  public long rewritingNanos() {
    return rewritingNanos;
  }

  private boolean tryToRewrite() {
    // The old files go only at the end, and a merge that filled the disk would stop every replica.
    if (folder.toFile().getUsableSpace() < database.lastingBytes() + Merger.SPARE_DISK_BYTES) {
      return false;
    }
    long begunNanos = System.nanoTime();
    try {
      if (!hasMergedLasting) {
        // A merge that has ended since may have kept dead rows, and one that runs is in the way.
        oldFiles.addAll(hasEverMerged ? Set.of() : filesWithKeys());
        hasMergedLasting = database.runs().tryToMergeAll();
        hasEverMerged |= hasMergedLasting;
      }
      if (!hasMergedLasting || !database.tryToMergeExpiring()) {
        return false;
      }
      filesWithKeys().stream().filter(it -> it.startsWith(MANIFEST)).forEach(oldFiles::add);
      database.beginAnotherManifest(table::flush);
      return true;
    } catch (IOException e) {
      throw DiskException.of(e);
    } finally {
      rewritingNanos += System.nanoTime() - begunNanos;
    }
  }

  /** A manifest has the first and the last key of every file that it has ever listed. */
  private Set<String> filesWithKeys() throws IOException {
    Set<String> names = new HashSet<>();
    for (Path file : Folders.list(folder)) {
      String name = file.getFileName().toString().replace(".trash", "");
      if (name.endsWith(".sst") || name.startsWith(MANIFEST)) {
        names.add(name);
      }
    }
    return names;
  }
}

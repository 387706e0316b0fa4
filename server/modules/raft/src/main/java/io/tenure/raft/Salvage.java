package io.tenure.raft;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Position;
import io.tenure.raft.log.LogRepair;
import io.tenure.raft.log.LogSurvey;
import io.tenure.raft.log.PrecedingTerms;
import io.tenure.raft.log.Stretch;
import io.tenure.raft.snapshot.CheckpointRepair;
import io.tenure.raft.snapshot.CommitPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Examines the files of a closed replica that may be damaged. It deletes nothing sound unless the
 * files that stay have the same entries.
 *
 * <p>What the replica has acknowledged is in its checkpoint and the log that follows it. The table
 * can be built from those two. A checkpoint can be made from the table, and then stands in for
 * every damaged entry that the table has applied. If a gap is left, the replica keeps what comes
 * before it, and the rest becomes a {@link FormerLog}. That is decided by reading the files, and
 * never by how often a start has failed. {@code testing/models/salvage.pml} checks the rules.
 */
final class Salvage {
  private final Rocks rocks;
  private final Path folder;
  private final Path table;
  private final CheckpointRepair checkpoints;
  private final LogSurvey log;

  /** The index that the newest checkpoint was meant to stand for, or 0. */
  private final long namedIndex;

  /** The index that a sound checkpoint stands for, or 0. */
  private long checkpointIndex;

  private Salvage(Rocks rocks, Path folder) throws IOException {
    this.rocks = rocks;
    this.folder = folder;
    this.table = folder.resolve("table");
    this.checkpoints = new CheckpointRepair(rocks, folder.resolve("checkpoints"), table);
    this.namedIndex = checkpoints.newestIndex();
    this.log = LogSurvey.of(folder.resolve("log"));
  }

  /**
   * Returns false if it had to set entries aside. If the disk fails meanwhile, this throws and may
   * be run again.
   */
  static boolean run(Rocks rocks, Path folder) throws IOException {
    new ClosedReplica(folder).completeLog();
    VoteFile.deleteIfDamaged(folder.resolve("meta"));
    return new Salvage(rocks, folder).mend();
  }

  private boolean mend() throws IOException {
    checkpointIndex = namedIndex > 0 && checkpoints.makeSound(namedIndex) ? namedIndex : 0;
    long tableIndex = indexOfTableIfNeeded();
    Optional<CommitPoint> point =
        CommitPoint.lastUpTo(tableIndex, log.end(), new CommitPointFile(folder).load())
            .filter(it -> it.index() > rebuildableIndex() && it.index() >= namedIndex);
    if (point.isPresent()) {
      checkpoints.makeFromTable(point.get().checkpoint());
      checkpointIndex = point.get().index();
    }
    if (rebuildableIndex() < namedIndex) {
      setFolderAside();
      return false;
    }
    if (tableIndex <= rebuildableIndex()) {
      // To build it again takes about as long as to check it.
      Folders.discard(table);
    }
    if (checkpointIndex == 0) {
      Folders.discard(folder.resolve("checkpoints"));
    } else {
      checkpoints.deleteAllBut(checkpointIndex);
    }
    if (log.end().firstIndex() > checkpointIndex + 1) {
      setLogAside();
      return false;
    }
    LogRepair.keepOnlyTheEnd(log, folder.resolve("log"));
    return true;
  }

  /** The entries that can be applied to the checkpoint, or to nothing if there is none. */
  private Optional<Stretch> usableEntries() {
    return log.stretches().reversed().stream()
        .filter(it -> it.firstIndex() <= checkpointIndex + 1)
        .findFirst();
  }

  /** How far a table can be built from the checkpoint and the log. */
  private long rebuildableIndex() {
    return Math.max(checkpointIndex, usableEntries().map(Stretch::lastIndex).orElse(0L));
  }

  /** The table's applied index, or 0 if it is damaged or can be built again. */
  private long indexOfTableIfNeeded() {
    try {
      // Opening it finishes a sorted run. It would also make a table where there is none.
      RocksTable.requireExists(rocks, table);
      long index;
      try (RocksTable opened = RocksTable.open(rocks, table)) {
        index = opened.appliedIndex();
      }
      return index > rebuildableIndex() ? RocksTable.verify(rocks, table) : 0;
    } catch (DiskException e) {
      if (e.isDamage()) {
        return 0;
      }
      throw e;
    }
  }

  private void setFolderAside() throws IOException {
    Path aside = makeRoomAside();
    FormerEnd.noteIn(folder, FormerEnd.of(folder, log, namedIndex));
    Folders.rename(folder, aside);
  }

  /** The replica counts as emptied before its log is any shorter. */
  private void setLogAside() throws IOException {
    Path kept = folder.resolve("log.next");
    Folders.delete(kept);
    Folders.create(kept);
    Optional<Stretch> usable = usableEntries();
    if (usable.isPresent()) {
      LogRepair.copyTo(kept, usable.get());
    }
    Optional<FormerEnd> end = FormerEnd.of(folder, log, namedIndex);
    Path aside = makeRoomAside();
    new PrecedingTerms(folder.resolve("meta")).copyTo(aside.resolve("meta"));
    FormerEnd.noteIn(folder.resolve("meta"), Optional.empty());
    FormerEnd.noteIn(aside, end);
    RefillMarker.markAsEmptied(folder, end.filter(FormerEnd::isWhole).map(FormerEnd::position));
    Folders.rename(folder.resolve("log"), aside.resolve("log"));
    Folders.rename(kept, folder.resolve("log"));
  }

  /**
   * What was set aside first may be the last copy of some entries until the replica has caught up.
   */
  private Path makeRoomAside() throws IOException {
    Path aside = ReplicaFolders.damaged(folder);
    Path earlier = ReplicaFolders.damagedEarlier(folder);
    long lastIndex = log.end().lastIndex();
    if (!new RefillMarker(folder, new Position(log.end().termAt(lastIndex), lastIndex))
        .isEmptied()) {
      Folders.delete(earlier);
    } else if (Folders.exists(aside.resolve("log")) && !Folders.exists(earlier)) {
      Folders.rename(aside, earlier);
    }
    Folders.delete(aside);
    return aside;
  }
}

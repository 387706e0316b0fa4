package io.tenure.raft;

import io.tenure.raft.election.RestartGate.Position;
import io.tenure.store.kv.DiskException;
import io.tenure.store.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Remembers whether a replica has lost its log, where the log alone would mislead after a restart.
 *
 * <p>One that started with an empty log counts as emptied until it has caught up, or it would pass
 * for one that had merely fallen behind. And one that was let in to a group with no entries has
 * lost nothing, though its log is empty until the first entry arrives.
 */
final class RefillMarker {
  private final Flag refilling;
  private final Flag founding;
  private boolean isEmptied;

  RefillMarker(Path replicaFolder, Position logAtStart) {
    refilling = new Flag(replicaFolder.resolve("meta").resolve("refilling"));
    founding = new Flag(replicaFolder.resolve("meta").resolve("founding"));
    isEmptied = refilling.isSet || (logAtStart.equals(Position.EMPTY) && !founding.isSet);
  }

  boolean isEmptied() {
    return isEmptied;
  }

  /**
   * Call this before the replica votes or takes any entries, and again as it catches up.
   *
   * @param isOver whether it has reached its floor, or an operator has given its old disk up
   * @param committedIndex 0 while a power cut could still take its first entries
   */
  void update(boolean isOver, Position log, long committedIndex) {
    isEmptied &= !isOver;
    if (!isEmptied && log.equals(Position.EMPTY)) {
      founding.set(true);
    } else if (committedIndex > 0) {
      founding.set(false);
    }
    refilling.set(isEmptied);
  }

  /** An empty file, which is there or not. */
  private static final class Flag {
    private final Path file;
    private boolean isSet;

    Flag(Path file) {
      this.file = file;
      this.isSet = Files.exists(file);
    }

    void set(boolean wanted) {
      if (isSet == wanted) {
        return;
      }
      try {
        if (wanted) {
          Files.createFile(file);
        } else {
          Files.deleteIfExists(file);
        }
        Folders.sync(file.getParent());
      } catch (IOException e) {
        throw DiskException.of(e);
      }
      isSet = wanted;
    }
  }
}

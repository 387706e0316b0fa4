package io.tenure.raft;

import io.tenure.raft.election.RestartGate.Position;
import io.tenure.store.kv.DiskException;
import io.tenure.store.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Remembers that a replica started with an empty log, until it has caught up. Without the file that
 * this keeps, a replica that restarted halfway through its refill would pass for one that had
 * merely fallen behind.
 */
final class RefillMarker {
  private final Path file;
  private boolean isSaved;
  private boolean isEmptied;

  RefillMarker(Path replicaFolder, Position logAtStart) {
    file = replicaFolder.resolve("meta").resolve("refilling");
    isSaved = Files.exists(file);
    isEmptied = isSaved || logAtStart.equals(Position.EMPTY);
  }

  boolean isEmptied() {
    return isEmptied;
  }

  /**
   * Call this before the replica takes any entries, and again as it catches up.
   *
   * @param isOver whether it has reached its floor, or an operator has given its old disk up
   */
  void update(boolean isOver) {
    isEmptied &= !isOver;
    if (isSaved == isEmptied) {
      return;
    }
    try {
      if (isEmptied) {
        Files.createFile(file);
      } else {
        Files.deleteIfExists(file);
      }
      Folders.sync(file.getParent());
    } catch (IOException e) {
      throw DiskException.of(e);
    }
    isSaved = isEmptied;
  }
}

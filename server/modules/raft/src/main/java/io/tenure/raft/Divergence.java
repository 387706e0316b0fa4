package io.tenure.raft;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A replica has found that its group has lost {@linkplain io.tenure.raft.election.CommittedEntries
 * committed entries} that it has. It stops until an operator takes its folder away. A file in the
 * folder says so, because after a restart it may no longer know that those entries were committed.
 */
final class Divergence extends RuntimeException {
  private static final long serialVersionUID = 1;

  private Divergence(Path folder) {
    super(
        "It has stopped, because its group has lost writes that this replica knows to be committed."
            + " Its files in %s are untouched, and may be the only copy.".formatted(folder)
            + " To go on without those writes, stop this node, move that folder elsewhere, and"
            + " start the node again.");
  }

  /** Marks the replica's folder, and throws. */
  static void recordAndThrow(Path folder) {
    try {
      Files.write(markerIn(folder), new byte[0]);
      Folders.sync(folder);
    } catch (IOException e) {
      throw DiskException.of(e);
    }
    throw new Divergence(folder);
  }

  static boolean isRecordedIn(Path folder) {
    try {
      return Folders.exists(markerIn(folder));
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  static void throwIfRecordedIn(Path folder) {
    if (isRecordedIn(folder)) {
      throw new Divergence(folder);
    }
  }

  private static Path markerIn(Path folder) {
    return folder.resolve("diverged");
  }
}

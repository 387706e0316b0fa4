package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.raft.log.LogRepair;
import io.tenure.raft.log.VoteFile;
import io.tenure.raft.snapshot.CheckpointRepair;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Examines the files of a closed replica that may be damaged, and keeps all that it can.
 *
 * <p>What the replica has acknowledged is in its checkpoint and the log that follows it. The table
 * can be built from those two. The checkpoint can be made from the table, and is not needed at all
 * while the log still begins at its first entry. Only if no such way is left is the whole folder
 * set aside. That is decided by reading the files, and never by how often a start has failed.
 */
final class Salvage {
  private Salvage() {}

  /**
   * Returns whether the replica still has its entries. If the disk fails meanwhile, this throws and
   * may be run again.
   */
  static boolean run(Rocks rocks, Path folder) throws IOException {
    Path table = folder.resolve("table");
    Path checkpoints = folder.resolve("checkpoints");
    VoteFile.deleteIfDamaged(folder.resolve("meta"));
    var checkpoint = new CheckpointRepair(rocks, checkpoints, table);
    long index = checkpoint.newestIndex();
    boolean hasCheckpoint = index > 0 && checkpoint.makeSound(index);
    if (!LogRepair.covers(hasCheckpoint ? index : 0, index, folder.resolve("log"))) {
      Folders.delete(ReplicaFolders.damaged(folder));
      FormerLog.noteIfWhole(folder, index);
      Folders.rename(folder, ReplicaFolders.damaged(folder));
      return false;
    }
    // To build it again takes about as long as to check it.
    Folders.discard(table);
    if (!hasCheckpoint) {
      Folders.discard(checkpoints);
    }
    return true;
  }
}

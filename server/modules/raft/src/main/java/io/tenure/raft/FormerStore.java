package io.tenure.raft;

import io.tenure.kv.Folders;
import io.tenure.raft.log.NodeLog;
import io.tenure.wire.ScrubReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The files that a node has from its time as a store, now that it runs no replica. They may be the
 * only copy of some writes, so they are named to the operator and not deleted.
 */
public final class FormerStore {
  private final ReplicaFolders folders;
  private final DiskReceipt receipt;

  /** The process must have the data folder to itself. */
  public FormerStore(Path groups) {
    folders = new ReplicaFolders(groups);
    receipt = new DiskReceipt(groups, Thread::startVirtualThread);
  }

  /**
   * Whether this folder has, or has had, any group but the map's, and still has files with rows.
   */
  public static boolean isIn(Path groups) {
    var folders = new ReplicaFolders(groups);
    try {
      return Folders.isFolder(groups)
          && Folders.list(groups).stream().anyMatch(FormerStore::isOfAStore)
          && (!folders.withRows().isEmpty() || Folders.exists(groups.resolve(NodeLog.FOLDER)));
    } catch (IOException | UncheckedIOException _) {
      return true;
    }
  }

  private static boolean isOfAStore(Path entry) {
    return !ReplicaFolders.isNodesOwn(entry)
        && ReplicaFolders.replicaIn(entry).filter(it -> it.group() == 0).isEmpty();
  }

  /** See {@link DiskReceipt#renew}. */
  public ScrubReport scrubs(ScrubReport.Builder claimed) {
    return receipt.renew(claimed, _ -> findFiles());
  }

  /** The node's log is of use only to replicas, and no scrub cuts it now. */
  private List<Path> findFiles() throws IOException {
    if (!folders.withRows().isEmpty()) {
      return List.of(folders.root());
    }
    Folders.delete(folders.root().resolve(NodeLog.FOLDER));
    return List.of();
  }
}

package io.tenure.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** The folders that may hold the only copy of some writes, and that no scrub touches. */
final class SetAsideFolders {
  private static final int MOST_NAMED = 8;

  private final ReplicaFolders folders;
  private final Executor background;
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile List<String> names;

  SetAsideFolders(ReplicaFolders folders, Executor background) {
    this.folders = folders;
    this.background = background;
    look();
  }

  /** The first few, as of about the previous call. It does not wait for the disk. */
  List<String> names() {
    if (isLooking.compareAndSet(false, true)) {
      try {
        background.execute(this::look);
      } catch (RejectedExecutionException _) {
        // The node is stopping.
      }
    }
    return names;
  }

  private void look() {
    try {
      names = folders.setAside().stream().map(Path::toString).sorted().limit(MOST_NAMED).toList();
    } catch (IOException _) {
      names = List.of(folders.root().toString());
    } finally {
      isLooking.set(false);
    }
  }
}

package io.tenure.raft.snapshot;

import io.tenure.kv.Folders;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.log.GradualDeleter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's checkpoints, each in a folder that is named after its index. A new one is whole and
 * synced before it gets that name, and only then is the last one deleted.
 *
 * <p>One thread at a time may add one. Any may read, and {@link #newest} never waits.
 */
public final class CheckpointFolder {
  private static final String PREFIX = "snapshot_";

  /** Puts a checkpoint's files, with its seal, into an empty folder, and syncs each of them. */
  @FunctionalInterface
  public interface Filling {
    void fill(Path folder) throws IOException;
  }

  /** Work on a checkpoint's files. */
  @FunctionalInterface
  public interface Reading {
    void read(Path folder, Checkpoint checkpoint) throws IOException;
  }

  private final Path root;
  private final List<Checkpoint> beingRead = new ArrayList<>();
  private volatile Checkpoint newest = Checkpoint.NONE;

  public CheckpointFolder(Path root) {
    this.root = root;
  }

  /** Finds the newest, and deletes whatever a crash has left beside it. */
  public Checkpoint open() throws IOException {
    Folders.create(root);
    // The last process may have died between renaming a checkpoint and syncing this folder.
    Folders.sync(root);
    Folders.delete(unfinished());
    long index = highestIndex();
    if (index > 0) {
      newest = CheckpointFiles.describedIn(of(index), index);
    }
    deleteAllBut(index);
    return newest;
  }

  public Checkpoint newest() {
    return newest;
  }

  public Path of(Checkpoint checkpoint) {
    return of(checkpoint.index());
  }

  Path of(long index) {
    return root.resolve(PREFIX + index);
  }

  /** The index that the newest should stand for, or 0 if there is none. */
  long highestIndex() throws IOException {
    return Folders.list(root).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .max()
        .orElse(0);
  }

  void deleteAllBut(long index) throws IOException {
    for (Path folder : Folders.list(root)) {
      if (folder.getFileName().toString().startsWith(PREFIX) && !folder.equals(of(index))) {
        Folders.delete(folder);
      }
    }
  }

  /**
   * Returns its folder.
   *
   * @param olderFiles is given those of the last checkpoint that the new one does not share
   */
  public Path add(Checkpoint checkpoint, Filling filling, GradualDeleter olderFiles)
      throws IOException {
    Path made = unfinished();
    Folders.delete(made);
    Folders.create(made);
    filling.fill(made);
    CheckpointList.write(made, checkpoint);
    Folders.sync(made);
    Folders.rename(made, of(checkpoint));
    Checkpoint older = newest;
    if (replaceNewest(checkpoint)) {
      for (Path file : Folders.list(of(older))) {
        if (Files.notExists(of(checkpoint).resolve(file.getFileName()))) {
          olderFiles.hold(file);
        }
      }
      Folders.delete(of(older));
    }
    return of(checkpoint);
  }

  /** Returns whether there was one before, and it may go. */
  private synchronized boolean replaceNewest(Checkpoint checkpoint) {
    boolean mayGo = newest.index() > 0 && !beingRead.contains(newest);
    newest = checkpoint;
    return mayGo;
  }

  /** The checkpoint is kept until the work is done. Does nothing if there is none. */
  public void readNewest(Reading reading) throws IOException {
    Checkpoint held = hold();
    try {
      if (held.index() > 0) {
        reading.read(of(held), held);
      }
    } finally {
      if (release(held)) {
        Folders.delete(of(held));
      }
    }
  }

  private synchronized Checkpoint hold() {
    beingRead.add(newest);
    return newest;
  }

  /** Returns whether it may go. */
  private synchronized boolean release(Checkpoint held) {
    beingRead.remove(held);
    return !held.equals(newest) && !beingRead.contains(held);
  }

  private Path unfinished() {
    return root.resolve("temp");
  }
}

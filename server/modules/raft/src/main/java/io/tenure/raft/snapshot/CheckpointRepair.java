package io.tenure.raft.snapshot;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Checks a closed replica's newest checkpoint, and makes it again from the table if need be. Any
 * table that has reached the checkpoint's index will do, as a checkpoint may hold more than it
 * stands for.
 */
public final class CheckpointRepair {
  private final Rocks rocks;
  private final CheckpointFolder checkpoints;
  private final Path table;

  public CheckpointRepair(Rocks rocks, Path checkpoints, Path table) {
    this.rocks = rocks;
    this.checkpoints = new CheckpointFolder(checkpoints);
    this.table = table;
  }

  /** The index that the newest checkpoint should stand for, or 0 if there is none. */
  public long newestIndex() throws IOException {
    return checkpoints.highestIndex();
  }

  public void deleteAllBut(long index) throws IOException {
    checkpoints.deleteAllBut(index);
  }

  /** Returns whether that checkpoint is sound now. */
  public boolean makeSound(long index) throws IOException {
    try {
      repair(checkpoints.of(index), index);
      return true;
    } catch (DiskException e) {
      if (e.isDamage()) {
        return false;
      }
      throw e;
    }
  }

  private void repair(Path folder, long index) throws IOException {
    Checkpoint checkpoint = CheckpointFiles.describedIn(folder, index);
    try {
      requireListedFiles(folder);
      CheckpointFiles.verify(rocks, folder, checkpoint);
    } catch (DiskException e) {
      if (!e.isDamage() || RocksTable.verify(rocks, table) < index) {
        throw e;
      }
      makeFromTable(checkpoint);
    }
  }

  private static void requireListedFiles(Path folder) throws IOException {
    if (!Set.copyOf(CheckpointList.in(folder).files())
        .equals(Set.copyOf(CheckpointList.namesIn(folder)))) {
      throw DiskException.damaged(folder + " does not have the files that it lists");
    }
  }

  /**
   * Makes a checkpoint of the table, which must be sound and have reached that index. A crash may
   * leave a listed file missing, which is damage that the same table mends again.
   */
  public void makeFromTable(Checkpoint checkpoint) throws IOException {
    Path made = table.resolveSibling("checkpoint.next");
    Folders.delete(made);
    Folders.create(made);
    try (RocksTable source = RocksTable.open(rocks, table)) {
      CheckpointFiles.write(source, made, checkpoint);
    }
    CheckpointList.write(made, checkpoint);
    Folders.sync(made);
    Path folder = checkpoints.of(checkpoint);
    if (Files.notExists(folder)) {
      Folders.rename(made, folder);
    } else {
      replaceFiles(folder, made);
    }
  }

  /** The seal and the list are there throughout, since they may be all that names the voters. */
  private static void replaceFiles(Path folder, Path made) throws IOException {
    List<String> descriptions = List.of(CheckpointFiles.SEAL, CheckpointList.NAME);
    for (Path file : Folders.list(folder)) {
      if (!descriptions.contains(nameOf(file))) {
        Folders.delete(file);
      }
    }
    for (String name : descriptions) {
      Folders.rename(made.resolve(name), folder.resolve(name));
    }
    for (Path file : Folders.list(made)) {
      Files.move(file, folder.resolve(file.getFileName()));
    }
    Folders.sync(folder);
    Folders.delete(made);
  }

  private static String nameOf(Path path) {
    return path.getFileName().toString();
  }
}

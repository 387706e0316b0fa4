package io.tenure.raft.snapshot;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * What is in a checkpoint: the table's files, a {@link CheckpointList} of them, and a seal. The
 * seal repeats the list's index, term and voters, since the list has no checksum.
 */
public final class CheckpointFiles {
  static final String SEAL = "seal";

  private CheckpointFiles() {}

  /** Puts all but the list into an empty folder. */
  public static void write(RocksTable table, Path folder, Checkpoint checkpoint)
      throws IOException {
    Path made = folder.resolve("table");
    table.checkpoint(made);
    // One flat folder, because a replica that downloads it would not sync an inner one.
    for (Path file : Folders.list(made)) {
      Files.move(file, folder.resolve(file.getFileName()));
    }
    Files.delete(made);
    Folders.sync(Files.write(folder.resolve(SEAL), sealOf(checkpoint)));
  }

  /** What the checkpoint that is named after this index stands for. Its table may be further on. */
  static Checkpoint describedIn(Path folder, long index) throws IOException {
    Checkpoint checkpoint = CheckpointList.in(folder).checkpoint();
    requireSeal(folder, checkpoint);
    if (checkpoint.index() != index) {
      throw DiskException.damaged(folder + " does not match its name");
    }
    return checkpoint;
  }

  private static void requireSeal(Path folder, Checkpoint checkpoint) throws IOException {
    Path seal = folder.resolve(SEAL);
    if (!Folders.exists(seal) || !Arrays.equals(Files.readAllBytes(seal), sealOf(checkpoint))) {
      throw DiskException.damaged(folder + " does not match its seal");
    }
  }

  private static byte[] sealOf(Checkpoint checkpoint) {
    return CheckpointList.sealOf(checkpoint).toByteArray();
  }

  public static long sizeBytes(Path folder) throws IOException {
    long bytes = 0;
    for (Path file : Folders.list(folder)) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  /** Reads all of it. */
  public static void verify(Rocks rocks, Path folder, Checkpoint checkpoint) throws IOException {
    long tableIndex = RocksTable.verify(rocks, folder);
    requireSeal(folder, checkpoint);
    if (tableIndex < checkpoint.index()) {
      throw DiskException.damaged(folder + " ends before the index that it stands for");
    }
  }

  /** Replaces a closed table. A crash leaves the old one, the new one or none. */
  public static void restore(Path folder, Path table) throws IOException {
    Path next = table.resolveSibling("table.next");
    Folders.delete(next);
    Folders.create(next);
    for (String name : CheckpointList.in(folder).files()) {
      Path file = folder.resolve(name);
      if (Files.notExists(file)) {
        throw DiskException.damaged(file + " is missing");
      } else if (name.endsWith(".sst")) {
        Files.createLink(next.resolve(name), file);
      } else if (!name.equals(SEAL)) {
        Folders.sync(Files.copy(file, next.resolve(name)));
      }
    }
    Folders.sync(next);
    Folders.discard(table);
    Folders.rename(next, table);
  }
}

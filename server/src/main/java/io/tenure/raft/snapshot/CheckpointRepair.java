package io.tenure.raft.snapshot;

import static com.alipay.sofa.jraft.storage.snapshot.Snapshot.JRAFT_SNAPSHOT_META_FILE;
import static com.alipay.sofa.jraft.storage.snapshot.Snapshot.JRAFT_SNAPSHOT_PREFIX;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import java.io.IOException;
import java.nio.ByteBuffer;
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
  private final Path checkpoints;
  private final Path table;

  public CheckpointRepair(Rocks rocks, Path checkpoints, Path table) {
    this.rocks = rocks;
    this.checkpoints = checkpoints;
    this.table = table;
  }

  /** The index that the newest checkpoint should stand for, or 0 if there is none. */
  public long newestIndex() throws IOException {
    return Folders.list(checkpoints).stream()
        .map(CheckpointRepair::nameOf)
        .filter(name -> name.matches(JRAFT_SNAPSHOT_PREFIX + "[0-9]{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(JRAFT_SNAPSHOT_PREFIX.length())))
        .max()
        .orElse(0);
  }

  /** A damaged one would keep the replica from starting, even beside a newer one. */
  public void deleteAllBut(long index) throws IOException {
    for (Path folder : Folders.list(checkpoints)) {
      String name = nameOf(folder);
      if (name.startsWith(JRAFT_SNAPSHOT_PREFIX) && !name.equals(JRAFT_SNAPSHOT_PREFIX + index)) {
        Folders.delete(folder);
      }
    }
  }

  /** Returns whether that checkpoint is sound now. */
  public boolean makeSound(long index) throws IOException {
    try {
      return repair(checkpoints.resolve(JRAFT_SNAPSHOT_PREFIX + index)) == index;
    } catch (DiskException e) {
      if (e.isDamage()) {
        return false;
      }
      throw e;
    }
  }

  private long repair(Path folder) throws IOException {
    LocalSnapshotMetaTable list = listIn(folder);
    long index = CheckpointFiles.sealedIndex(folder, list.getMeta());
    try {
      requireExactly(list.listFiles(), folder);
      CheckpointFiles.verify(rocks, folder, list.getMeta());
    } catch (DiskException e) {
      if (!e.isDamage() || RocksTable.verify(rocks, table) < index) {
        throw e;
      }
      makeFromTable(list.getMeta());
    }
    return index;
  }

  private static LocalSnapshotMetaTable listIn(Path folder) throws IOException {
    Path file = folder.resolve(JRAFT_SNAPSHOT_META_FILE);
    byte[] bytes = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    var list = new LocalSnapshotMetaTable(new RaftOptions());
    if (!CheckpointFiles.hasTwoFields(ByteBuffer.wrap(bytes)) || !load(list, file)) {
      throw DiskException.damaged(file + " is malformed");
    }
    return list;
  }

  /** An error of the disk is thrown. What JRaft cannot parse, it reports with unchecked ones. */
  private static boolean load(LocalSnapshotMetaTable list, Path file) throws IOException {
    try {
      return list.loadFromFile(file.toString()) && list.hasMeta();
    } catch (RuntimeException _) {
      return false;
    }
  }

  private static void requireExactly(Set<String> listed, Path folder) throws IOException {
    List<String> found =
        Folders.list(folder).stream()
            .map(CheckpointRepair::nameOf)
            .filter(name -> !name.equals(JRAFT_SNAPSHOT_META_FILE))
            .toList();
    if (!listed.equals(Set.copyOf(found))) {
      throw DiskException.damaged(folder + " does not have the files that it lists");
    }
  }

  /**
   * Makes a checkpoint of the table, which must be sound and have reached that index. A crash may
   * leave a listed file missing, which is damage that the same table mends again.
   */
  public void makeFromTable(SnapshotMeta meta) throws IOException {
    Path made = table.resolveSibling("checkpoint.next");
    Folders.delete(made);
    try (RocksTable source = RocksTable.open(rocks, table)) {
      source.checkpoint(made);
    }
    Folders.sync(Files.write(made.resolve(CheckpointFiles.SEAL), meta.toByteArray()));
    var list = new LocalSnapshotMetaTable(new RaftOptions());
    list.setMeta(meta);
    for (Path file : Folders.list(made)) {
      list.addFile(nameOf(file), LocalFileMeta.getDefaultInstance());
    }
    Path listFile = made.resolve(JRAFT_SNAPSHOT_META_FILE);
    if (!list.saveToFile(listFile.toString())) {
      throw new IOException("cannot write " + listFile);
    }
    Folders.sync(listFile);
    Folders.sync(made);

    Path folder = checkpoints.resolve(JRAFT_SNAPSHOT_PREFIX + meta.getLastIncludedIndex());
    if (Files.notExists(folder)) {
      Folders.rename(made, folder);
    } else {
      replaceFiles(folder, made);
    }
  }

  /** The seal and the list are there throughout, since they may be all that names the voters. */
  private static void replaceFiles(Path folder, Path made) throws IOException {
    List<String> descriptions = List.of(CheckpointFiles.SEAL, JRAFT_SNAPSHOT_META_FILE);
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

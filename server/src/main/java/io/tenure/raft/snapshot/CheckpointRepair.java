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
      makeAgain(folder, list.getMeta());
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

  /** A crash leaves a listed file missing, which is damage that the same table mends again. */
  private void makeAgain(Path folder, SnapshotMeta meta) throws IOException {
    Path work = table.resolveSibling("checkpoint.next");
    Folders.delete(work);
    Folders.create(work);
    Path made = work.resolve("table");
    try (RocksTable source = RocksTable.open(rocks, table)) {
      source.checkpoint(made);
    }
    for (Path file : Folders.list(folder)) {
      if (!Set.of(CheckpointFiles.SEAL, JRAFT_SNAPSHOT_META_FILE).contains(nameOf(file))) {
        Folders.delete(file);
      }
    }
    var list = new LocalSnapshotMetaTable(new RaftOptions());
    list.setMeta(meta);
    list.addFile(CheckpointFiles.SEAL, LocalFileMeta.getDefaultInstance());
    for (Path file : Folders.list(made)) {
      list.addFile(nameOf(file), LocalFileMeta.getDefaultInstance());
    }
    Path nextList = work.resolve(JRAFT_SNAPSHOT_META_FILE);
    if (!list.saveToFile(nextList.toString())) {
      throw new IOException("cannot write " + nextList);
    }
    Folders.sync(nextList);
    Folders.rename(nextList, folder.resolve(JRAFT_SNAPSHOT_META_FILE));
    for (Path file : Folders.list(made)) {
      Files.move(file, folder.resolve(file.getFileName()));
    }
    Folders.sync(folder);
    Folders.delete(work);
  }

  private static String nameOf(Path path) {
    return path.getFileName().toString();
  }
}

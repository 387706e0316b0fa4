package io.tenure.raft.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.log.GradualDeleter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * What is in a checkpoint, which JRaft calls a snapshot: the table's files, JRaft's list of them,
 * and a seal. The seal repeats the list's index, term and voters, since the list has no checksum.
 */
public final class CheckpointFiles {
  static final String SEAL = "seal";

  private CheckpointFiles() {}

  /** JRaft then syncs the folder, renames it and syncs its parent, before it truncates the log. */
  public static void write(RocksTable table, SnapshotWriter writer) throws IOException {
    Path folder = Path.of(writer.getPath());
    Path made = folder.resolve("table");
    table.checkpoint(made);
    // One flat folder, because a replica that downloads it would not sync an inner one.
    for (Path file : Folders.list(made)) {
      Files.move(file, folder.resolve(file.getFileName()));
      writer.addFile(file.getFileName().toString());
    }
    Files.delete(made);
    Folders.sync(Files.write(folder.resolve(SEAL), writer.getCurrentMeta().toByteArray()));
    writer.addFile(SEAL);
  }

  /** JRaft deletes the older checkpoints once this one is in place, and never loads them again. */
  public static void holdOlder(SnapshotWriter writer, GradualDeleter deleter) {
    Path folder = Path.of(writer.getPath());
    try {
      for (Path older : Folders.list(folder.getParent())) {
        for (Path file : Folders.list(older)) {
          if (Files.notExists(folder.resolve(file.getFileName()))) {
            deleter.hold(file);
          }
        }
      }
    } catch (IOException _) {
      // One that a peer had been fetching has just gone.
    }
  }

  /** Returns the index that the checkpoint stands for. Its table may be further on. */
  public static long sealedIndex(SnapshotReader reader) throws IOException {
    return sealedIndex(Path.of(reader.getPath()), reader.load());
  }

  static long sealedIndex(Path folder, SnapshotMeta meta) throws IOException {
    Path seal = folder.resolve(SEAL);
    if (!Files.exists(seal) || !Arrays.equals(Files.readAllBytes(seal), meta.toByteArray())) {
      throw DiskException.damaged(folder + " does not match its seal");
    }
    return meta.getLastIncludedIndex();
  }

  public static long sizeBytes(Snapshot checkpoint) throws IOException {
    long bytes = 0;
    for (Path file : Folders.list(Path.of(checkpoint.getPath()))) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  /** Reads all of it. */
  public static void verify(Rocks rocks, Path folder, SnapshotMeta meta) throws IOException {
    if (RocksTable.verify(rocks, folder) < sealedIndex(folder, meta)) {
      throw DiskException.damaged(folder + " ends before the index that it stands for");
    }
  }

  /** Replaces a closed table. A crash leaves the old one, the new one or none. */
  public static void restore(SnapshotReader reader, Path table) throws IOException {
    Path next = table.resolveSibling("table.next");
    Folders.delete(next);
    Folders.create(next);
    for (String name : reader.listFiles()) {
      Path file = Path.of(reader.getPath(), name);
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

  /**
   * JRaft's list is two fields, each after its length. It trusts the lengths, so a damaged one
   * would have it allocate gigabytes, at every start.
   */
  public static void checkLengths(Path checkpoints) throws IOException {
    for (Path folder : Folders.list(checkpoints)) {
      if (folder.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX)) {
        Path list = folder.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
        // One without a list was being deleted. If it is the newest, JRaft refuses to start.
        if (Files.exists(list) && !hasTwoFields(ByteBuffer.wrap(Files.readAllBytes(list)))) {
          throw DiskException.damaged(list + " is malformed");
        }
      }
    }
  }

  static boolean hasTwoFields(ByteBuffer bytes) {
    for (int field = 0; field < 2; field++) {
      int length = bytes.remaining() < Integer.BYTES ? -1 : bytes.getInt();
      if (length < 0 || length > bytes.remaining()) {
        return false;
      }
      bytes.position(bytes.position() + length);
    }
    return !bytes.hasRemaining();
  }
}

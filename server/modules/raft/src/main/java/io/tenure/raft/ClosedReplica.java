package io.tenure.raft;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.raft.core.Entry;
import io.tenure.raft.log.PrecedingTerms;
import io.tenure.raft.log.Redo;
import io.tenure.raft.log.SetAsideLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads what it can from the folder of a replica that has not been started. */
public record ClosedReplica(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedReplica.class);
  private static final long CACHE_BYTES = 8 << 20;

  /**
   * The entries at the sound end of the log, committed or not. Raft's own are empty. All are held
   * in memory, so this is for a small log.
   */
  public List<ByteString> entries() {
    Path files = folder.resolve("log");
    List<ByteString> entries = new ArrayList<>();
    if (!Files.notExists(files)) {
      try (SetAsideLog log = SetAsideLog.open(files, new PrecedingTerms(folder.resolve("meta")))) {
        for (long index = log.firstIndex(); index <= log.lastIndex(); index++) {
          entries.add(log.dataAt(index));
        }
        for (Entry entry : new Redo(folder).entriesFrom(log.lastIndex() + 1)) {
          entries.add(entry.namesVoters() ? ByteString.EMPTY : entry.data());
        }
      } catch (IOException | DiskException e) {
        LOG.warn("Cannot read {}: {}", files, e.toString());
      }
    }
    return entries;
  }

  /**
   * After a crash, its last entries may be only in the node's log. This puts them into its folder,
   * and must come before that is judged or moved.
   */
  public void completeLog() throws IOException {
    new Redo(folder).apply(CommitMarkFile.indexIn(folder));
  }

  /** The value that the row had at some commit, from a checkpoint or from the table. */
  public Optional<byte[]> row(byte[] key) {
    List<Path> tables = new ArrayList<>(List.of(folder.resolve("table")));
    try {
      if (Folders.isFolder(folder.resolve("checkpoints"))) {
        tables.addAll(Folders.list(folder.resolve("checkpoints")));
      }
    } catch (IOException e) {
      LOG.warn("Cannot list the checkpoints in {}: {}", folder, e.toString());
    }
    try (Rocks rocks = new Rocks(folder, CACHE_BYTES)) {
      return tables.stream()
          .filter(table -> !Files.notExists(table.resolve("CURRENT")))
          .flatMap(table -> rowIn(rocks, table, key).stream())
          .findFirst();
    }
  }

  private static Optional<byte[]> rowIn(Rocks rocks, Path table, byte[] key) {
    try {
      return Optional.ofNullable(RocksTable.peek(rocks, table, key));
    } catch (DiskException e) {
      LOG.warn("Cannot read {}: {}", table, e.toString());
      return Optional.empty();
    }
  }
}

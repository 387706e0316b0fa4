package io.tenure.raft.snapshot;

import io.tenure.kv.Folders;
import io.tenure.kv.RocksTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Gives the space of a replica's deleted rows back to the disk, without waiting for more writes.
 *
 * <p>Such rows lie in three places. The table drops them when it is told to {@linkplain
 * RocksTable#reclaim reclaim}. The last checkpoint has links to the table's former files, until the
 * next one replaces it. And the log has the entries that wrote them, until two more checkpoints
 * have been made. So this asks for ordinary checkpoints ahead of their time, and deletes nothing
 * itself. It asks sparingly, because a follower that has been away needs that log or else the whole
 * table.
 */
public final class SpareSpace {
  private static final long CHECK_EVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** The log then still covers a follower's restart. */
  private static final long BETWEEN_CHECKPOINTS_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long LEAST_BYTES = 4 << 20;

  private final Path folder;
  private final LongSupplier nanoTime;
  private final BooleanSupplier tryToCheckpoint;
  private long checkedNanos;
  private long checkpointedMerges;

  // Only the node's reclaiming thread uses the rest.
  private RocksTable.Reclaimed last = new RocksTable.Reclaimed(0, 0, 0);
  private long askedNanos;
  private int owedCheckpoints;

  /** True at first, since nothing is known of the time before a restart. */
  private boolean logMayHoldDeletedRows = true;

  /**
   * @param folder the replica's
   * @param tryToCheckpoint asks for a checkpoint, and says whether one can be made now
   */
  public SpareSpace(Path folder, LongSupplier nanoTime, BooleanSupplier tryToCheckpoint) {
    this.folder = folder;
    this.nanoTime = nanoTime;
    this.tryToCheckpoint = tryToCheckpoint;
    this.checkedNanos = nanoTime.getAsLong();
    this.askedNanos = checkedNanos;
  }

  /** To be called a few times a second, by one thread. The work is done on others. */
  public void tick(RocksTable table) {
    // The next merge may need the space of the files that the last one has replaced.
    long merges = table.merges();
    if (merges != checkpointedMerges && table.isDiskTight() && tryToCheckpoint.getAsBoolean()) {
      checkpointedMerges = merges;
    }
    if (nanoTime.getAsLong() - checkedNanos >= CHECK_EVERY_NANOS) {
      checkedNanos = nanoTime.getAsLong();
      table.reclaim(nanoTime, this::checkpointIfWorthwhile);
    }
  }

  private void checkpointIfWorthwhile(RocksTable.Reclaimed now) {
    try {
      if (isWorthwhile(now)
          && nanoTime.getAsLong() - askedNanos >= BETWEEN_CHECKPOINTS_NANOS
          && tryToCheckpoint.getAsBoolean()) {
        askedNanos = nanoTime.getAsLong();
        owedCheckpoints = Math.max(0, owedCheckpoints - 1);
      }
    } catch (IOException _) {
      // A checkpoint's folder has just been replaced. The next check will find the new one.
    }
  }

  private boolean isWorthwhile(RocksTable.Reclaimed now) throws IOException {
    long tableBytes = bytesIn(folder.resolve("table"), SpareSpace::holdsRows);
    long freedBytes = now.freedBytes() - last.freedBytes();
    if (freedBytes > 0) {
      owedCheckpoints = freedBytes >= tableBytes / 10 ? 2 : 1;
    }
    logMayHoldDeletedRows |= now.deletions() != last.deletions();
    last = now;
    long logBytes = bytesIn(folder.resolve("log"), _ -> true);
    logMayHoldDeletedRows &= logBytes >= LEAST_BYTES;
    return owedCheckpoints > 0
        || (logMayHoldDeletedRows && logBytes > tableBytes)
        || bytesOnlyInCheckpoints(folder) + now.expiredBytes()
            >= Math.max(LEAST_BYTES, tableBytes / 10);
  }

  /**
   * The free space that a replica may spend on log for its peers. On a tight disk, the merged files
   * that it keeps for them count as spent. It waits for the disk.
   */
  public static long bytesForPeers(Path folder, RocksTable table) {
    long freeBytes = folder.toFile().getUsableSpace();
    try {
      return freeBytes - (table.isDiskTight() ? bytesOnlyInCheckpoints(folder) : 0);
    } catch (IOException _) {
      return freeBytes; // A checkpoint has just been replaced, and those files went with it.
    }
  }

  private static long bytesOnlyInCheckpoints(Path folder) throws IOException {
    Path table = folder.resolve("table");
    Predicate<Path> hasLeftTable =
        file -> holdsRows(file) && Files.notExists(table.resolve(file.getFileName()));
    long bytes = 0;
    for (Path checkpoint : Folders.list(folder.resolve("checkpoints"))) {
      bytes += bytesIn(checkpoint, hasLeftTable);
    }
    return bytes;
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long bytesIn(Path folder, Predicate<Path> counts) throws IOException {
    return Folders.list(folder).stream().filter(counts).mapToLong(it -> it.toFile().length()).sum();
  }

  private static boolean holdsRows(Path file) {
    return file.toString().endsWith(".sst");
  }
}

package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * One use of a file of the {@link NodeLog}, from its start. Only that log's thread uses it, until
 * it has ended.
 *
 * <p>Each write begins at a new block, so that a loss of power cannot harm the records before it. A
 * sync is cheapest if it changes nothing but the data of blocks that the file already has. So a
 * write that lengthens the file adds zeros for later ones to overwrite.
 */
final class Lap implements Closeable {
  /** So that a quiet node's file stays small, it grows by a share of its size. */
  private static final int GROWTH_DIVISOR = 4;

  private static final int MOST_GROWTH_BYTES = 256 << 10;

  final NodeFiles.File file;
  final long begunNanos;

  /** Those that have records in it. */
  final Set<QueuedLog> logs = new LinkedHashSet<>();

  private final BlockWriter writer;
  private long fileBytes;
  private int usedBytes;
  private volatile boolean hasFailed;

  Lap(NodeFiles.File file, long nowNanos) throws IOException {
    this.file = file;
    this.begunNanos = nowNanos;
    this.fileBytes = Files.size(file.path);
    this.writer = BlockWriter.open(file.path, file.isDirect);
  }

  int usedBytes() {
    return usedBytes;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Gives the write its place. The result makes it and syncs it, or else fails its replicas.
   *
   * @param overlaps whether that will run on another thread, while further writes begin
   */
  Runnable place(NodeWrite write, boolean overlaps) {
    int start = usedBytes;
    usedBytes += write.sizeBytes();
    int sizeBytes = write.sizeBytes();
    // Zeros could land on top of the records of a write that overlaps with theirs.
    if (!overlaps && usedBytes > fileBytes) {
      int growthBytes = Math.min(usedBytes / GROWTH_DIVISOR, MOST_GROWTH_BYTES);
      sizeBytes = Math.min(BlockWriter.endOfBlock(sizeBytes + growthBytes), NodeWrite.BUFFER_BYTES);
    }
    write.padTo(sizeBytes);
    fileBytes = Math.max(fileBytes, start + sizeBytes);
    logs.addAll(write.logs);
    return () -> write(write, start, overlaps);
  }

  /** The kernel reports a failed write once to each open file, so each sync needs its own. */
  private void write(NodeWrite write, int offset, boolean overlaps) {
    try (BlockWriter own = overlaps ? BlockWriter.open(file.path, file.isDirect) : null) {
      (overlaps ? own : writer).write(write.buffer, offset);
    } catch (IOException | RuntimeException | Error e) {
      hasFailed = true;
      write.fail(e instanceof IOException io ? DiskException.of(io) : e);
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}

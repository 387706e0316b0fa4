package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Adds entries to the newest {@link Segment}, for as long as nothing else changes its file. One
 * thread at a time may use it.
 *
 * <p>A sync is cheapest if it changes nothing but the data of blocks that the file already has. So
 * a write that lengthens the file adds zeros for later ones to overwrite.
 */
final class Appender implements Closeable {
  /** So that a quiet group's file stays small, it grows by a share of its size. */
  private static final int GROWTH_DIVISOR = 4;

  private static final int MOST_GROWTH_BYTES = 256 << 10;

  private final Segment segment;
  private final long generation;
  private final boolean isDirect;
  private final BlockWriter writer;
  private long fileBytes;

  /**
   * @param inOldForm counts only if the segment is empty
   */
  Appender(Segment segment, boolean inOldForm, boolean mayBeDirect) throws IOException {
    this.segment = segment;
    this.fileBytes = Files.size(segment.path);
    if (segment.generation() != Generation.UNKNOWN) {
      this.generation = segment.generation();
    } else {
      this.generation = inOldForm ? Generation.OLD_FORM : Generation.next(fileBytes > 0);
    }
    this.isDirect = mayBeDirect && Generation.isPadded(generation);
    this.writer = BlockWriter.open(segment.path, isDirect, false);
  }

  /** The entries are on disk once all that the group commit has begun has ended. */
  void append(List<Entry> entries, GroupCommit syncs) throws IOException {
    int start = segment.usedBytes();
    int recordsEnd = start;
    for (Entry entry : entries) {
      recordsEnd = Math.addExact(recordsEnd, sizeOf(entry));
    }
    boolean isPadded = Generation.isPadded(generation);
    // An earlier release takes the hole that a crash can leave between two writes for damage.
    boolean overlaps = isPadded && syncs.shouldOverlap();
    int blocksEnd = isPadded ? BlockWriter.endOfBlock(recordsEnd) : recordsEnd;
    // Zeros could land on top of the records of a write that overlaps with theirs.
    int end = isPadded && !overlaps && blocksEnd > fileBytes ? grown(blocksEnd) : blocksEnd;
    fileBytes = Math.max(fileBytes, end);
    if (overlaps) {
      syncs.begin(() -> writeApart(entries, start, end));
    } else if (end - start > BlockWriter.BUFFER_BYTES) {
      syncs.finish(() -> writeApart(entries, start, end));
    } else {
      syncs.finish(() -> writer.write(entries, generation, start, end));
    }
    int offset = start;
    for (Entry entry : entries) {
      var record = new LogRecord(entry, generation, sizeOf(entry));
      segment.add(record, offset);
      offset += record.sizeBytes();
    }
  }

  private int sizeOf(Entry entry) {
    return generation == Generation.OLD_FORM
        ? LogRecord.encode(entry, generation).length
        : LogRecord.sizeOf(entry);
  }

  private static int grown(int sizeBytes) {
    int growthBytes = Math.min(sizeBytes / GROWTH_DIVISOR, MOST_GROWTH_BYTES);
    return sizeBytes + (growthBytes & -BlockWriter.BLOCK_BYTES);
  }

  /** The kernel reports a failed write once to each open file, so each sync needs its own. */
  private void writeApart(List<Entry> entries, int start, int end) throws IOException {
    boolean isLong = end - start > BlockWriter.BUFFER_BYTES;
    try (BlockWriter own = BlockWriter.open(segment.path, isDirect, isLong)) {
      own.write(entries, generation, start, end);
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}

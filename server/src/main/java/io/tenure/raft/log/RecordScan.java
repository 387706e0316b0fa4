package io.tenure.raft.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads the records of consecutive entries from a file, and says what lies behind them. */
final class RecordScan implements Closeable {
  /** Where a record begins, and which one it is. */
  record Start(int offset, long index, long generation) {
    static Start ofFile(long firstIndex) {
      return new Start(0, firstIndex, Generation.UNKNOWN);
    }
  }

  private final Path path;
  private final long fileBytes;
  private final InputStream in;
  private long nextIndex;
  private long generation;
  private int endOffset;

  RecordScan(Path path, Start start) throws IOException {
    this.path = path;
    this.nextIndex = start.index;
    this.generation = start.generation;
    this.endOffset = start.offset;
    this.fileBytes = Files.size(path);
    this.in = new BufferedInputStream(openAt(start.offset), 1 << 16);
  }

  private InputStream openAt(int offset) throws IOException {
    InputStream file = Files.newInputStream(path);
    try {
      file.skipNBytes(offset);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Null at the first that is missing, torn, damaged or out of place. Then the scan is over. */
  LogRecord next() throws IOException {
    int offset = endOffset;
    in.mark(1);
    boolean isPadding = Generation.isPadded(generation) && in.read() == 0;
    in.reset();
    if (isPadding) {
      offset = (int) Math.min(BlockWriter.endOfBlock(endOffset), fileBytes);
      in.skipNBytes(offset - endOffset);
    }
    LogRecord record = LogRecord.next(in, fileBytes - offset);
    if (record == null || record.entry().index() != nextIndex || !belongs(record)) {
      return null;
    }
    nextIndex++;
    generation = record.generation();
    endOffset = offset + record.sizeBytes();
    return record;
  }

  private boolean belongs(LogRecord record) {
    return generation == Generation.UNKNOWN || generation == record.generation();
  }

  /** Of the last record so far. */
  int endOffset() {
    return endOffset;
  }

  /**
   * Whether the scan has stopped at a torn or damaged record, and not at the end of what was ever
   * written. In a reused file anything may follow that end, but only a later write can have left
   * the file's generation there, or the next index in its place.
   */
  boolean endsBadly() throws IOException {
    if (!Generation.isPadded(generation)) {
      return endOffset < fileBytes;
    }
    ByteBuffer rest = ByteBuffer.wrap(rest()).order(LITTLE_ENDIAN);
    int paddingBytes = Math.min(BlockWriter.endOfBlock(endOffset) - endOffset, rest.limit());
    int zeroBytes = Generation.isOfReusedFile(generation) ? paddingBytes : rest.limit();
    for (int at = 0; at < rest.limit(); at++) {
      if (at < zeroBytes ? rest.get(at) != 0 : holds(rest, at, generation)) {
        return true;
      }
    }
    return holds(rest, paddingBytes + LogRecord.INDEX_OFFSET, nextIndex);
  }

  private static boolean holds(ByteBuffer bytes, int at, long number) {
    return at + Long.BYTES <= bytes.limit() && bytes.getLong(at) == number;
  }

  /** The first sound record behind the bad one at which the scan has stopped. */
  Optional<Start> findLater() throws IOException {
    byte[] rest = rest();
    for (int at = 0; at < rest.length; at++) {
      LogRecord record = LogRecord.at(rest, at);
      if (record != null && record.entry().index() > nextIndex && belongs(record)) {
        return Optional.of(new Start(endOffset + at, record.entry().index(), record.generation()));
      }
    }
    return Optional.empty();
  }

  private byte[] rest() throws IOException {
    try (InputStream file = openAt(endOffset)) {
      return file.readAllBytes();
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}

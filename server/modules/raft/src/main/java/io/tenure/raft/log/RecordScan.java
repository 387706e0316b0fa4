package io.tenure.raft.log;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads the records of consecutive entries from a file, and says what lies behind them. */
final class RecordScan implements Closeable {
  /**
   * Where a record begins, and which one it is.
   *
   * @param precedingChecksums see {@link Stretch#precedingChecksums}
   */
  record Start(int offset, long index, List<Integer> precedingChecksums) {
    static Start ofFile(long firstIndex) {
      return new Start(0, firstIndex, List.of());
    }
  }

  private final Path path;
  private final long fileBytes;
  private final InputStream in;
  private long nextIndex;
  private long lastTerm;
  private int endOffset;

  RecordScan(Path path, Start start) throws IOException {
    this.path = path;
    this.nextIndex = start.index;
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
    LogRecord record = LogRecord.next(in, fileBytes - endOffset);
    if (record == null || record.entry().index() != nextIndex) {
      return null;
    }
    nextIndex++;
    lastTerm = record.entry().term();
    endOffset += record.sizeBytes();
    return record;
  }

  /** Whether the scan has stopped at a torn or damaged record, and not at the file's end. */
  boolean endsBadly() {
    return endOffset < fileBytes;
  }

  /** The first sound record behind the bad one at which the scan has stopped. */
  Optional<Start> findLater() throws IOException {
    byte[] rest;
    try (InputStream file = openAt(endOffset)) {
      rest = file.readAllBytes();
    }
    return new RecordSearch(rest)
        .firstSound(nextIndex, lastTerm)
        .map(it -> new Start(endOffset + it.offset(), it.index(), it.precedingChecksums()));
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}

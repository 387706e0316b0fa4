package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Entry;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One file of a log, and where in it the {@link LogRecord}s of consecutive entries lie. One thread
 * at a time changes it. Any may read, and never waits for a write.
 *
 * <p>Each write begins at a new block, so that a loss of power cannot harm the records before it.
 * Zeros fill the gaps. Behind the last record there may be more zeros, or whatever the file held
 * before it was reused.
 */
final class Segment implements Closeable {
  final Path path;
  final long firstIndex;

  /** Not a channel, which would close if a thread that reads were interrupted. Null once closed. */
  private RandomAccessFile reader;

  private int[] offsets = new int[64];
  private int[] lengths = new int[64];
  private int count;
  private int recordBytes;
  private long generation = Generation.UNKNOWN;

  /** It counts as empty until it is loaded. */
  Segment(Path path, long firstIndex) throws IOException {
    this.path = path;
    this.firstIndex = firstIndex;
    this.reader = new RandomAccessFile(path.toFile(), "r");
  }

  /** Just those records of a file that a survey has found. */
  static Segment of(Stretch.Part part) throws IOException {
    var segment = new Segment(part.file(), part.start().index());
    try (var scan = new RecordScan(part.file(), part.start())) {
      segment.load(scan, _ -> {});
      return segment;
    } catch (IOException | RuntimeException e) {
      segment.close();
      throw e;
    }
  }

  void load(RecordScan scan, Consumer<Entry> each) throws IOException {
    for (LogRecord record = scan.next(); record != null; record = scan.next()) {
      add(record, scan.endOffset() - record.sizeBytes());
      each.accept(record.entry());
    }
  }

  synchronized void add(LogRecord record, int offset) {
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
      lengths = Arrays.copyOf(lengths, 2 * count);
    }
    offsets[count] = offset;
    lengths[count++] = record.sizeBytes();
    recordBytes += record.sizeBytes();
    generation = record.generation();
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized long generation() {
    return count == 0 ? Generation.UNKNOWN : generation;
  }

  synchronized int recordBytes() {
    return recordBytes;
  }

  /** Of the last record. */
  synchronized int endOffset() {
    return count == 0 ? 0 : offsets[count - 1] + lengths[count - 1];
  }

  /** Where the next write begins. */
  synchronized int usedBytes() {
    return Generation.isPadded(generation()) ? BlockWriter.endOfBlock(endOffset()) : endOffset();
  }

  /** 0 if the entry is not here. */
  synchronized int recordBytesAt(long index) {
    return index < firstIndex || index >= nextIndex() ? 0 : lengths[(int) (index - firstIndex)];
  }

  /** Null if the entry is not here, or the file has been closed. */
  synchronized Entry read(long index) throws IOException {
    if (index < firstIndex || index >= nextIndex() || reader == null) {
      return null;
    }
    LogRecord record = LogRecord.decode(bytesOf((int) (index - firstIndex)));
    if (record == null || record.entry().index() != index || record.generation() != generation) {
      throw DiskException.damaged(
          "entry %d in %s does not match its checksum".formatted(index, path));
    }
    return record.entry();
  }

  private synchronized byte[] bytesOf(int number) throws IOException {
    byte[] record = new byte[lengths[number]];
    reader.seek(offsets[number]);
    reader.readFully(record);
    return record;
  }

  /**
   * Forgets this entry and those after it, and leaves the file as it is. Returns whether one of
   * them shares a block with an entry that stays.
   */
  synchronized boolean forgetFrom(long index) {
    int before = count;
    for (int kept = Math.clamp(index - firstIndex, 0, count); count > kept; ) {
      recordBytes -= lengths[--count];
    }
    return count < before && offsets[count] < usedBytes();
  }

  /** Shortens the file to at most this size, and syncs it. */
  void cutTo(int sizeBytes) throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      file.truncate(sizeBytes);
      file.force(true);
    }
  }

  /** Frees what follows its last block, and does not wait for the disk. */
  void trim() throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      file.truncate(usedBytes());
    }
  }

  /** Makes a synced file of just its records, with no gaps between them. */
  void copyTo(Path copy) throws IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(copy), 1 << 16)) {
      for (int number = 0; number < nextIndex() - firstIndex; number++) {
        out.write(bytesOf(number));
      }
      if (Generation.isPadded(generation())) {
        out.write(new byte[BlockWriter.endOfBlock(recordBytes()) - recordBytes()]);
      }
    }
    Folders.sync(copy);
  }

  /** Puts a file that {@link #copyTo} has made in the place of its own. */
  void replaceWith(Path copy) throws IOException {
    Folders.rename(copy, path);
    var replacement = new RandomAccessFile(path.toFile(), "r");
    RandomAccessFile replaced;
    synchronized (this) {
      replaced = reader;
      reader = replacement;
      for (int number = 0; number < count; number++) {
        offsets[number] = number == 0 ? 0 : offsets[number - 1] + lengths[number - 1];
      }
    }
    replaced.close();
  }

  @Override
  public synchronized void close() throws IOException {
    try (RandomAccessFile _ = reader) {
      reader = null;
    }
  }
}

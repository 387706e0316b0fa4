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
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One of a replica's own files, which has the {@link LogRecord}s of consecutive entries and nothing
 * else. One thread at a time changes it. Any may read, and never waits for a write.
 */
final class Segment implements Closeable {
  /** Fewer do not pay for the further wait for the disk. */
  private static final int LEAST_UNCACHED_BYTES = 64 << 10;

  final Path path;
  final long firstIndex;

  /** Not a channel, which would close if a thread that reads were interrupted. Null once closed. */
  private RandomAccessFile reader;

  /** Where each record begins, and then where the last one ends. */
  private int[] offsets = new int[64];

  private int count;

  /** Null until it matters. */
  private Boolean canBeDirect;

  /** It counts as empty until it is loaded. */
  Segment(Path path, long firstIndex) throws IOException {
    this.path = path;
    this.firstIndex = firstIndex;
    this.reader = new RandomAccessFile(path.toFile(), "r");
  }

  /** Just those records of a file that a survey has found. */
  static Segment of(Stretch.Part part) throws IOException {
    var segment = new Segment(part.file(), part.start().index());
    segment.offsets[0] = part.start().offset();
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
      add(record.sizeBytes());
      each.accept(record.entry());
    }
  }

  private synchronized void add(int recordBytes) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[count + 1] = Math.addExact(offsets[count], recordBytes);
    count++;
  }

  /**
   * Returns once the entries are on disk. Many bytes bypass the system's cache, which costs less
   * and leaves the cache to the tables.
   */
  void append(List<Entry> entries) throws IOException {
    IntStream.Builder sizes = IntStream.builder();
    boolean bypassesCache = isWorthBypassingCache(entries);
    try (FileChannel file = FileChannel.open(path, WRITE);
        FileChannel uncached = bypassesCache ? BlockWriter.openUncached(path) : null) {
      try {
        RecordWriter.write(file, bypassesCache ? uncached : file, endOffset(), entries, sizes);
        file.force(false);
      } catch (IOException e) {
        cutBack(file);
        throw e;
      }
    }
    sizes.build().forEach(this::add);
  }

  private boolean isWorthBypassingCache(List<Entry> entries) {
    if (entries.stream().mapToLong(it -> it.data().size()).sum() < LEAST_UNCACHED_BYTES) {
      return false;
    }
    canBeDirect = canBeDirect != null ? canBeDirect : BlockWriter.canBeDirect(path);
    return canBeDirect;
  }

  /** Otherwise the next start could read from memory what never reached the disk. */
  private void cutBack(FileChannel file) {
    try {
      file.truncate(endOffset());
    } catch (IOException _) {
      // The next start saves the file again.
    }
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  /** Of the last record. */
  synchronized int endOffset() {
    return offsets[count];
  }

  /** 0 if the entry is not here. */
  synchronized int recordBytesAt(long index) {
    int number = (int) (index - firstIndex);
    return index < firstIndex || index >= nextIndex() ? 0 : offsets[number + 1] - offsets[number];
  }

  /** Null if the entry is not here, or the file has been closed. */
  synchronized Entry read(long index) throws IOException {
    if (index < firstIndex || index >= nextIndex() || reader == null) {
      return null;
    }
    LogRecord record = LogRecord.decode(bytesOf(index));
    if (record == null || record.entry().index() != index) {
      throw DiskException.damaged(
          "entry %d in %s does not match its checksum".formatted(index, path));
    }
    return record.entry();
  }

  private synchronized byte[] bytesOf(long index) throws IOException {
    byte[] record = new byte[recordBytesAt(index)];
    reader.seek(offsets[(int) (index - firstIndex)]);
    reader.readFully(record);
    return record;
  }

  /** Drops this entry and all that follows it, and syncs the file. */
  void truncateFrom(long index) throws IOException {
    synchronized (this) {
      count = Math.clamp(index - firstIndex, 0, count);
    }
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      file.truncate(endOffset());
      file.force(true);
    }
  }

  /** Makes a synced file of just its records. */
  void copyTo(Path copy) throws IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(copy), 1 << 16)) {
      for (long index = firstIndex; index < nextIndex(); index++) {
        out.write(bytesOf(index));
      }
    }
    Folders.sync(copy);
  }

  @Override
  public synchronized void close() throws IOException {
    try (RandomAccessFile _ = reader) {
      reader = null;
    }
  }
}

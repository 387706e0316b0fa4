package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.tenure.kv.DiskException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * One file of a log: the {@link LogRecords} of consecutive entries, and nothing else. One thread
 * changes it. Any may read, and never waits for a write.
 */
final class Segment implements Closeable {
  /** An entry that is larger than this is not read just for its term. */
  private static final int LARGE_BYTES = 256 << 10;

  /** What is known of such an entry without reading it. */
  record Large(long term, int sizeBytes) {}

  final Path path;
  final long firstIndex;

  private final FileChannel writer;

  /** Not a channel, which would close if JRaft interrupted one of the threads that read. */
  private final RandomAccessFile reader;

  /** Where each record begins, and then where the last one ends. */
  private int[] offsets = new int[64];

  private int count;

  private final NavigableMap<Long, Large> largeEntries = new ConcurrentSkipListMap<>();

  /** Creates the file if need be. It counts as empty until it is loaded. */
  Segment(Path path, long firstIndex) throws IOException {
    this(path, firstIndex, 0, CREATE, WRITE);
  }

  /** The part of a file from this offset on, which cannot be changed through the result. */
  static Segment toRead(Path path, long firstIndex, int offset) throws IOException {
    return new Segment(path, firstIndex, offset, READ);
  }

  private Segment(Path path, long firstIndex, int offset, OpenOption... access) throws IOException {
    this.path = path;
    this.firstIndex = firstIndex;
    this.offsets[0] = offset;
    this.writer = FileChannel.open(path, access);
    try {
      this.reader = new RandomAccessFile(path.toFile(), "r");
    } catch (IOException e) {
      writer.close();
      throw e;
    }
  }

  /** Takes in the records up to the first that is torn, damaged or out of place. */
  void load(Consumer<LogEntry> each) throws IOException {
    long fileBytes = writer.size();
    try (InputStream in = new BufferedInputStream(Files.newInputStream(path), 1 << 16)) {
      in.skipNBytes(sizeBytes());
      while (true) {
        byte[] record = LogRecords.next(in, fileBytes - sizeBytes());
        LogEntry entry = LogRecords.decode(record, nextIndex());
        if (entry == null) {
          return;
        }
        added(entry, record.length);
        each.accept(entry);
      }
    }
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized int sizeBytes() {
    return offsets[count];
  }

  /** Null unless the entry is here, and is large. */
  Large largeAt(long index) {
    return largeEntries.get(index);
  }

  /** Null if the entry is not here, or the file has been closed. */
  synchronized LogEntry read(long index) throws IOException {
    if (index < firstIndex || index >= nextIndex() || !writer.isOpen()) {
      return null;
    }
    int at = (int) (index - firstIndex);
    byte[] record = new byte[offsets[at + 1] - offsets[at]];
    reader.seek(offsets[at]);
    reader.readFully(record);
    LogEntry entry = LogRecords.decode(record, index);
    if (entry == null) {
      throw DiskException.damaged(
          "entry %d in %s does not match its checksum".formatted(index, path));
    }
    return entry;
  }

  void append(List<LogEntry> entries, GroupCommit syncs) throws IOException {
    int[] lengths = new int[entries.size()];
    int start = sizeBytes();
    int end = start;
    for (ByteBuffer piece : LogRecords.encode(entries, lengths)) {
      while (piece.hasRemaining()) {
        end += writer.write(piece, end);
      }
    }
    syncs.sync(path, writer, start);
    for (int i = 0; i < lengths.length; i++) {
      added(entries.get(i), lengths[i]);
    }
  }

  /** Cuts the file off before this entry, and syncs what is left. */
  void truncateFrom(long index) throws IOException {
    synchronized (this) {
      count = Math.clamp(index - firstIndex, 0, count);
      largeEntries.tailMap(index).clear();
    }
    writer.truncate(sizeBytes());
    writer.force(true);
  }

  @Override
  public synchronized void close() throws IOException {
    try (reader) {
      writer.close();
    }
  }

  private synchronized void added(LogEntry entry, int recordBytes) {
    if (recordBytes > LARGE_BYTES) {
      largeEntries.put(nextIndex(), new Large(entry.getId().getTerm(), recordBytes));
    }
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[count + 1] = offsets[count] + recordBytes;
    count++;
  }
}

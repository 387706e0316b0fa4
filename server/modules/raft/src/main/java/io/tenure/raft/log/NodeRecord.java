package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * An entry in the {@link NodeLog}, with the place that it is to have in its replica's own files.
 *
 * <p>It begins at a multiple of 8 bytes, with the replica's {@link Tag} (8), the first index of the
 * file (8), the offset in that (4), and a CRC-32C (4). The {@link LogRecord} follows, and the CRC
 * covers that one's length and checksum too. Numbers are big-endian.
 *
 * <p>Nothing says which records a file has, or in what order. A reader looks for its tag
 * everywhere, so no damage hides the records behind it.
 */
record NodeRecord(long fileIndex, int offset, Entry entry) {
  static final int HEADER_BYTES = 24;

  /** The most by which a command's record is longer than its data. */
  static final int MOST_OVERHEAD_BYTES = 80;

  private static final int FILE_INDEX_AT = 8;
  private static final int OFFSET_AT = 16;
  private static final int CHECKSUM_AT = 20;
  private static final int WINDOW_BYTES = 64 << 10;

  /** Puts records into buffers. One thread may use it. */
  static final class Encoder {
    private final RecordEncoder records = new RecordEncoder();
    private final CRC32C crc = new CRC32C();

    /** The buffer must have room. Returns how many bytes the entry takes in its replica's file. */
    int put(ByteBuffer to, long tag, long fileIndex, int offset, Entry entry) {
      int recordBytes = records.prepare(entry);
      while (to.position() % Long.BYTES != 0) {
        to.put((byte) 0);
      }
      int start = to.position();
      to.putLong(tag).putLong(fileIndex).putInt(offset).putInt(0);
      if (!records.putRest(to)) {
        throw new IllegalStateException("entry " + entry.index() + " does not fit its write");
      }
      int end = to.position();
      int checksum = checksumAt(to, start, crc);
      to.clear().position(end).putInt(start + CHECKSUM_AT, checksum);
      return recordBytes;
    }
  }

  /** Changes the buffer's position and limit. */
  private static int checksumAt(ByteBuffer bytes, int start, CRC32C crc) {
    int inner = start + HEADER_BYTES;
    crc.reset();
    crc.update(bytes.limit(start + CHECKSUM_AT).position(start));
    crc.update(bytes.limit(inner + LogRecord.HEADER_BYTES).position(inner));
    return (int) crc.getValue();
  }

  /** Shows the caller every sound record with this tag, in no particular order. */
  static void findAll(Path path, long tag, Consumer<NodeRecord> each) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      var window = ByteBuffer.allocate(WINDOW_BYTES);
      for (long start = 0; start < file.length(); start += WINDOW_BYTES) {
        int bytes = read(file, start, window.array());
        for (int at = 0; at + Long.BYTES <= bytes; at += Long.BYTES) {
          NodeRecord record = window.getLong(at) == tag ? readAt(file, start + at) : null;
          if (record != null) {
            each.accept(record);
          }
        }
      }
    }
  }

  private static NodeRecord readAt(RandomAccessFile file, long offset) throws IOException {
    byte[] head = new byte[HEADER_BYTES + LogRecord.LEAST_BYTES];
    read(file, offset, head);
    long claimedBytes = claimedBytes(head);
    if (claimedBytes == 0 || claimedBytes > file.length() - offset) {
      return null;
    }
    byte[] record = new byte[(int) claimedBytes];
    read(file, offset, record);
    return decode(record);
  }

  /** Returns how many bytes there were, since the file may be cut meanwhile. */
  private static int read(RandomAccessFile file, long offset, byte[] to) throws IOException {
    file.seek(offset);
    int bytes = 0;
    for (int count; bytes < to.length && (count = file.read(to, bytes, to.length - bytes)) > 0; ) {
      bytes += count;
    }
    return bytes;
  }

  /** The length of the record that begins so, or 0 unless its header is sound. */
  private static long claimedBytes(byte[] bytes) {
    long innerBytes = LogRecord.claimedBytes(bytes, HEADER_BYTES);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return innerBytes > 0 && header.getInt(CHECKSUM_AT) == checksumAt(header, 0, new CRC32C())
        ? HEADER_BYTES + innerBytes
        : 0;
  }

  /** Null unless the array is one sound record. */
  static NodeRecord decode(byte[] bytes) {
    LogRecord record = claimedBytes(bytes) > 0 ? LogRecord.at(bytes, HEADER_BYTES) : null;
    if (record == null) {
      return null;
    }
    long fileIndex = ByteBuffer.wrap(bytes).getLong(FILE_INDEX_AT);
    int offset = ByteBuffer.wrap(bytes).getInt(OFFSET_AT);
    boolean isPossible = fileIndex > 0 && fileIndex <= record.entry().index() && offset >= 0;
    return isPossible ? new NodeRecord(fileIndex, offset, record.entry()) : null;
  }
}

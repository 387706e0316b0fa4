package io.tenure.raft.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.raft.core.Entry;
import io.tenure.raft.log.legacy.JRaftRecords;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An entry on disk: a marker (1 byte), its kind (1), the length of its data (4), its file's {@link
 * Generation} (8), its index (8), its term (8), its own data, and a CRC-32C of all that (4).
 * Numbers are little-endian.
 *
 * <p>No record of an earlier release begins with the marker. Those are read too, and have the
 * generation {@link Generation#OLD_FORM}.
 *
 * @param sizeBytes of the whole record
 */
record LogRecord(Entry entry, long generation, int sizeBytes) {
  static final int HEADER_BYTES = 30;
  static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  private static final byte MARKER = (byte) 0xA5;
  private static final int KIND_OFFSET = 1;
  private static final int LENGTH_OFFSET = 2;
  private static final int GENERATION_OFFSET = 6;
  static final int INDEX_OFFSET = 14;
  private static final int TERM_OFFSET = 22;

  private static final List<Entry.Kind> KINDS = List.of(Entry.Kind.values());

  static int sizeOf(Entry entry) {
    return OVERHEAD_BYTES + entry.data().size();
  }

  /** The buffer must be little-endian. */
  static void putHeader(ByteBuffer to, Entry entry, long generation) {
    to.put(MARKER).put((byte) KINDS.indexOf(entry.kind())).putInt(entry.data().size());
    to.putLong(generation).putLong(entry.index()).putLong(entry.term());
  }

  static byte[] encode(Entry entry, long generation) {
    if (generation == Generation.OLD_FORM) {
      return JRaftRecords.encode(entry);
    }
    ByteBuffer record = ByteBuffer.allocate(sizeOf(entry)).order(LITTLE_ENDIAN);
    putHeader(record, entry, generation);
    entry.data().copyTo(record);
    return record.putInt(checksumOf(record.array())).array();
  }

  /** The length that a record at this offset claims to have, or 0 if none can begin there. */
  static long claimedBytes(byte[] bytes, int at) {
    if (at + HEADER_BYTES > bytes.length || bytes[at] != MARKER) {
      return JRaftRecords.claimedBytes(bytes, at);
    }
    int dataBytes = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(at + LENGTH_OFFSET);
    return dataBytes < 0 ? 0 : (long) OVERHEAD_BYTES + dataBytes;
  }

  /**
   * Null unless a sound record comes next, within so many bytes.
   *
   * @param in must support marks
   */
  static LogRecord next(InputStream in, long bytesLeft) throws IOException {
    in.mark(HEADER_BYTES);
    long claimedBytes = claimedBytes(in.readNBytes(HEADER_BYTES), 0);
    in.reset();
    if (claimedBytes == 0 || claimedBytes > bytesLeft) {
      return null;
    }
    byte[] record = new byte[(int) claimedBytes];
    in.readNBytes(record, 0, record.length);
    return decode(record);
  }

  /** Null unless a sound record begins at this offset. */
  static LogRecord at(byte[] bytes, int offset) {
    long claimedBytes = claimedBytes(bytes, offset);
    return claimedBytes == 0 || claimedBytes > bytes.length - offset
        ? null
        : decode(Arrays.copyOfRange(bytes, offset, offset + (int) claimedBytes));
  }

  /** Null unless the array is one sound record. The entry's data are not copied out of it. */
  static LogRecord decode(byte[] record) {
    if (record.length < OVERHEAD_BYTES || record[0] != MARKER) {
      Entry entry = JRaftRecords.decode(record);
      return entry == null ? null : new LogRecord(entry, Generation.OLD_FORM, record.length);
    }
    ByteBuffer fields = ByteBuffer.wrap(record).order(LITTLE_ENDIAN);
    int kind = Byte.toUnsignedInt(record[KIND_OFFSET]);
    if (claimedBytes(record, 0) != record.length
        || kind >= KINDS.size()
        || fields.getInt(record.length - Integer.BYTES) != checksumOf(record)) {
      return null;
    }
    var entry =
        new Entry(
            fields.getLong(INDEX_OFFSET),
            fields.getLong(TERM_OFFSET),
            KINDS.get(kind),
            UnsafeByteOperations.unsafeWrap(record, HEADER_BYTES, record.length - OVERHEAD_BYTES));
    return new LogRecord(entry, fields.getLong(GENERATION_OFFSET), record.length);
  }

  private static int checksumOf(byte[] record) {
    var crc = new CRC32C();
    crc.update(record, 0, record.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}

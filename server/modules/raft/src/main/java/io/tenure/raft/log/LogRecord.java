package io.tenure.raft.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * An entry on disk: the body's length (4 bytes, big-endian), its CRC-32C (4), and the body. That is
 * a fixed prefix and a protobuf message, which ends with the entry's own data. Every release has
 * written this form, and the body's layout is that of JRaft's second format.
 *
 * @param sizeBytes of the whole record
 */
public record LogRecord(Entry entry, int sizeBytes) {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final byte[] PREFIX = {(byte) 0xBB, (byte) 0xD2, 1, 0, 0, 0};

  /** So many bytes show whether a record may begin there. */
  static final int LEAST_BYTES = HEADER_BYTES + PREFIX.length;

  static final int TYPE_FIELD = 1;
  static final int TERM_FIELD = 2;
  static final int INDEX_FIELD = 3;
  static final int VOTERS_FIELD = 4;
  static final int OLD_VOTERS_FIELD = 5;
  static final int DATA_FIELD = 6;

  static final int COMMAND_TYPE = 2;
  static final int VOTERS_TYPE = 3;

  public static byte[] encode(Entry entry) {
    var encoder = new RecordEncoder();
    ByteBuffer record = ByteBuffer.allocate(encoder.prepare(entry));
    encoder.putRest(record);
    return record.array();
  }

  /** The length that a record at this offset claims to have, or 0 if none can begin there. */
  static long claimedBytes(byte[] bytes, int at) {
    int body = at + HEADER_BYTES;
    int fields = body + PREFIX.length;
    if (fields > bytes.length || !Arrays.equals(bytes, body, fields, PREFIX, 0, PREFIX.length)) {
      return 0;
    }
    int bodyBytes = ByteBuffer.wrap(bytes).getInt(at);
    return bodyBytes < PREFIX.length ? 0 : (long) HEADER_BYTES + bodyBytes;
  }

  /**
   * Where a bad record of this entry ends, by the length of its data. Empty if its fields do not
   * show that.
   */
  static OptionalLong endByFields(byte[] bytes, int at, long index) {
    int fields = at + LEAST_BYTES;
    var in = CodedInputStream.newInstance(bytes, fields, bytes.length - fields);
    try {
      boolean hasIndex = false;
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        int field = WireFormat.getTagFieldNumber(tag);
        if (field == INDEX_FIELD) {
          hasIndex = in.readInt64() == index;
        } else if (field == DATA_FIELD && hasIndex) {
          long dataBytes = Integer.toUnsignedLong(in.readRawVarint32());
          return OptionalLong.of(dataBytes + fields + in.getTotalBytesRead());
        } else if (field >= DATA_FIELD || !in.skipField(tag)) {
          break;
        }
      }
    } catch (IOException _) {
      // The damage is in the fields.
    }
    return OptionalLong.empty();
  }

  /** The checksum that the record between these offsets names, and its own if that is another. */
  static List<Integer> checksumsOf(byte[] bytes, int from, int to) {
    int named = ByteBuffer.wrap(bytes).getInt(from + Integer.BYTES);
    return Stream.of(named, checksumOf(bytes, from, to)).distinct().toList();
  }

  /** It covers the entry's index, term and data. */
  public static int checksumOf(Entry entry) {
    return ByteBuffer.wrap(encode(entry)).getInt(Integer.BYTES);
  }

  /**
   * Null unless a sound record comes next, within so many bytes.
   *
   * @param in must support marks
   */
  static LogRecord next(InputStream in, long bytesLeft) throws IOException {
    in.mark(LEAST_BYTES);
    long claimedBytes = claimedBytes(in.readNBytes(LEAST_BYTES), 0);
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
    if (record.length == 0
        || claimedBytes(record, 0) != record.length
        || ByteBuffer.wrap(record).getInt(Integer.BYTES) != checksumOf(record, 0, record.length)) {
      return null;
    }
    try {
      ByteString fields = UnsafeByteOperations.unsafeWrap(record).substring(LEAST_BYTES);
      return new LogRecord(parse(fields), record.length);
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private static Entry parse(ByteString fields) throws IOException {
    CodedInputStream in = fields.newCodedInput();
    in.enableAliasing(true);
    int type = 0;
    long term = 0;
    long index = 0;
    List<ReplicaId> voters = new ArrayList<>();
    List<ReplicaId> oldVoters = new ArrayList<>();
    ByteString data = ByteString.EMPTY;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case TYPE_FIELD -> type = in.readEnum();
        case TERM_FIELD -> term = in.readInt64();
        case INDEX_FIELD -> index = in.readInt64();
        case VOTERS_FIELD -> voters.add(ReplicaId.parseStored(in.readString()));
        case OLD_VOTERS_FIELD -> oldVoters.add(ReplicaId.parseStored(in.readString()));
        case DATA_FIELD -> data = in.readBytes();
        default -> in.skipField(tag);
      }
    }
    if (type != VOTERS_TYPE) {
      return new Entry(index, term, Entry.Kind.COMMAND, data);
    }
    // Parsing them again refuses a list that no entry can name, such as an empty one.
    return Entry.naming(Voters.parse(new Voters(voters, oldVoters).toBytes()), index, term);
  }

  private static int checksumOf(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from + HEADER_BYTES, to - from - HEADER_BYTES);
    return (int) crc.getValue();
  }
}

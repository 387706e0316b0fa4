package io.tenure.backup.archive;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tenure.backup.BackupException;
import io.tenure.backup.storage.BackupStorage;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A header at the start of one of the archive's files. This is a stored format.
 *
 * <pre>
 * "TNRA"  length (4)  CRC-32C (4)  a protobuf message of that length
 * </pre>
 */
final class Sealed {
  static final int PREFIX_BYTES = 3 * Integer.BYTES;

  private static final int MAGIC = 0x544e5241;

  private Sealed() {}

  static byte[] of(MessageLite header) {
    byte[] encoded = header.toByteArray();
    return ByteBuffer.allocate(PREFIX_BYTES + encoded.length)
        .putInt(MAGIC)
        .putInt(encoded.length)
        .putInt(checksum(encoded, 0, encoded.length))
        .put(encoded)
        .array();
  }

  /** Where the header ends in a file that begins with these bytes. */
  static int endIn(String name, byte[] start) throws BackupException {
    var in = ByteBuffer.wrap(start);
    if (start.length < PREFIX_BYTES
        || in.getInt(0) != MAGIC
        || Integer.compareUnsigned(in.getInt(Integer.BYTES), BackupStorage.MOST_FILE_BYTES) > 0) {
      throw ShardFiles.damaged(name, "does not begin as an archive's file does");
    }
    return PREFIX_BYTES + in.getInt(Integer.BYTES);
  }

  static <T> T read(String name, byte[] start, Parser<T> parser) throws BackupException {
    int end = endIn(name, start);
    if (end > start.length) {
      throw ShardFiles.damaged(name, "is cut short");
    } else if (checksum(start, PREFIX_BYTES, end)
        != ByteBuffer.wrap(start).getInt(2 * Integer.BYTES)) {
      throw ShardFiles.damaged(name, "does not match its checksum");
    }
    try {
      return parser.parseFrom(start, PREFIX_BYTES, end - PREFIX_BYTES);
    } catch (InvalidProtocolBufferException _) {
      throw ShardFiles.damaged(name, "is unreadable");
    }
  }

  static int checksum(byte[] bytes, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }
}

package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * What is stored about a database, and seldom changes. The row has the fingerprint, the least
 * version, the version, the checksums and the attempts, in this order.
 *
 * @param fingerprint a hash of all that a connection remembers of a database, but for its pages
 * @param leastVersion code that knows fewer migrations than this may not use the database
 * @param checksums four bytes for each migration that it has had
 * @param attempts eight bytes for each large migration that has finished; see {@link PageRows}
 */
record Schema(ByteString fingerprint, int leastVersion, ByteString checksums, ByteString attempts) {
  static final int FINGERPRINT_BYTES = 16;

  /** Of a database that does not exist yet. */
  static final Schema NONE = new Schema(ByteString.EMPTY, 0, ByteString.EMPTY, ByteString.EMPTY);

  private static final int FIXED_BYTES = FINGERPRINT_BYTES + 2 * Integer.BYTES;

  static Schema decode(ByteString row) {
    ByteBuffer numbers = row.substring(FINGERPRINT_BYTES).asReadOnlyByteBuffer();
    int leastVersion = numbers.getInt();
    int end = FIXED_BYTES + numbers.getInt() * Integer.BYTES;
    return new Schema(
        row.substring(0, FINGERPRINT_BYTES),
        leastVersion,
        row.substring(FIXED_BYTES, end),
        row.substring(end));
  }

  ByteString encode() {
    ByteBuffer row = ByteBuffer.allocate(FIXED_BYTES + checksums.size() + attempts.size());
    fingerprint.copyTo(row);
    row.putInt(leastVersion).putInt(version());
    checksums.copyTo(row);
    attempts.copyTo(row);
    return ByteString.copyFrom(row.flip());
  }

  int version() {
    return checksums.size() / Integer.BYTES;
  }

  Schema withFingerprint(ByteString other) {
    return new Schema(other, leastVersion, checksums, attempts);
  }

  Schema withAttempt(ByteString attempt) {
    return new Schema(fingerprint, leastVersion, checksums, attempts.concat(attempt));
  }

  boolean hasAttempt(ByteString attempt) {
    for (int at = 0; at < attempts.size(); at += Long.BYTES) {
      if (attempts.substring(at).startsWith(attempt)) {
        return true;
      }
    }
    return false;
  }
}

package io.tenure.wire;

import static io.tenure.wire.PartBuffer.HEADER_BYTES;
import static io.tenure.wire.PartBuffer.checkedEndOfCounted;
import static io.tenure.wire.PartBuffer.endOf;
import static io.tenure.wire.PartBuffer.intAt;
import static io.tenure.wire.PartBuffer.kindAt;
import static io.tenure.wire.PartBuffer.longAt;
import static io.tenure.wire.PartBuffer.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.UUID;

/**
 * The {@link KeyRecord} in a {@link Commit}.
 *
 * <pre>
 * fingerprint (8), recorded millis (8), status (4), the key, the result
 * </pre>
 *
 * <p>A UUIDv7 in small letters is its 16 bytes, highest first. Any other key is its length (4) and
 * its text. The record's other fields are among the commit's {@link RareParts}.
 */
public final class CommitKey {
  public static final int UUID_BYTES = 16;

  private static final int FINGERPRINT = HEADER_BYTES;
  private static final int RECORDED_MILLIS = FINGERPRINT + Long.BYTES;
  private static final int STATUS = RECORDED_MILLIS + Long.BYTES;
  private static final int KEY = STATUS + Integer.BYTES;

  private final byte[] bytes;
  private final int at;
  private final KeyRecord rest;

  CommitKey(byte[] bytes, int at, KeyRecord rest) {
    this.bytes = bytes;
    this.at = at;
    this.rest = rest;
  }

  public static CommitKey of(KeyRecord record) {
    return Commit.newBuilder().setKey(record).build().key();
  }

  static void write(KeyDraft record, PartBuffer out) {
    int part = out.begin(KEY + UUID_BYTES + record.value.size());
    out.addLong(record.fingerprint);
    out.addLong(record.recordedMillis);
    out.addInt(record.statusValue);
    if (record.text == null) {
      out.addLong(Long.reverseBytes(record.uuidHigh));
      out.addLong(Long.reverseBytes(record.uuidLow));
    } else {
      out.addCounted(record.text);
    }
    out.add(record.value);
    out.end(part, record.text == null ? Commit.UUID_KEY : Commit.TEXT_KEY);
  }

  /** Without the fields that have a place of their own. */
  public static KeyRecord.Builder restOf(KeyRecord record) {
    return record.toBuilder()
        .clearKey()
        .clearFingerprint()
        .clearStatus()
        .clearValue()
        .clearRecordedMillis();
  }

  static void check(byte[] bytes, int at, int end) {
    int key = at + KEY;
    if (kindAt(bytes, at) == Commit.UUID_KEY) {
      require(
          end - key >= UUID_BYTES
              && (bytes[key + 6] & 0xf0) == 0x70
              && (bytes[key + 8] & 0xc0) == 0x80,
          "a key is not a UUIDv7");
    } else {
      int keyEnd = checkedEndOfCounted(bytes, key, end);
      require(Operations.isText(bytes, key + Integer.BYTES, keyEnd), "a key is not text");
    }
  }

  /** Whether it is a UUIDv7 in small letters, whose bytes begin at {@link #uuidStart}. */
  public boolean isPacked() {
    return kindAt(bytes, at) == Commit.UUID_KEY;
  }

  /** Nobody may write it. */
  public byte[] bytes() {
    return bytes;
  }

  public int uuidStart() {
    return at + KEY;
  }

  public String text() {
    return isPacked()
        ? new UUID(uuidHalf(0), uuidHalf(1)).toString()
        : new String(bytes, at + KEY + Integer.BYTES, intAt(bytes, at + KEY), UTF_8);
  }

  /** As {@link Keys#timeOf}. */
  public long millis() {
    return isPacked() ? uuidHalf(0) >>> Short.SIZE : Keys.timeOf(text());
  }

  /** Only if it {@link #isPacked}. */
  public long uuidHigh() {
    return uuidHalf(0);
  }

  public long uuidLow() {
    return uuidHalf(1);
  }

  private long uuidHalf(int which) {
    return Long.reverseBytes(longAt(bytes, at + KEY + which * Long.BYTES));
  }

  public long fingerprint() {
    return longAt(bytes, at + FINGERPRINT);
  }

  public long recordedMillis() {
    return longAt(bytes, at + RECORDED_MILLIS);
  }

  /** The number of a {@link Status}. */
  public int statusValue() {
    return intAt(bytes, at + STATUS);
  }

  public int resultStart() {
    return at + KEY + (isPacked() ? UUID_BYTES : Integer.BYTES + intAt(bytes, at + KEY));
  }

  public int resultEnd() {
    return endOf(bytes, at);
  }

  /** The record's fields that have no accessor here. It is mostly empty. */
  public KeyRecord rest() {
    return rest;
  }

  /** How many bytes {@link #copyTo} writes. */
  public int copyBytes() {
    return resultEnd() - at + Integer.BYTES + rest.getSerializedSize();
  }

  /** Writes its part, and then the length (4) and the bytes of its rest. */
  public void copyTo(byte[] into, int start) {
    var out = new PartBuffer(into, start);
    out.add(bytes, at, resultEnd());
    out.addInt(rest.getSerializedSize());
    if (rest.getSerializedSize() > 0) {
      out.add(rest);
    }
  }

  /** A view of what this process has written with {@link #copyTo}. */
  public static CommitKey readCopy(byte[] bytes, int start) {
    int end = endOf(bytes, start);
    try {
      KeyRecord rest = KeyRecord.parser().parseFrom(bytes, end + Integer.BYTES, intAt(bytes, end));
      return new CommitKey(bytes, start, rest);
    } catch (InvalidProtocolBufferException e) {
      throw new UnreadableRecordException("the copy of a key's record is malformed", e);
    }
  }

  public KeyRecord toRecord() {
    return rest.toBuilder()
        .setKey(text())
        .setFingerprint(fingerprint())
        .setStatusValue(statusValue())
        .setValue(ByteString.copyFrom(bytes, resultStart(), resultEnd() - resultStart()))
        .setRecordedMillis(recordedMillis())
        .build();
  }
}

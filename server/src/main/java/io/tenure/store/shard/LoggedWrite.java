package io.tenure.store.shard;

import static io.tenure.store.shard.FieldReader.DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.Entry;
import java.io.IOException;

/** One {@link Entry} of a {@link LoggedCommit}. Nobody may change its arrays. */
final class LoggedWrite {
  private static final byte[] EMPTY = {};

  final byte[] keyBytes;

  /** Null if the write deletes. */
  final byte[] valueBytes;

  private final ByteString key;

  /** No honest host sends any. Earlier releases keep them in a lease, so this one must too. */
  private byte[] otherFields = EMPTY;

  private LoggedWrite(byte[] keyBytes, byte[] valueBytes) {
    this.keyBytes = keyBytes;
    this.valueBytes = valueBytes;
    this.key = UnsafeByteOperations.unsafeWrap(keyBytes);
  }

  static LoggedWrite of(Entry entry) {
    return new LoggedWrite(
        entry.getKey().toByteArray(), entry.hasValue() ? entry.getValue().toByteArray() : null);
  }

  static LoggedWrite read(FieldReader fields) throws IOException {
    byte[] key = EMPTY;
    byte[] value = null;
    Entry.Builder rest = null;
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      switch (tag) {
        case Entry.KEY_FIELD_NUMBER << 3 | DELIMITED -> key = fields.input.readByteArray();
        case Entry.VALUE_FIELD_NUMBER << 3 | DELIMITED -> value = fields.input.readByteArray();
        default -> {
          rest = rest != null ? rest : Entry.newBuilder();
          fields.leaveTo(rest);
        }
      }
    }
    var write = new LoggedWrite(key, value);
    write.otherFields = rest == null ? EMPTY : rest.build().toByteArray();
    return write;
  }

  ByteString key() {
    return key;
  }

  boolean hasValue() {
    return valueBytes != null;
  }

  /** Empty if the write deletes. */
  ByteString value() {
    return hasValue() ? UnsafeByteOperations.unsafeWrap(valueBytes) : ByteString.EMPTY;
  }

  int encodedBytes() {
    return (keyBytes.length == 0
            ? 0
            : CodedOutputStream.computeByteArraySize(Entry.KEY_FIELD_NUMBER, keyBytes))
        + (hasValue()
            ? CodedOutputStream.computeByteArraySize(Entry.VALUE_FIELD_NUMBER, valueBytes)
            : 0)
        + otherFields.length;
  }

  /** Writes what protobuf would for the {@link Entry}. */
  void encodeTo(CodedOutputStream output) throws IOException {
    if (keyBytes.length > 0) {
      output.writeByteArray(Entry.KEY_FIELD_NUMBER, keyBytes);
    }
    if (hasValue()) {
      output.writeByteArray(Entry.VALUE_FIELD_NUMBER, valueBytes);
    }
    output.writeRawBytes(otherFields);
  }
}

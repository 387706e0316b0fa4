package io.tenure.store.shard;

import static io.tenure.store.shard.FieldReader.DELIMITED;
import static io.tenure.wire.KeyRecord.FINGERPRINT_FIELD_NUMBER;
import static io.tenure.wire.KeyRecord.VALUE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeyRecordOrBuilder;
import java.io.IOException;

/** The {@link KeyRecord} of a {@link LoggedCommit}. That of a plain success makes no message. */
final class LoggedKey {
  private static final byte[] EMPTY = {};

  private String key = "";
  private long fingerprint;
  private byte[] value = EMPTY;
  private long recordedMillis;
  private KeyRecord.Builder rest;

  static LoggedKey of(KeyRecord record) {
    return FieldReader.decode(record.toByteString(), LoggedKey::new);
  }

  LoggedKey(FieldReader fields) throws IOException {
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      switch (tag) {
        case KeyRecord.KEY_FIELD_NUMBER << 3 | DELIMITED ->
            key = fields.input.readStringRequireUtf8();
        case FINGERPRINT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64 ->
            fingerprint = fields.input.readFixed64();
        case VALUE_FIELD_NUMBER << 3 | DELIMITED -> value = fields.input.readByteArray();
        case KeyRecord.RECORDED_MILLIS_FIELD_NUMBER << 3 ->
            recordedMillis = fields.input.readUInt64();
        default -> {
          rest = rest != null ? rest : KeyRecord.newBuilder();
          fields.leaveTo(rest);
        }
      }
    }
  }

  String key() {
    return key;
  }

  int valueBytes() {
    return value.length;
  }

  long recordedMillis() {
    return recordedMillis;
  }

  /** The fields that few records have, such as the status of a failure. */
  KeyRecordOrBuilder rest() {
    return rest != null ? rest : KeyRecord.getDefaultInstance();
  }

  KeyRecord toMessage() {
    return toBuilder().build();
  }

  /** The encoded record without its keys and its time, which the key of its row stands for. */
  byte[] toStored() {
    if (rest != null || fingerprint == 0 || value.length == 0) {
      return toBuilder().clearKey().clearMarkerKey().clearRecordedMillis().build().toByteArray();
    }
    byte[] stored =
        new byte
            [CodedOutputStream.computeFixed64Size(FINGERPRINT_FIELD_NUMBER, fingerprint)
                + CodedOutputStream.computeByteArraySize(VALUE_FIELD_NUMBER, value)];
    CodedOutputStream output = CodedOutputStream.newInstance(stored);
    try {
      output.writeFixed64(FINGERPRINT_FIELD_NUMBER, fingerprint);
      output.writeByteArray(VALUE_FIELD_NUMBER, value);
    } catch (IOException e) {
      throw new AssertionError("the array has room for all of it", e);
    }
    return stored;
  }

  private KeyRecord.Builder toBuilder() {
    return (rest != null ? rest.clone() : KeyRecord.newBuilder())
        .setKey(key)
        .setFingerprint(fingerprint)
        .setValue(ByteString.copyFrom(value))
        .setRecordedMillis(recordedMillis);
  }
}

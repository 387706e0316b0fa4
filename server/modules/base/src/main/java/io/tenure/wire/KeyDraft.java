package io.tenure.wire;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.UUID;

/**
 * A {@link KeyRecord} on its way into a commit. It has the parts of a {@link CommitKey}, and so
 * most calls need neither a string for their key nor a protobuf message.
 */
public final class KeyDraft {
  /** Null for a UUIDv7 in small letters. */
  String text;

  long uuidHigh;
  long uuidLow;
  long fingerprint;
  long recordedMillis;
  int statusValue;
  ByteString value;

  /** Null until it is asked for. */
  KeyRecord.Builder rest;

  public KeyDraft(long fingerprint, int statusValue, ByteString value, long recordedMillis) {
    this.fingerprint = fingerprint;
    this.statusValue = statusValue;
    this.value = value;
    this.recordedMillis = recordedMillis;
  }

  public static KeyDraft of(KeyRecord record) {
    var draft =
        new KeyDraft(
            record.getFingerprint(),
            record.getStatusValue(),
            record.getValue(),
            record.getRecordedMillis());
    draft.rest = CommitKey.restOf(record);
    return draft.setKey(record.getKey());
  }

  public KeyDraft setKey(String key) {
    UUID packed = Keys.packed(key);
    if (packed != null) {
      return setKey(packed.getMostSignificantBits(), packed.getLeastSignificantBits());
    }
    text = key;
    return this;
  }

  /** Takes the halves of a {@linkplain Keys#packed packed} key. */
  public KeyDraft setKey(long high, long low) {
    text = null;
    uuidHigh = high;
    uuidLow = low;
    return this;
  }

  public Status status() {
    return Objects.requireNonNullElse(Status.forNumber(statusValue), Status.UNRECOGNIZED);
  }

  public ByteString value() {
    return value;
  }

  /** For the record's other fields. */
  public KeyRecord.Builder rest() {
    rest = rest != null ? rest : KeyRecord.newBuilder();
    return rest;
  }

  public boolean mayHaveChangedOthers() {
    return rest != null && rest.getMayHaveChangedOthers();
  }

  public KeyRecord toRecord() {
    return (rest == null ? KeyRecord.newBuilder() : rest.clone())
        .setKey(text != null ? text : new UUID(uuidHigh, uuidLow).toString())
        .setFingerprint(fingerprint)
        .setStatusValue(statusValue)
        .setValue(value)
        .setRecordedMillis(recordedMillis)
        .build();
  }
}

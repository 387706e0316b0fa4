package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Optional;

/** What one of an object's keys stands for, for those who read and write state without its code. */
public sealed interface FieldRow {
  String field();

  /** Throws a {@code Violation} if a name or a key is too long. */
  ByteString storedKey();

  record CellValue(String field) implements FieldRow {
    @Override
    public ByteString storedKey() {
      return FieldKeys.head(FieldKind.CELL, field);
    }
  }

  record MapEntry(String field, String key) implements FieldRow {
    @Override
    public ByteString storedKey() {
      return FieldKeys.mapEntry(FieldKeys.mapPrefix(field), key);
    }
  }

  record LogEntry(String field, long index) implements FieldRow {
    @Override
    public ByteString storedKey() {
      return FieldKeys.logEntry(FieldKeys.logPrefix(field), index);
    }
  }

  record MapHead(String field) implements FieldRow {
    /** A map with this head counts its entries when it is asked for its size. */
    public static final ByteString UNCOUNTED = StoredMap.UNCOUNTED;

    @Override
    public ByteString storedKey() {
      return FieldKeys.head(FieldKind.MAP, field);
    }
  }

  /** A map can do without it. */
  record MapFingerprint(String field) implements FieldRow {
    @Override
    public ByteString storedKey() {
      return FieldKeys.mapFingerprint(field);
    }
  }

  record LogHead(String field) implements FieldRow {
    /** For a log that keeps the entries [first, size). */
    public static ByteString valueOf(long first, long size) {
      return Longs.encode(first, size);
    }

    public static long sizeIn(ByteString value) {
      return Longs.at(value, 1);
    }

    @Override
    public ByteString storedKey() {
      return FieldKeys.head(FieldKind.LOG, field);
    }
  }

  /** Empty if the key is no field's. */
  static Optional<FieldRow> of(ByteString key) {
    try {
      return Optional.ofNullable(decode(key)).filter(row -> row.storedKey().equals(key));
    } catch (RuntimeException _) {
      // A later version of Tenure may have written it.
      return Optional.empty();
    }
  }

  /** The map whose entries are just the keys in [from, to). */
  static Optional<String> mapBetween(ByteString from, ByteString to) {
    return of(from)
        .filter(
            row ->
                row.equals(new MapEntry(row.field(), ""))
                    && to.equals(from.concat(FieldKeys.AFTER_TEXT)))
        .map(FieldRow::field);
  }

  private static FieldRow decode(ByteString key) {
    int tag = key.byteAt(0) & 0xff;
    if (tag == FieldKeys.MAP_ENTRY || tag == FieldKeys.LOG_ENTRY) {
      ByteString prefix = key.substring(0, 2 + (key.byteAt(1) & 0xff));
      String field = FieldKeys.fieldNameOf(prefix.substring(1));
      return tag == FieldKeys.MAP_ENTRY
          ? new MapEntry(field, FieldKeys.mapKey(prefix, key))
          : new LogEntry(
              field,
              new BigInteger(1, key.substring(prefix.size() + 1).toByteArray()).longValueExact());
    } else if (tag == FieldKeys.MAP_FINGERPRINT) {
      return new MapFingerprint(FieldKeys.fieldNameOf(key));
    } else if (FieldKind.ALL.stream().noneMatch(kind -> kind.headByte == tag)) {
      return null;
    }
    String field = FieldKeys.fieldNameOf(key);
    return switch (FieldKind.of(key)) {
      case CELL -> new CellValue(field);
      case LOG -> new LogHead(field);
      case MAP -> new MapHead(field);
    };
  }
}

package io.tenure.store.shard.rows;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.tenure.kv.Row;

/**
 * Adds protobuf's fields to the value of a row. Leases and the results of keys are stored as
 * protobuf, and building a message for each would cost more than all else that a commit does. As in
 * protobuf, a field that has its default is left out.
 */
public final class StoredFields {
  private StoredFields() {}

  public static void addNumber(Row row, int field, long value) {
    if (value != 0) {
      row.addVarints(field << 3 | WIRETYPE_VARINT, value);
    }
  }

  public static void addFlag(Row row, int field, boolean value) {
    addNumber(row, field, value ? 1 : 0);
  }

  public static void addFixed(Row row, int field, long value) {
    if (value != 0) {
      row.addVarint(field << 3 | WIRETYPE_FIXED64).addLong(Long.reverseBytes(value));
    }
  }

  public static void addBytes(Row row, int field, byte[] bytes, int from, int to) {
    if (from < to) {
      row.addVarints(field << 3 | WIRETYPE_LENGTH_DELIMITED, to - from).add(bytes, from, to);
    }
  }
}

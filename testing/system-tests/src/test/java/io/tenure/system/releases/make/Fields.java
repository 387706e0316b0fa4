package io.tenure.system.releases.make;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import java.io.UncheckedIOException;
import java.util.List;

/** A protobuf message, read by the numbers of its fields. */
record Fields(UnknownFieldSet set) {
  static Fields parse(ByteString bytes) {
    try {
      return new Fields(UnknownFieldSet.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean has(int field) {
    return set.hasField(field);
  }

  long number(int field) {
    return set.getField(field).getVarintList().stream().findFirst().orElse(0L);
  }

  ByteString bytes(int field) {
    return set.getField(field).getLengthDelimitedList().stream()
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  Fields message(int field) {
    return parse(bytes(field));
  }

  List<Fields> messages(int field) {
    return set.getField(field).getLengthDelimitedList().stream().map(Fields::parse).toList();
  }
}

package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.TurnState;
import java.util.List;
import java.util.Locale;

/** The three kinds of field. Each has a head key: one byte for the kind, and then the name. */
enum FieldKind {
  CELL(0x01),
  LOG(0x02),
  MAP(0x03);

  static final List<FieldKind> ALL = List.of(values());

  final int headByte;

  FieldKind(int headByte) {
    this.headByte = headByte;
  }

  static FieldKind of(ByteString headKey) {
    return ALL.get(headKey.byteAt(0) - CELL.headByte);
  }

  /** The head key that a field of this kind would have under the same name. */
  ByteString headKeyLike(ByteString headKey) {
    byte[] key = headKey.toByteArray();
    key[0] = (byte) headByte;
    return UnsafeByteOperations.unsafeWrap(key);
  }

  boolean hasData(TurnState state, String name) {
    if (this != MAP) {
      return state.get(FieldKeys.head(this, name)) != null;
    }
    ByteString prefix = FieldKeys.mapPrefix(name);
    return !state
        .range(prefix, prefix.concat(FieldKeys.AFTER_TEXT), 1, /* downwards= */ false)
        .isEmpty();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;

/** Reads the primitives of lib0, the encoding under Yjs. Throws {@link MalformedException}. */
final class Decoder {
  /** JavaScript's integers are exact up to here. */
  static final long MAX_NUMBER = (1L << 53) - 1;

  private static final int MAX_DEPTH = 500;

  private final ByteString bytes;
  private final boolean checksJson;
  private int position;

  Decoder(ByteString bytes) {
    this(bytes, /* checksJson= */ true);
  }

  /** JSON may go unchecked only if no content is kept, or if it was checked before. */
  Decoder(ByteString bytes, boolean checksJson) {
    this.bytes = bytes;
    this.checksJson = checksJson;
  }

  /** An unsigned number, seven bits to a byte, lowest first. */
  long number() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      int next = oneByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80 && value <= MAX_NUMBER) {
        return value;
      }
    }
    throw new MalformedException("a number is too large");
  }

  /** Bytes that follow their count. */
  ByteString bytes() {
    long count = number();
    int start = position;
    skip(count);
    return since(start);
  }

  int oneByte() {
    skip(1);
    return bytes.byteAt(position - 1) & 0xff;
  }

  String string() {
    return requireUtf8(bytes());
  }

  static String requireUtf8(ByteString text) {
    if (!text.isValidUtf8()) {
      throw new MalformedException("a string is not UTF-8");
    }
    return text.toStringUtf8();
  }

  /** A string that clients will parse as JSON, and would throw on if it were not. */
  String json() {
    return checkJson(string());
  }

  String checkJson(String text) {
    return checksJson ? requireJson(text) : text;
  }

  static String requireJson(String text) {
    try {
      var _ = Json.parse(text);
      return text;
    } catch (IllegalArgumentException _) {
      throw new MalformedException("a value is not JSON");
    }
  }

  /** Passes over one JavaScript value, which starts with a tag for its type. */
  void skipValue() {
    skipValue(0);
  }

  private void skipValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedException("a value is nested too deeply");
    }
    switch (oneByte()) {
      case 127, 126, 121, 120 -> {} // undefined, null, false, true
      case 125 -> skipSignedNumber();
      case 124 -> skip(Float.BYTES);
      case 123, 122 -> skip(Long.BYTES); // a double, a bigint
      case 119 -> string();
      case 118 -> {
        for (long members = number(); members > 0; members--) {
          string();
          skipValue(depth + 1);
        }
      }
      case 117 -> {
        for (long elements = number(); elements > 0; elements--) {
          skipValue(depth + 1);
        }
      }
      case 116 -> bytes();
      default -> throw new MalformedException("a value has an unknown type");
    }
  }

  /** Its sign takes one bit more than {@link #number} allows, but it ends in the same way. */
  private void skipSignedNumber() {
    for (int count = 1; oneByte() >= 0x80; count++) {
      if (count == Long.BYTES) {
        throw new MalformedException("a number is too large");
      }
    }
  }

  ByteString source() {
    return bytes;
  }

  int position() {
    return position;
  }

  ByteString since(int start) {
    return bytes.substring(start, position);
  }

  private void skip(long count) {
    if (count > bytes.size() - position) {
      throw new MalformedException("it ends too early");
    }
    position += (int) count;
  }
}

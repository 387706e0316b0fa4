package io.tenure.runtime.binding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The characters that cannot stand for themselves in a JSON string. */
final class JsonStrings {
  /** Each of these characters is written as a backslash and the letter at its place below. */
  static final String ESCAPED = "\"\\\b\f\n\r\t";

  static final String ESCAPE_LETTERS = "\"\\bfnrt";

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private JsonStrings() {}

  /** The position of the first quote, backslash or control character in UTF-8, or else the end. */
  static int findSpecial(byte[] text, int start, int end) {
    int at = start;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(text, at);
      // Each subtraction sets the high bit of the lowest byte that is too small for it.
      long borrows =
          (word - EACH_BYTE * ' ')
              | ((word ^ (EACH_BYTE * '"')) - EACH_BYTE)
              | ((word ^ (EACH_BYTE * '\\')) - EACH_BYTE);
      long found = borrows & ~word & HIGH_BITS;
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < end && !isSpecial(text[at] & 0xff)) {
      at++;
    }
    return at;
  }

  static boolean isSpecial(int character) {
    return character < ' ' || character == '"' || character == '\\';
  }

  static boolean isAscii(byte[] text, int start, int end) {
    long bits = 0;
    int at = start;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      bits |= (long) WORDS.get(text, at);
    }
    for (; at < end; at++) {
      bits |= text[at];
    }
    return (bits & HIGH_BITS) == 0;
  }
}

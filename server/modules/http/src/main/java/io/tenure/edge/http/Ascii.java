package io.tenure.edge.http;

import java.nio.ByteBuffer;

/** Writes numbers and text into a buffer, without making a string or an array first. */
final class Ascii {
  private Ascii() {}

  /** How many bytes {@link #putNumber} writes. */
  static int lengthOf(long number) {
    int length = number < 0 ? 2 : 1;
    for (long rest = number / 10; rest != 0; rest /= 10) {
      length++;
    }
    return length;
  }

  static void putNumber(ByteBuffer out, long number) {
    int end = out.position() + lengthOf(number);
    if (number < 0) {
      out.put((byte) '-');
    }
    long rest = number;
    for (int at = end - 1; at >= out.position(); at--) {
      out.put(at, (byte) ('0' + Math.abs(rest % 10)));
      rest /= 10;
    }
    out.position(end);
  }

  /** Each character takes one byte, as in ISO 8859-1. One that does not fit becomes a '?'. */
  static void putText(ByteBuffer out, String text) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      out.put((byte) (next > 0xff ? '?' : next));
    }
  }
}

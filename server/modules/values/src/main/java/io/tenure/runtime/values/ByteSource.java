package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what a {@link ByteSink} wrote. Storage has checksums, so the bytes are trusted. */
final class ByteSource {
  private byte[] bytes;

  /** The value lies between these, and its offsets count from the first. */
  private int base;

  private int limit;
  private int position;

  /** It has nothing to read until it is {@linkplain #moveTo moved}. */
  ByteSource() {}

  ByteSource(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteSource(byte[] bytes, int start, int end) {
    moveTo(bytes, start, end);
  }

  /** Begins to read another value. */
  void moveTo(byte[] array, int start, int end) {
    bytes = array;
    base = start;
    limit = end;
    position = start;
  }

  byte[] array() {
    return bytes;
  }

  /** Where the next byte is in the {@link #array}. */
  int index() {
    return position;
  }

  int position() {
    return position - base;
  }

  void seek(int offset) {
    position = base + offset;
  }

  boolean isAtEnd() {
    return position >= limit;
  }

  /** Whether it has read bytes that are not the value's, which only a damaged value can cause. */
  boolean hasOverrun() {
    return position > limit;
  }

  /** Moves past a length and that many bytes, and returns the {@link #index} of the first. */
  int skipBytes() {
    int length = readCount();
    if (length < 0) {
      throw new UnfitValue("the stored value is damaged");
    }
    position = Math.addExact(position, length);
    return position - length;
  }

  /** The next byte, which stays unread. */
  int peek() {
    return bytes[position] & 0xff;
  }

  boolean hasAt(int offset, byte[] expected) {
    int end = Math.min(limit, base + offset + expected.length);
    return Arrays.equals(bytes, base + offset, end, expected, 0, expected.length);
  }

  int readByte() {
    return bytes[position++] & 0xff;
  }

  long readUnsigned() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  int readCount() {
    return bytes[position] >= 0 ? bytes[position++] : Math.toIntExact(readUnsigned());
  }

  long readSigned() {
    long zigzag = readUnsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  long readFixed(int byteCount) {
    long bits = 0;
    for (int i = 0; i < byteCount; i++) {
      bits |= (long) readByte() << (Byte.SIZE * i);
    }
    return bits;
  }

  byte[] readBytes() {
    int length = readCount();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  String readText() {
    int length = readCount();
    position += length;
    return new String(bytes, position - length, length, UTF_8);
  }

  /** Moves past the next text if it is this one, and says whether it was. */
  boolean skipText(byte[] expected) {
    int start = position;
    boolean matches = readCount() == expected.length;
    // Names are short, and Arrays.equals takes longer to begin than this does to end.
    for (int i = 0; matches && i < expected.length; i++) {
      matches = bytes[position + i] == expected[i];
    }
    position = matches ? position + expected.length : start;
    return matches;
  }
}

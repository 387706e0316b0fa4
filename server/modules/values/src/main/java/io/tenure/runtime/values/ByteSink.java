package io.tenure.runtime.values;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * A growing buffer that fails as soon as its limit is passed, rather than once the heap is full.
 */
final class ByteSink {
  /** The value does not fit the limit. No single member is to blame for that. */
  static final class Full extends RuntimeException {
    Full() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private static final int SPARE_BYTES = 32;

  private final int limitBytes;
  private byte[] bytes = new byte[SPARE_BYTES];
  private int size;

  ByteSink(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Drops all but the first bytes. */
  void truncate(int keptBytes) {
    size = keptBytes;
  }

  int size() {
    return size;
  }

  boolean hasRoomFor(int byteCount) {
    return byteCount <= limitBytes - size;
  }

  void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  void writeUnsigned(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      writeByte((int) rest | 0x80);
    }
    writeByte((int) rest);
  }

  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  void writeFixed(long bits, int byteCount) {
    for (int i = 0; i < byteCount; i++) {
      writeByte((int) (bits >>> (Byte.SIZE * i)));
    }
  }

  /** Writes the length first. */
  void writeBytes(byte[] more) {
    writeUnsigned(more.length);
    reserve(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
  }

  void setBits(int offset, int bits) {
    bytes[offset] = (byte) (bytes[offset] | bits);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Nothing may be written afterwards. It copies the bytes only if much room would be wasted. */
  ByteString toByteString() {
    return bytes.length - size > SPARE_BYTES
        ? ByteString.copyFrom(bytes, 0, size)
        : UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }

  private void reserve(int count) {
    if (!hasRoomFor(count)) {
      throw new Full();
    }
    if (count > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + count + SPARE_BYTES, 2 * size));
    }
  }
}

package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Writes what {@link Decoder} reads. */
final class Encoder {
  private byte[] buffer = new byte[32];
  private int size;

  Encoder number(long value) {
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      oneByte((int) (rest & 0x7f) | 0x80);
    }
    return oneByte((int) rest);
  }

  /** Writes their count, and then the bytes. */
  Encoder bytes(ByteString bytes) {
    return number(bytes.size()).raw(bytes);
  }

  ByteString finish() {
    return UnsafeByteOperations.unsafeWrap(buffer, 0, size);
  }

  Encoder string(String text) {
    return bytes(ByteString.copyFromUtf8(text));
  }

  Encoder oneByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  Encoder raw(ByteString bytes) {
    reserve(bytes.size());
    bytes.copyTo(buffer, size);
    size += bytes.size();
    return this;
  }

  private void reserve(int count) {
    if (size + count > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + count));
    }
  }
}

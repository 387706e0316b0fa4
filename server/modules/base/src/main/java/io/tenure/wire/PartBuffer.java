package io.tenure.wire;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Writes the pieces of which {@link Operations} and {@link Commit}s are made. Each begins with a
 * header of four bytes: its kind in the lowest four bits, and above them its whole length.
 *
 * <p>What is finished is never written again, so a view of it stays right, even after the buffer
 * has grown into another array.
 */
final class PartBuffer {
  static final int HEADER_BYTES = Integer.BYTES;

  private static final int KIND_BITS = 4;
  private static final int MOST_BYTES = (1 << (Integer.SIZE - KIND_BITS)) - 1;
  private static final int SPARE_BYTES = 256;

  /** From here on it grows in small steps, since no budget counts the room that stays unused. */
  private static final int LARGE_BYTES = 1 << 20;

  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  byte[] bytes;
  int size;

  PartBuffer(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /** It goes on in an array of which so much is in use. Nobody else may write the rest. */
  PartBuffer(byte[] bytes, int size) {
    this.bytes = bytes;
    this.size = size;
  }

  static int intAt(byte[] bytes, int at) {
    return (int) INTS.get(bytes, at);
  }

  static long longAt(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  static int kindAt(byte[] bytes, int at) {
    return bytes[at] & ((1 << KIND_BITS) - 1);
  }

  static int endOf(byte[] bytes, int at) {
    return at + (intAt(bytes, at) >>> KIND_BITS);
  }

  /** The same for a piece that has not been checked, and must end within the limit. */
  static int checkedEndOf(byte[] bytes, int at, int limit) {
    int length = limit - at < HEADER_BYTES ? 0 : intAt(bytes, at) >>> KIND_BITS;
    require(length >= HEADER_BYTES && length <= limit - at, "a record has a wrong length");
    return at + length;
  }

  /** The end of the bytes that follow their own length, which must be within the limit. */
  static int checkedEndOfCounted(byte[] bytes, int at, int limit) {
    int room = limit - at - Integer.BYTES;
    int length = room < 0 ? -1 : intAt(bytes, at);
    require(length >= 0 && length <= room, "a name or key has a wrong length");
    return at + Integer.BYTES + length;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new UnreadableRecordException(otherwise);
    }
  }

  /** Returns where the piece starts, which {@link #end} needs. */
  int begin(int expectedBytes) {
    reserve(HEADER_BYTES + expectedBytes);
    size += HEADER_BYTES;
    return size - HEADER_BYTES;
  }

  void end(int start, int kind) {
    if (size - start > MOST_BYTES) {
      throw new IllegalArgumentException("a record of " + (size - start) + " bytes");
    }
    INTS.set(bytes, start, (size - start) << KIND_BITS | kind);
  }

  void addInt(int value) {
    reserve(Integer.BYTES);
    INTS.set(bytes, size, value);
    size += Integer.BYTES;
  }

  void addLong(long value) {
    reserve(Long.BYTES);
    setLong(size, value);
    size += Long.BYTES;
  }

  void setLong(int at, long value) {
    LONGS.set(bytes, at, value);
  }

  void add(ByteString more) {
    reserve(more.size());
    more.copyTo(bytes, size);
    size += more.size();
  }

  void add(byte[] more, int from, int to) {
    reserve(to - from);
    System.arraycopy(more, from, bytes, size, to - from);
    size += to - from;
  }

  void add(MessageLite message) {
    int length = message.getSerializedSize();
    reserve(length);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, size, length));
    } catch (IOException e) {
      throw new AssertionError("there is room for all of it", e);
    }
    size += length;
  }

  /** Adds its length in UTF-8, and then those bytes. */
  void addCounted(String text) {
    reserve(Integer.BYTES + text.length());
    int at = size + Integer.BYTES;
    int allBits = 0;
    for (int i = 0; i < text.length(); i++) {
      allBits |= text.charAt(i);
      bytes[at + i] = (byte) text.charAt(i);
    }
    if (allBits <= Byte.MAX_VALUE) {
      addInt(text.length());
      size += text.length();
    } else {
      byte[] encoded = text.getBytes(UTF_8);
      addInt(encoded.length);
      add(encoded, 0, encoded.length);
    }
  }

  /** The spare room keeps a large value from being copied again for the few bytes behind it. */
  void reserve(int moreBytes) {
    if (moreBytes > bytes.length - size) {
      int neededBytes = Math.addExact(size, moreBytes + SPARE_BYTES);
      int grownBytes = size + (size < LARGE_BYTES ? size / 2 : size / 8);
      bytes = Arrays.copyOf(bytes, Math.max(neededBytes, grownBytes));
    }
  }
}

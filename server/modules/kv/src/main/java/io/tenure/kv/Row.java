package io.tenure.kv;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One write to a {@link Table}, put together without garbage: first its series if it has one, then
 * its key, and then its value. A row that is given no value is deleted. Numbers are added highest
 * byte first, so that they sort.
 *
 * <p>One that comes from {@link Table#newRow} is the table's again at the next commit.
 */
public final class Row {
  private static final int FIRST_BYTES = 64;
  private static final int MOST_KEPT_BYTES = 512;
  private static final int NOT_YET = -1;
  private static final int LONGEST_VARINTS_BYTES = 15;
  private static final VarHandle SHORTS = byteArrayViewVarHandle(short[].class, BIG_ENDIAN);
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  /** Kept here, so that staging the row makes no object. */
  final Consumer<WriteBuffer> addition = buffer -> buffer.add(this);

  boolean isExpiring;

  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;
  private int seriesEnd = NOT_YET;
  private int keyEnd = NOT_YET;
  private byte[] sharedValue;
  private int sharedStart;
  private int sharedEnd;

  public Row() {}

  void clear() {
    bytes = bytes.length > MOST_KEPT_BYTES ? new byte[FIRST_BYTES] : bytes;
    size = 0;
    seriesEnd = NOT_YET;
    keyEnd = NOT_YET;
    sharedValue = null;
    isExpiring = false;
  }

  public Row addByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Row addShort(int value) {
    reserve(Short.BYTES);
    SHORTS.set(bytes, size, (short) value);
    size += Short.BYTES;
    return this;
  }

  public Row addInt(int value) {
    reserve(Integer.BYTES);
    INTS.set(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Two of protobuf's varints, such as a field's tag and its number. These do not sort. */
  public Row addVarints(int first, long second) {
    reserve(LONGEST_VARINTS_BYTES);
    size = putVarint(bytes, putVarint(bytes, size, Integer.toUnsignedLong(first)), second);
    return this;
  }

  public Row addVarint(int value) {
    reserve(LONGEST_VARINTS_BYTES);
    size = putVarint(bytes, size, Integer.toUnsignedLong(value));
    return this;
  }

  private static int putVarint(byte[] bytes, int at, long value) {
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      bytes[at++] = (byte) (value | 0x80);
    }
    bytes[at] = (byte) value;
    return at + 1;
  }

  public Row addLong(long value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  public Row add(byte[] more) {
    return add(more, 0, more.length);
  }

  public Row add(byte[] more, int from, int to) {
    reserve(to - from);
    System.arraycopy(more, from, bytes, size, to - from);
    size += to - from;
    return this;
  }

  /** What has been added so far is the row's series. Without this call, the row stands alone. */
  public Row endSeries() {
    seriesEnd = size;
    return this;
  }

  /** What is added from now on is the value. */
  public Row beginValue() {
    keyEnd = size;
    return this;
  }

  /** The value is not copied yet, so it must not change before the commit. Null deletes the row. */
  public Row shareValue(byte[] value) {
    return value == null ? this : shareValue(value, 0, value.length);
  }

  public Row shareValue(byte[] value, int from, int to) {
    sharedValue = value;
    sharedStart = from;
    sharedEnd = to;
    return beginValue();
  }

  /** Begins with the series and the key. */
  public byte[] keyBytes() {
    return bytes;
  }

  public int keyEnd() {
    return hasValue() ? keyEnd : size;
  }

  /** A row that stands alone is a series of one. */
  int seriesEnd() {
    return seriesEnd == NOT_YET ? keyEnd() : seriesEnd;
  }

  public boolean hasValue() {
    return keyEnd != NOT_YET;
  }

  public byte[] valueBytes() {
    return sharedValue != null ? sharedValue : bytes;
  }

  public int valueStart() {
    return sharedValue != null ? sharedStart : keyEnd();
  }

  public int valueEnd() {
    return sharedValue != null ? sharedEnd : size;
  }

  /** With the series in front. */
  public byte[] copyOfKey() {
    return Arrays.copyOf(bytes, keyEnd());
  }

  /** Null if the row is deleted. */
  public byte[] copyOfValue() {
    return hasValue() ? Arrays.copyOfRange(valueBytes(), valueStart(), valueEnd()) : null;
  }

  private void reserve(int moreBytes) {
    if (moreBytes > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, size + moreBytes + FIRST_BYTES);
    }
  }
}

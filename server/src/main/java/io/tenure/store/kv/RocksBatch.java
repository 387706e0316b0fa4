package io.tenure.store.kv;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.WriteBatch;

/**
 * A batch in the form that RocksDB logs and replicates, which is therefore stable. Building it here
 * takes one native call instead of one for each row.
 */
final class RocksBatch {
  private static final int COUNT_AT = Long.BYTES;
  private static final int HEADER_BYTES = COUNT_AT + Integer.BYTES;
  private static final int MOST_ROW_OVERHEAD_BYTES = 11;
  private static final byte DELETE = 0;
  private static final byte PUT = 1;
  private static final byte DELETE_RANGE = 15;

  private ByteBuffer out;
  private int count;

  RocksBatch(int expectedBytes) {
    out = ByteBuffer.allocate(HEADER_BYTES + expectedBytes).position(HEADER_BYTES);
  }

  /** The value follows the key. */
  void put(byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    begin(PUT, valueEnd - keyStart);
    field(bytes, keyStart, keyEnd);
    field(bytes, keyEnd, valueEnd);
  }

  void delete(byte[] bytes, int keyStart, int keyEnd) {
    begin(DELETE, keyEnd - keyStart);
    field(bytes, keyStart, keyEnd);
  }

  void deleteRange(byte[] from, byte[] to) {
    begin(DELETE_RANGE, from.length + to.length);
    field(from, 0, from.length);
    field(to, 0, to.length);
  }

  WriteBatch toNative() {
    out.order(LITTLE_ENDIAN).putInt(COUNT_AT, count);
    return new WriteBatch(Arrays.copyOf(out.array(), out.position()));
  }

  private void begin(byte kind, int bytes) {
    if (out.remaining() < bytes + MOST_ROW_OVERHEAD_BYTES) {
      out = ByteBuffer.allocate(2 * out.position() + bytes).put(out.flip());
    }
    out.put(kind);
    count++;
  }

  /** Its length comes first, seven bits at a time. */
  private void field(byte[] bytes, int start, int end) {
    int length = end - start;
    for (; length >= 0x80; length >>>= 7) {
      out.put((byte) (length | 0x80));
    }
    out.put((byte) length).put(bytes, start, end - start);
  }
}

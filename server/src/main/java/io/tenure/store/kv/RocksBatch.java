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
  static final int DEFAULT_FAMILY = 0;

  private static final int COUNT_AT = Long.BYTES;
  private static final int HEADER_BYTES = COUNT_AT + Integer.BYTES;
  private static final int MOST_ROW_OVERHEAD_BYTES = 16;

  // These are the kinds that are followed by a column family's id.
  private static final byte DELETE = 4;
  private static final byte PUT = 5;
  private static final byte DELETE_RANGE = 14;

  /** So a thread may build only one batch at a time. */
  private static final Scratch SCRATCH = new Scratch(6 << 20);

  private ByteBuffer out;
  private int count;

  RocksBatch(int expectedBytes) {
    out = SCRATCH.take(HEADER_BYTES + expectedBytes).putLong(0).putInt(0);
  }

  /** The value follows the key. */
  void put(int family, byte[] bytes, int keyStart, int keyEnd, int valueEnd) {
    begin(PUT, family, valueEnd - keyStart);
    field(bytes, keyStart, keyEnd);
    field(bytes, keyEnd, valueEnd);
  }

  void delete(int family, byte[] bytes, int keyStart, int keyEnd) {
    begin(DELETE, family, keyEnd - keyStart);
    field(bytes, keyStart, keyEnd);
  }

  void deleteRange(int family, byte[] from, byte[] to) {
    begin(DELETE_RANGE, family, from.length + to.length);
    field(from, 0, from.length);
    field(to, 0, to.length);
  }

  WriteBatch toNative() {
    out.order(LITTLE_ENDIAN).putInt(COUNT_AT, count);
    return new WriteBatch(Arrays.copyOf(out.array(), out.position()));
  }

  private void begin(byte kind, int family, int bytes) {
    if (out.remaining() < bytes + MOST_ROW_OVERHEAD_BYTES) {
      out = ByteBuffer.allocate(2 * out.position() + bytes).put(out.flip());
    }
    out.put(kind);
    varint(family);
    count++;
  }

  private void field(byte[] bytes, int start, int end) {
    varint(end - start);
    out.put(bytes, start, end - start);
  }

  /** Seven bits at a time. */
  private void varint(int number) {
    int left = number;
    for (; left >= 0x80; left >>>= 7) {
      out.put((byte) (left | 0x80));
    }
    out.put((byte) left);
  }
}

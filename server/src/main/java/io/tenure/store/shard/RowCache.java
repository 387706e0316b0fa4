package io.tenure.store.shard;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.nativeOrder;

import io.tenure.wire.Hashes;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * So many bytes of rows that are rewritten all the time. A row is one array, which is overwritten
 * in place, so finding it takes two trips to memory and changing it gives the collector no work.
 */
final class RowCache {
  /**
   * A key may lie in any of so many neighbouring slots. With fewer, rows push each other out while
   * there is room.
   */
  private static final int WAYS = 16;

  private static final int FIRST_SLOTS = 64;

  /** Growing any further would hold up the shard for too long. */
  private static final int MOST_SLOTS = 1 << 22;

  /** An array's header and padding, and the slots that there are for each row. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  // A row is these fields, then its key, then its value, then perhaps spare room.
  private static final int KEY_BYTES = 0;
  private static final int VALUE_BYTES = 4;
  private static final int USED_AT = 8;
  private static final int KEY = 16;
  private static final int SPARE_BYTES = 8;

  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, nativeOrder());
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, nativeOrder());

  private final LongSupplier mostBytes;
  private int[] hashes = new int[FIRST_SLOTS];
  private byte[][] rows = new byte[FIRST_SLOTS][];
  private int size;
  private long usedBytes;
  private long uses;
  private int lastSampled;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int prefetched;

  /** The bound may change at any time, and is met at the next write. */
  RowCache(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Returns null if the row is not here. */
  byte[] get(byte[] key) {
    int slot = find(key, hashOf(key));
    if (slot < 0) {
      return null;
    }
    byte[] row = rows[slot];
    LONGS.set(row, USED_AT, ++uses);
    int start = KEY + key.length;
    return Arrays.copyOfRange(row, start, start + (int) INTS.get(row, VALUE_BYTES));
  }

  /**
   * Brings these rows into the processor's cache. Each step does little and is taken for all keys
   * before the next, so that their waits for memory overlap instead of following one another.
   */
  void prefetch(byte[][] keys) {
    int[] wanted = new int[keys.length];
    Arrays.setAll(wanted, i -> hashOf(keys[i]));
    int seen = 0;
    for (int hash : wanted) {
      int first = firstSlotOf(hash);
      seen += hashes[first] + hashes[first + WAYS - 1] + (rows[first] == null ? 0 : 1);
    }
    byte[][] found = new byte[keys.length][];
    for (int i = 0; i < wanted.length; i++) {
      for (int first = firstSlotOf(wanted[i]), slot = first; slot < first + WAYS; slot++) {
        if (hashes[slot] == wanted[i]) {
          found[i] = rows[slot];
        }
      }
    }
    for (byte[] row : found) {
      seen += row == null ? 0 : row[row.length / 2] + row[row.length - 1];
    }
    prefetched = seen;
  }

  void put(byte[] key, byte[] value) {
    int hash = hashOf(key);
    int slot = find(key, hash);
    int bytes = KEY + key.length + value.length;
    if (slot < 0) {
      if (size > rows.length / 2 && rows.length < MOST_SLOTS && wouldFitWhenFull()) {
        grow();
      }
      slot = take(hash);
    }
    if (rows[slot] == null || rows[slot].length < bytes) {
      usedBytes -= bytesOf(rows[slot]);
      rows[slot] = new byte[bytes + SPARE_BYTES];
      usedBytes += bytesOf(rows[slot]);
    }
    byte[] row = rows[slot];
    INTS.set(row, KEY_BYTES, key.length);
    INTS.set(row, VALUE_BYTES, value.length);
    LONGS.set(row, USED_AT, ++uses);
    ByteBuffer.wrap(row).put(KEY, key).put(KEY + key.length, value);
    trim();
  }

  private boolean wouldFitWhenFull() {
    return usedBytes / size * rows.length < mostBytes.getAsLong();
  }

  private void trim() {
    while (size > 0 && usedBytes > mostBytes.getAsLong()) {
      int slot = oldestOfTheNextFew();
      usedBytes -= bytesOf(rows[slot]);
      rows[slot] = null;
      size--;
    }
  }

  private int oldestOfTheNextFew() {
    int oldest = nextTaken();
    for (int seen = 1; seen < WAYS; seen++) {
      int other = nextTaken();
      oldest = usedAt(other) < usedAt(oldest) ? other : oldest;
    }
    return oldest;
  }

  private int nextTaken() {
    do {
      lastSampled = (lastSampled + 1) & (rows.length - 1);
    } while (rows[lastSampled] == null);
    return lastSampled;
  }

  private int find(byte[] key, int hash) {
    for (int first = firstSlotOf(hash), slot = first; slot < first + WAYS; slot++) {
      if (hashes[slot] == hash && rows[slot] != null) {
        int end = KEY + (int) INTS.get(rows[slot], KEY_BYTES);
        if (Arrays.equals(rows[slot], KEY, end, key, 0, key.length)) {
          return slot;
        }
      }
    }
    return -1;
  }

  /** A free slot for this hash, or else the one that was used longest ago. */
  private int take(int hash) {
    int first = firstSlotOf(hash);
    int slot = first;
    while (slot < first + WAYS && rows[slot] != null) {
      slot++;
    }
    if (slot < first + WAYS) {
      size++;
    } else {
      slot = first;
      for (int other = first + 1; other < first + WAYS; other++) {
        slot = usedAt(other) < usedAt(slot) ? other : slot;
      }
    }
    hashes[slot] = hash;
    return slot;
  }

  private void grow() {
    int[] oldHashes = hashes;
    byte[][] oldRows = rows;
    hashes = new int[2 * oldRows.length];
    rows = new byte[2 * oldRows.length][];
    size = 0;
    for (int old = 0; old < oldRows.length; old++) {
      if (oldRows[old] != null) {
        rows[take(oldHashes[old])] = oldRows[old];
      }
    }
  }

  private long usedAt(int slot) {
    return (long) LONGS.get(rows[slot], USED_AT);
  }

  private static int bytesOf(byte[] row) {
    return row == null ? 0 : ROW_OVERHEAD_BYTES + row.length;
  }

  private int firstSlotOf(int hash) {
    return hash & (rows.length - WAYS);
  }

  private static int hashOf(byte[] key) {
    return (int) Hashes.mix(Arrays.hashCode(key));
  }
}

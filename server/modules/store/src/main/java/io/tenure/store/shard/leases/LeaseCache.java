package io.tenure.store.shard.leases;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.nativeOrder;

import io.tenure.store.shard.rows.LeaseKey;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * So many bytes of leases' rows, which are rewritten all the time. A row is one array, which is
 * overwritten in place, so finding it takes two trips to memory and changing it gives the collector
 * no work.
 */
final class LeaseCache {
  /**
   * A key may lie in any of so many neighbouring slots. With fewer, rows push each other out while
   * there is room.
   */
  private static final int WAYS = 16;

  static final int MOST_PREFETCHED = 64;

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
  private final int[] likelySlots = new int[MOST_PREFETCHED];
  private int size;
  private long usedBytes;
  private long uses;
  private int lastSampled;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int prefetched;

  /** The bound may change at any time, and is met at the next write. */
  LeaseCache(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Returns null if the row is not here. */
  byte[] get(LeaseKey key) {
    byte[] row = use(key);
    return row == null ? null : Arrays.copyOfRange(row, KEY + key.size, valueEndOf(row));
  }

  /** Returns false if its row is not here. */
  boolean tryToLoad(OpenLease lease) {
    byte[] row = use(lease.key);
    if (row != null) {
      lease.load(row, KEY + lease.key.size, valueEndOf(row));
    }
    return row != null;
  }

  private byte[] use(LeaseKey key) {
    int slot = find(key);
    if (slot < 0) {
      return null;
    }
    key.cachedSlot = slot;
    key.cachedRow = rows[slot];
    LONGS.set(rows[slot], USED_AT, ++uses);
    return rows[slot];
  }

  private static int valueEndOf(byte[] row) {
    return KEY + (int) INTS.get(row, KEY_BYTES) + (int) INTS.get(row, VALUE_BYTES);
  }

  /**
   * Brings these rows into the processor's cache. Each step does little and is taken for all keys
   * before the next, so that their waits for memory overlap instead of following one another.
   */
  void prefetch(OpenLeases leases, int from, int to) {
    int seen = 0;
    for (int i = from; i < to; i++) {
      int first = firstSlotOf(leases.get(i).key.hash);
      seen += hashes[first] + hashes[first + WAYS - 1];
    }
    for (int i = from; i < to; i++) {
      int hash = leases.get(i).key.hash;
      int slot = firstSlotOf(hash);
      for (int last = slot + WAYS - 1; slot < last && hashes[slot] != hash; ) {
        slot++;
      }
      likelySlots[i - from] = slot;
    }
    for (int i = 0; i < to - from; i++) {
      seen += rows[likelySlots[i]] == null ? 0 : 1;
    }
    for (int i = 0; i < to - from; i++) {
      byte[] row = rows[likelySlots[i]];
      seen += row == null ? 0 : row[row.length / 2] + row[row.length - 1];
    }
    prefetched = seen;
  }

  void put(LeaseKey key, byte[] value, int from, int to) {
    int slot = isWhereItWas(key) ? key.cachedSlot : find(key);
    int bytes = KEY + key.size + to - from;
    if (slot < 0) {
      if (size > rows.length / 2 && rows.length < MOST_SLOTS && wouldFitWhenFull()) {
        grow();
      }
      slot = take(key.hash);
      // A key may still point at the row that had this slot, so that array is not used again.
      usedBytes -= bytesOf(rows[slot]);
      rows[slot] = null;
    }
    if (rows[slot] == null || rows[slot].length < bytes) {
      usedBytes -= bytesOf(rows[slot]);
      rows[slot] = new byte[bytes + SPARE_BYTES];
      usedBytes += bytesOf(rows[slot]);
      INTS.set(rows[slot], KEY_BYTES, key.size);
      System.arraycopy(key.bytes, 0, rows[slot], KEY, key.size);
    }
    byte[] row = rows[slot];
    INTS.set(row, VALUE_BYTES, to - from);
    LONGS.set(row, USED_AT, ++uses);
    System.arraycopy(value, from, row, KEY + key.size, to - from);
    trim();
  }

  @SuppressWarnings("ReferenceEquality") // An array has one key for life.
  private boolean isWhereItWas(LeaseKey key) {
    return key.cachedRow != null && rows[key.cachedSlot] == key.cachedRow;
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

  private int find(LeaseKey key) {
    int hash = key.hash;
    for (int first = firstSlotOf(hash), slot = first; slot < first + WAYS; slot++) {
      if (hashes[slot] == hash && rows[slot] != null) {
        int end = KEY + (int) INTS.get(rows[slot], KEY_BYTES);
        if (key.is(rows[slot], KEY, end)) {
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
}

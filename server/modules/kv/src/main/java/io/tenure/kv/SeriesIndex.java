package io.tenure.kv;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Finds the rows of a series among {@link PackedRows}, newest first.
 *
 * <p>Rows whose series have the same hash form a <em>chain</em>, and a hash table has the newest
 * row of each. Adding a row therefore compares no keys, and a reader must check those that it is
 * given. Rows are linked in many at a time, so that their trips to the table overlap.
 */
final class SeriesIndex {
  /** The end of a chain. */
  static final int NONE = -1;

  // Each slot has these fields. They are all 0 while it is free.
  private static final int HASH = 0;
  private static final int NEWEST_ROW_PLUS_ONE = 1;
  private static final int WEIGHT = 2;
  private static final int FIELDS = 3;

  private static final int MOST_UNLINKED_ROWS = 64;
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** Users choose the names, and must not be able to put them all into one chain. */
  private static final long SEED = new SplittableRandom().nextLong();

  private final PackedRows rows;
  private final int[] unlinkedWeights = new int[MOST_UNLINKED_ROWS];
  private int slotBits = 5;
  private int[] slots = new int[FIELDS << slotBits];
  private int chains;
  private int linkedRows;
  private int heaviestChain;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int prefetched;

  SeriesIndex(PackedRows rows) {
    this.rows = rows;
  }

  /** Notes the row that has just been added. Its link must be the hash of its series. */
  void added(int weight) {
    int unlinked = rows.count() - linkedRows;
    unlinkedWeights[unlinked - 1] = weight;
    if (unlinked == MOST_UNLINKED_ROWS) {
      linkNewRows();
    }
  }

  int newestRow(byte[] series) {
    linkNewRows();
    return slots[find(hashOf(series)) + NEWEST_ROW_PLUS_ONE] - 1;
  }

  int rowBefore(int row) {
    return rows.link(row);
  }

  /** The largest sum of the weights in one chain. It may leave out the last few rows. */
  int heaviestChain() {
    return heaviestChain;
  }

  /** After this, looking rows up changes nothing. */
  void linkNewRows() {
    int count = rows.count();
    if (linkedRows == count) {
      return;
    }
    while (chains + count - linkedRows > (5L << slotBits) / 8) {
      grow();
    }
    int seen = 0;
    for (int row = linkedRows; row < count; row++) {
      seen += slots[firstSlotOf(rows.link(row)) + WEIGHT];
    }
    prefetched = seen;
    for (int row = linkedRows; row < count; row++) {
      int hash = rows.link(row);
      int slot = find(hash);
      int before = slots[slot + NEWEST_ROW_PLUS_ONE] - 1;
      chains += before == NONE ? 1 : 0;
      rows.setLink(row, before);
      slots[slot + HASH] = hash;
      slots[slot + NEWEST_ROW_PLUS_ONE] = row + 1;
      slots[slot + WEIGHT] += unlinkedWeights[row - linkedRows];
      heaviestChain = Math.max(heaviestChain, slots[slot + WEIGHT]);
    }
    linkedRows = count;
  }

  /** About what the chains so far need, with the free slots among them. */
  long usedBytes() {
    return 2L * chains * FIELDS * Integer.BYTES;
  }

  long capacityBytes() {
    return (long) slots.length * Integer.BYTES;
  }

  void clear() {
    Arrays.fill(slots, 0);
    chains = 0;
    linkedRows = 0;
    heaviestChain = 0;
  }

  static int hashOf(byte[] series) {
    return hashOf(series, series.length);
  }

  static int hashOf(byte[] series, int length) {
    long hash = SEED + length;
    int lastWordAt = length - Long.BYTES;
    if (lastWordAt < 0) {
      for (int at = 0; at < length; at++) {
        hash = mix(hash ^ series[at]);
      }
    } else {
      for (int at = 0; at < lastWordAt; at += Long.BYTES) {
        hash = mix(hash ^ (long) LONGS.get(series, at));
      }
      hash = mix(hash ^ (long) LONGS.get(series, lastWordAt));
    }
    return (int) ((hash * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  private static long mix(long word) {
    return (word * GOLDEN_RATIO) ^ Math.unsignedMultiplyHigh(word, GOLDEN_RATIO);
  }

  /** The slot of this hash's chain, or else the free one that it would get. */
  private int find(int hash) {
    int slot = firstSlotOf(hash);
    while (slots[slot + NEWEST_ROW_PLUS_ONE] != 0 && slots[slot + HASH] != hash) {
      slot = slot + FIELDS == slots.length ? 0 : slot + FIELDS;
    }
    return slot;
  }

  private int firstSlotOf(int hash) {
    return (hash >>> (Integer.SIZE - slotBits)) * FIELDS;
  }

  private void grow() {
    int[] old = slots;
    slots = new int[FIELDS << ++slotBits];
    for (int slot = 0; slot < old.length; slot += FIELDS) {
      if (old[slot + NEWEST_ROW_PLUS_ONE] != 0) {
        System.arraycopy(old, slot, slots, find(old[slot + HASH]), FIELDS);
      }
    }
  }
}

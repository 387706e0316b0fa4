package io.tenure.kv;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Sorts rows by their keys, four bytes at a time. A sort by comparisons would fetch each key from
 * memory some fifteen times, mostly to find that it starts like all the others.
 */
final class KeyOrder {
  // A word is the next four bytes of a key, how many it really had (or 5 for more), and its number.
  private static final int DIGIT_BYTES = 4;
  private static final int NUMBER_BITS = 28;
  private static final int LENGTH_BITS = 3;

  private static final int PREFETCHED_ROWS = 32;
  private static final VarHandle DIGITS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);

  private final PackedRows rows;
  private final long[] words;
  private final int[] upcoming = new int[PREFETCHED_ROWS];
  private final int[] sorted;
  private int sortedCount;

  private KeyOrder(PackedRows rows) {
    this.rows = rows;
    this.words = new long[rows.count()];
    this.sorted = new int[rows.count()];
    Arrays.setAll(words, number -> number);
  }

  /** The rows' numbers in the order of their keys. Of equal keys it gives only the last. */
  static int[] newestOfEachKey(PackedRows rows) {
    var order = new KeyOrder(rows);
    if (rows.count() > 0) {
      order.visit(0, rows.count(), 0);
    }
    return Arrays.copyOf(order.sorted, order.sortedCount);
  }

  /** The keys from one position up to another are known to share so many bytes. */
  private void visit(int from, int to, int sharedBytes) {
    int depth = makeWords(from, to, sharedBytes);
    Arrays.sort(words, from, to);
    int prefetchedTo = to - from > PREFETCHED_ROWS ? from : to;
    for (int first = from, next = from; first < to; first = next) {
      long digit = words[first] >>> NUMBER_BITS;
      while (next < to && words[next] >>> NUMBER_BITS == digit) {
        next++;
      }
      boolean goesOn = (digit & ((1 << LENGTH_BITS) - 1)) > DIGIT_BYTES;
      if (goesOn && next - first > 1) {
        prefetchedTo = next > prefetchedTo ? prefetch(first, to) : prefetchedTo;
        visit(first, next, depth + DIGIT_BYTES);
      } else {
        sorted[sortedCount++] = numberAt(next - 1);
      }
    }
  }

  /** Fetches the keys at the next few positions, and returns where it stopped. */
  private int prefetch(int from, int to) {
    int count = Math.min(to - from, PREFETCHED_ROWS);
    for (int i = 0; i < count; i++) {
      upcoming[i] = numberAt(from + i);
    }
    rows.prefetchKeys(upcoming, 0, count);
    return from + count;
  }

  /**
   * Takes each key's word from just behind the bytes that all of them share, and returns how many
   * those are. The first few keys mostly show that, so only those have to be fetched twice.
   */
  private int makeWords(int from, int to, int sharedBytes) {
    byte[] bytes = rows.bytes(numberAt(from));
    int first = rows.keyStart(numberAt(from));
    int depth = rows.keyBytes(numberAt(from));
    int rightFrom = from + 1;
    for (int i = from + 1; i < to; i++) {
      if ((i - from) % PREFETCHED_ROWS == 0) {
        prefetch(i, to);
      }
      int other = numberAt(i);
      int differsAt =
          depth == sharedBytes
              ? -1
              : Arrays.mismatch(
                  bytes,
                  first + sharedBytes,
                  first + depth,
                  rows.bytes(other),
                  rows.keyStart(other) + sharedBytes,
                  rows.keyEnd(other));
      if (differsAt >= 0 && sharedBytes + differsAt < depth) {
        depth = sharedBytes + differsAt;
        rightFrom = i;
      }
      words[i] = wordOf(other, depth);
    }
    for (int i = from; i < rightFrom; i++) {
      if (i > from && (i - from) % PREFETCHED_ROWS == 0) {
        prefetch(i, rightFrom);
      }
      words[i] = wordOf(numberAt(i), depth);
    }
    return depth;
  }

  private long wordOf(int number, int depth) {
    byte[] bytes = rows.bytes(number);
    int start = rows.keyStart(number) + depth;
    int left = rows.keyBytes(number) - depth;
    long digit = 0;
    if (left >= DIGIT_BYTES) {
      digit = Integer.toUnsignedLong((int) DIGITS.get(bytes, start));
    } else {
      for (int i = 0; i < DIGIT_BYTES; i++) {
        digit = digit << Byte.SIZE | (i < left ? Byte.toUnsignedInt(bytes[start + i]) : 0);
      }
    }
    return (digit << LENGTH_BITS | Math.min(left, DIGIT_BYTES + 1)) << NUMBER_BITS | number;
  }

  private int numberAt(int position) {
    return (int) (words[position] & ((1 << NUMBER_BITS) - 1));
  }
}

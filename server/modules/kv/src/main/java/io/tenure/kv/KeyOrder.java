package io.tenure.kv;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.rocksdb.RocksDBException;

/**
 * Sorts rows by their keys, four bytes at a time. A sort by comparisons would fetch each key from
 * memory some fifteen times, mostly to find that it starts like all the others.
 *
 * <p>Most of the time still goes into fetching keys. So each row is handed on as soon as its place
 * is known, while it is in the processor's cache.
 */
final class KeyOrder {
  // A word is the next four bytes of a key, how many it really had (or 5 for more), and its number.
  private static final int DIGIT_BYTES = 4;
  private static final int NUMBER_BITS = 28;
  private static final int LENGTH_BITS = 3;

  private static final int PREFETCHED_ROWS = 32;
  private static final VarHandle DIGITS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);

  interface Visitor {
    void visit(int row) throws RocksDBException;
  }

  private final PackedRows rows;
  private final Visitor visitor;
  private final long[] words;
  private final int[] upcoming = new int[2 * PREFETCHED_ROWS];

  private KeyOrder(PackedRows rows, Visitor visitor) {
    this.rows = rows;
    this.visitor = visitor;
    this.words = new long[rows.count()];
    Arrays.setAll(words, row -> word(rows.head(row), rows.keyBytes(row), row));
  }

  /** Visits the rows in the order of their keys. Of equal keys it visits only the last. */
  static void visitNewestOfEachKey(PackedRows rows, Visitor visitor) throws RocksDBException {
    new KeyOrder(rows, visitor).visit(0, rows.count(), 0);
  }

  /**
   * The words from one position up to another are from this depth, and the keys agree before it.
   */
  private void visit(int from, int to, int depth) throws RocksDBException {
    Arrays.sort(words, from, to);
    int prefetchedTo = to - from > PREFETCHED_ROWS ? from : to;
    for (int first = from, next = from; first < to; first = next) {
      long digit = words[first] >>> NUMBER_BITS;
      while (next < to && words[next] >>> NUMBER_BITS == digit) {
        next++;
      }
      if (next > prefetchedTo && next - first <= PREFETCHED_ROWS) {
        prefetchedTo = prefetchRows(Math.max(first, prefetchedTo), to);
      }
      boolean goesOn = (digit & ((1 << LENGTH_BITS) - 1)) > DIGIT_BYTES;
      if (goesOn && next - first > 1) {
        visit(first, next, makeWords(first, next, depth + DIGIT_BYTES));
      } else {
        visitor.visit(numberAt(next - 1));
      }
    }
  }

  /** Fetches the rows at the next few positions, and returns where it stopped. */
  private int prefetchRows(int from, int to) {
    int count = gather(from, to, upcoming.length);
    rows.prefetch(upcoming, 0, count);
    return from + count;
  }

  private void prefetch(int from, int to) {
    rows.prefetchKeys(upcoming, 0, gather(from, to, PREFETCHED_ROWS));
  }

  private int gather(int from, int to, int most) {
    int count = Math.min(to - from, most);
    for (int i = 0; i < count; i++) {
      upcoming[i] = numberAt(from + i);
    }
    return count;
  }

  /**
   * Takes each key's word from just behind the bytes that all of them share, and returns how many
   * those are. The first few keys mostly show that, so only those have to be fetched twice.
   */
  private int makeWords(int from, int to, int sharedBytes) {
    if (to - from > PREFETCHED_ROWS) {
      prefetch(from, to);
    }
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
    int left = rows.keyBytes(number) - depth;
    return word(digitAt(rows.bytes(number), rows.keyStart(number) + depth, left), left, number);
  }

  private static long word(int digit, int leftBytes, int number) {
    long length = Math.min(leftBytes, DIGIT_BYTES + 1);
    return (Integer.toUnsignedLong(digit) << LENGTH_BITS | length) << NUMBER_BITS | number;
  }

  /** The next four bytes of a key, with zeros for those that it lacks. */
  static int digitAt(byte[] bytes, int start, int leftBytes) {
    if (leftBytes >= DIGIT_BYTES) {
      return (int) DIGITS.get(bytes, start);
    }
    int digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = digit << Byte.SIZE | (i < leftBytes ? Byte.toUnsignedInt(bytes[start + i]) : 0);
    }
    return digit;
  }

  private int numberAt(int position) {
    return (int) (words[position] & ((1 << NUMBER_BITS) - 1));
  }
}

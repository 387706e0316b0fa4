package io.tenure.store.kv;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Sorts keys that lie in one array, four bytes at a time. A sort by comparisons would fetch each
 * key from memory some fifteen times, mostly to find that it starts like all the others.
 */
final class KeyOrder {
  // A word is the next four bytes of a key, how many it really had (or 5 for more), and its number.
  private static final int DIGIT_BYTES = 4;
  private static final int NUMBER_BITS = 28;
  private static final int LENGTH_BITS = 3;

  private final byte[] bytes;
  private final int[] starts;
  private final int[] ends;
  private final long[] words;

  KeyOrder(byte[] bytes, int[] starts, int[] ends) {
    this.bytes = bytes;
    this.starts = starts;
    this.ends = ends;
    this.words = new long[starts.length];
    Arrays.setAll(words, number -> number);
  }

  /** Gives the keys' numbers in the order of the keys. Of equal keys it gives only the last. */
  void forEachDistinct(IntConsumer action) {
    if (words.length > 0) {
      visit(0, words.length, 0, action);
    }
  }

  /** The keys from one position up to another are known to share so many bytes. */
  private void visit(int from, int to, int sharedBytes, IntConsumer action) {
    int depth = sharedBytes + moreSharedBytes(from, to, sharedBytes);
    for (int i = from; i < to; i++) {
      words[i] = wordOf(numberAt(i), depth);
    }
    Arrays.sort(words, from, to);
    for (int first = from, next = from; first < to; first = next) {
      long digit = words[first] >>> NUMBER_BITS;
      while (next < to && words[next] >>> NUMBER_BITS == digit) {
        next++;
      }
      boolean goesOn = (digit & ((1 << LENGTH_BITS) - 1)) > DIGIT_BYTES;
      if (goesOn && next - first > 1) {
        visit(first, next, depth + DIGIT_BYTES, action);
      } else {
        action.accept(numberAt(next - 1));
      }
    }
  }

  private int moreSharedBytes(int from, int to, int depth) {
    int first = starts[numberAt(from)] + depth;
    int shared = ends[numberAt(from)] - first;
    for (int i = from + 1; i < to && shared > 0; i++) {
      int other = numberAt(i);
      int differsAt =
          Arrays.mismatch(bytes, first, first + shared, bytes, starts[other] + depth, ends[other]);
      shared = differsAt < 0 ? shared : differsAt;
    }
    return shared;
  }

  private long wordOf(int number, int depth) {
    int start = starts[number] + depth;
    int left = ends[number] - start;
    long digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = digit << Byte.SIZE | (i < left ? Byte.toUnsignedInt(bytes[start + i]) : 0);
    }
    return (digit << LENGTH_BITS | Math.min(left, DIGIT_BYTES + 1)) << NUMBER_BITS | number;
  }

  private int numberAt(int position) {
    return (int) (words[position] & ((1 << NUMBER_BITS) - 1));
  }
}

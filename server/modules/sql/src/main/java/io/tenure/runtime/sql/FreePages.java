package io.tenure.runtime.sql;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Some of a database's unused pages. SQLite keeps those in a chain of trunk pages, newest first,
 * each of which lists leaves. It never looks at what a leaf holds, so a leaf's rows can be deleted.
 */
record FreePages(BitSet trunks, BitSet leaves) {
  private static final int FIRST_TRUNK_OFFSET = 32;

  /** Each run costs the stores a range deletion, which short ones are not worth. */
  private static final int LEAST_RUN_PAGES = 16;

  private static final int MOST_RUNS = 256;

  /** The pages from the first up to, but not including, the end. */
  record Run(int first, int end) {}

  /**
   * Follows the chain for as long as its trunks have been written. SQLite only ever changes the
   * first trunk, so this finds every page that a transaction has freed or written and left unused.
   */
  static FreePages inWrittenTrunks(IntFunction<byte[]> pages, IntPredicate isWritten) {
    var free = new FreePages(new BitSet(), new BitSet());
    int trunk = ByteBuffer.wrap(pages.apply(1)).getInt(FIRST_TRUNK_OFFSET);
    while (trunk != 0 && isWritten.test(trunk)) {
      free.trunks.set(trunk);
      ByteBuffer page = ByteBuffer.wrap(pages.apply(trunk));
      trunk = page.getInt();
      for (int left = page.getInt(); left > 0; left--) {
        free.leaves.set(page.getInt());
      }
    }
    return free;
  }

  static List<Run> longRunsAmong(BitSet pages) {
    List<Run> runs = new ArrayList<>();
    for (int first = pages.nextSetBit(0); first >= 0; ) {
      int end = pages.nextClearBit(first);
      if (end - first >= LEAST_RUN_PAGES) {
        runs.add(new Run(first, end));
      }
      first = pages.nextSetBit(end);
    }
    runs.sort(Comparator.comparingInt(run -> run.first - run.end));
    return runs.subList(0, Math.min(runs.size(), MOST_RUNS));
  }
}

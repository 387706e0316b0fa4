package io.tenure.runtime.sql;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Finds pages whose rows can be deleted, so that a large deletion frees the stores' disks. SQLite
 * keeps its unused pages in a chain of trunk pages, newest first, each of which lists leaves. It
 * never looks at what a leaf holds. Those that are not found here are simply used again later.
 */
final class FreePages {
  private static final int FIRST_TRUNK_OFFSET = 32;

  /** Each run costs the stores a range deletion, which short ones are not worth. */
  private static final int LEAST_RUN_PAGES = 16;

  private static final int MOST_RUNS = 256;

  /** The pages from the first up to, but not including, the end. */
  record Run(int first, int end) {}

  private FreePages() {}

  static List<Run> longRunsAmongNewest(int count, Database database) {
    if (count < LEAST_RUN_PAGES) {
      return List.of();
    }
    var leaves = new BitSet();
    int trunk = ByteBuffer.wrap(database.read(1)).getInt(FIRST_TRUNK_OFFSET);
    for (int seen = 0; trunk != 0 && seen < count; seen++) {
      ByteBuffer page = ByteBuffer.wrap(database.read(trunk));
      trunk = page.getInt();
      for (int left = page.getInt(); left > 0; left--, seen++) {
        leaves.set(page.getInt());
      }
    }
    List<Run> runs = new ArrayList<>();
    for (int first = leaves.nextSetBit(0); first >= 0; ) {
      int end = leaves.nextClearBit(first);
      if (end - first >= LEAST_RUN_PAGES) {
        runs.add(new Run(first, end));
      }
      first = leaves.nextSetBit(end);
    }
    runs.sort(Comparator.comparingInt(run -> run.first - run.end));
    return runs.subList(0, Math.min(runs.size(), MOST_RUNS));
  }
}

package io.tenure.runtime.sql;

import io.tenure.runtime.TurnState.Vicinity;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The pages that a run has read lately. The more of them lie near a page that it misses, the more
 * of that page's neighbours are fetched with it. So a point query fetches single pages, and a scan
 * fetches long runs, in whichever direction, and however many other scans go on beside it.
 */
final class RecentPages {
  private static final int MOST_KEPT = 1024;
  private static final int MOST_FETCHED = 128;

  /** The schema and the roots of the first tables lie here. It may be all of a small database. */
  private static final int FIRST_PAGES = 8;

  private int[] pages = new int[16];
  private long reads;

  void add(int page) {
    if (reads == pages.length && reads < MOST_KEPT) {
      pages = Arrays.copyOf(pages, 4 * pages.length);
    }
    pages[(int) (reads++ % pages.length)] = page;
  }

  Vicinity vicinityOf(int missed) {
    var near = new BitSet();
    for (int page : pages) {
      if (page != 0 && page != missed && Math.abs(page - missed) <= MOST_FETCHED) {
        near.set(MOST_FETCHED + page - missed);
      }
    }
    int count = MOST_FETCHED;
    while (count > 1
        && near.get(MOST_FETCHED - count, MOST_FETCHED + count + 1).cardinality() * 3 < count) {
      count /= 2;
    }
    count = missed <= FIRST_PAGES ? FIRST_PAGES : count;
    int first = missed - (missed - 1) % count;
    return new Vicinity(
        SqlKeys.row(first, 0),
        SqlKeys.row(first + count, 0),
        (count + 2) * PageRows.MOST_ROW_BYTES);
  }
}

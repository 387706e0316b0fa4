package io.tenure.kv;

import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Chooses which of a table's runs to merge. A <em>run</em> is the sorted output of one write or one
 * merge. Each read has to ask every run, and only neighbours in age can be merged.
 *
 * <p>Most rows are never changed, so a merge mostly copies. Runs are therefore merged only if that
 * makes even the largest of them about ten times as large. A row is then written again once for
 * each tenfold growth of its table, and a large run is never rewritten for the sake of a few small
 * ones. The {@link Reclaimer} sees to the space of dead rows. See journal/merging-tables.md.
 *
 * @param growth how many times as large a merge must make its largest run
 */
record MergePolicy(double growth) {
  /**
   * Runs of very uneven sizes may never add up. From so many on, the cheapest are merged anyway.
   */
  static final int MANY_RUNS = 32;

  /** A smaller run counts as this large, since merging it costs less than searching it. */
  private static final long LEAST_BYTES = 4 << 20;

  /** The runs from one place up to but not including another. */
  record Span(int from, int to, long bytes) {}

  /**
   * @param bytes of each run, newest first. It is negative for one that is being merged
   * @param mayTake whether a merge of so many bytes is possible now
   */
  Optional<Span> choose(long[] bytes, LongPredicate mayTake) {
    Span best = null;
    for (int from = 0; from < bytes.length; from++) {
      long all = 0;
      long counted = 0;
      long largest = 0;
      for (int last = from; last < bytes.length && bytes[last] >= 0; last++) {
        all += bytes[last];
        counted += Math.max(LEAST_BYTES, bytes[last]);
        largest = Math.max(largest, Math.max(LEAST_BYTES, bytes[last]));
        // The widest, since its parts would otherwise be merged first and then once more.
        boolean isWidest = best == null || last + 1 - from > best.to - best.from;
        if (counted >= growth * largest && isWidest && mayTake.test(all)) {
          best = new Span(from, last + 1, all);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** The merge that copies least for the runs that it removes, if the table has too many. */
  static Optional<Span> chooseToRelieve(long[] bytes) {
    Span best = null;
    for (int from = 0; from < bytes.length && bytes.length >= MANY_RUNS; from++) {
      long all = bytes[from];
      for (int last = from + 1;
          bytes[from] >= 0 && last < bytes.length && bytes[last] >= 0;
          last++) {
        all += bytes[last];
        var span = new Span(from, last + 1, all);
        best = best == null || priceOf(span) < priceOf(best) ? span : best;
      }
    }
    return Optional.ofNullable(best);
  }

  /** Wide merges are favoured, or the same rows would be copied again for each new run. */
  private static double priceOf(Span span) {
    double removed = span.to - span.from - 1;
    return span.bytes / (removed * removed);
  }
}

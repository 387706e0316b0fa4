package io.tenure.store.shard;

import java.util.ArrayDeque;

/**
 * How long a leader's log entries take to commit. One stall delays every entry in flight, so a
 * delay counts only as far as an entry that was proposed after it has been delayed too.
 *
 * <p>Only availability depends on this, never safety. It reads no clock.
 */
final class CommitLatency {
  /** Entries beyond these go unmeasured. */
  private static final int MOST_PENDING = 4096;

  /** How much the least latency rises with each entry that takes longer. */
  private static final long MOST_RISE_NANOS = 20_000;

  private record Pending(long entry, long proposedNanos, long latestBeforeNanos) {}

  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private long latestNanos;
  private long sustainedNanos;
  private long leastNanos = Long.MAX_VALUE / 2;

  void proposed(long entry, long nowNanos) {
    if (pending.size() < MOST_PENDING) {
      pending.add(new Pending(entry, nowNanos, latestNanos));
    }
  }

  /** Earlier entries that are still pending have been dropped. */
  void applied(long entry, long nowNanos) {
    while (!pending.isEmpty() && pending.element().entry() <= entry) {
      Pending oldest = pending.remove();
      if (oldest.entry() == entry) {
        latestNanos = nowNanos - oldest.proposedNanos();
        leastNanos = Math.min(latestNanos, leastNanos + MOST_RISE_NANOS);
        sustainedNanos = Math.min(latestNanos, oldest.latestBeforeNanos());
      }
    }
  }

  /** About the shortest that any of the last hundred entries took. It is huge before the first. */
  long leastNanos() {
    return leastNanos;
  }

  long sustainedNanos() {
    return sustainedNanos;
  }
}

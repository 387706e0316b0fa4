package io.tenure.store.shard.leading;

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

  private record Pending(long entry, long proposedNanos, long latestBeforeNanos) {}

  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private long latestNanos;
  private long sustainedNanos;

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
        sustainedNanos = Math.min(latestNanos, oldest.latestBeforeNanos());
      }
    }
  }

  long latestNanos() {
    return latestNanos;
  }

  /** An entry that is still pending counts with the time that it has taken so far. */
  long sustainedNanos(long nowNanos) {
    long longestNanos = sustainedNanos;
    for (Pending waiting : pending) {
      long waitedNanos = nowNanos - waiting.proposedNanos();
      if (waitedNanos <= longestNanos) {
        break;
      }
      longestNanos = Math.max(longestNanos, Math.min(waitedNanos, waiting.latestBeforeNanos()));
    }
    return longestNanos;
  }
}

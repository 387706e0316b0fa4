package io.tenure.store.shard.leading;

import io.tenure.loop.Beat;
import io.tenure.loop.CpuLoad;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows which tenancies bring work on most beats, and so whose batches are worth waiting for. One
 * that only renews, or that writes now and then, is never expected. It reads no clock.
 */
final class DueBatches {
  /** For so long after its last work, a tenancy counts as one that sends. */
  private static final long REMEMBERED_NANOS = Duration.ofMillis(25).toNanos();

  /** A tenancy that has missed so many beats in a row is no longer expected. */
  private static final int MOST_MISSED = 3;

  private static final int GAPS_AVERAGED = 8;

  private static final class Sender {
    boolean isLocal;
    int operations;
    long arrivedNanos;
    long usualGapNanos = REMEMBERED_NANOS;

    Sender(long nowNanos) {
      arrivedNanos = nowNanos - REMEMBERED_NANOS;
    }
  }

  private final Map<Long, Sender> byTenancy = new HashMap<>();

  /** Notes a batch that has operations. It is local if its host is in the leader's process. */
  void arrived(long tenancy, boolean isLocal, int operations, long nowNanos) {
    Sender sender = byTenancy.computeIfAbsent(tenancy, _ -> new Sender(nowNanos));
    long gapNanos = Math.min(nowNanos - sender.arrivedNanos, REMEMBERED_NANOS);
    sender.usualGapNanos += (gapNanos - sender.usualGapNanos) / GAPS_AVERAGED;
    sender.arrivedNanos = nowNanos;
    sender.isLocal = isLocal;
    sender.operations = operations;
  }

  void forgetQuietSenders(long nowNanos) {
    byTenancy.values().removeIf(sender -> nowNanos - sender.arrivedNanos > REMEMBERED_NANOS);
  }

  /** By each tenancy's latest batch. */
  boolean isMostWorkLocal() {
    long balance = 0;
    for (Sender sender : byTenancy.values()) {
      balance += sender.isLocal ? sender.operations : -sender.operations;
    }
    return balance > 0;
  }

  int senders() {
    return byTenancy.size();
  }

  /**
   * Whether a tenancy that is expected has not been heard since then. It is expected if it brings
   * work on four beats in five. On full cores an entry saved is time saved, and one in two will do.
   * Where most work is local, no other machine is waited for.
   */
  boolean isAnyMissing(long sinceNanos, Beat beat, CpuLoad cpu) {
    boolean onlyLocal = isMostWorkLocal();
    long periodNanos = beat.periodNanos();
    long longestGapNanos = cpu == CpuLoad.FULL ? 2 * periodNanos : periodNanos * 5 / 4;
    for (Sender sender : byTenancy.values()) {
      long silentNanos = sinceNanos - sender.arrivedNanos;
      if (sender.usualGapNanos <= longestGapNanos
          && (sender.isLocal || !onlyLocal)
          && silentNanos >= 0
          && silentNanos < MOST_MISSED * periodNanos) {
        return true;
      }
    }
    return false;
  }
}

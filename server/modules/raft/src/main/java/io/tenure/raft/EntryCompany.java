package io.tenure.raft;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the entries that can wait leave a node together with the next one that cannot. They then
 * share its packets, syncs and wake-ups, which are nearly all that a small entry costs.
 *
 * <p>They wait only while those others come in a steady stream. Only speed depends on this, never
 * safety. Only the raft loop calls it. See journal/store-costs.md.
 */
final class EntryCompany {
  /** A little more than the slowest beat of a shard. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(5).toNanos();

  /** For a stream that stops. A timer for each entry would cost much of what is saved. */
  static final long LONGEST_WAIT_NANOS = 2 * LONGEST_GAP_NANOS;

  private static final long NO_STREAM_NANOS = 4 * LONGEST_GAP_NANOS;

  private final Loop loop;
  private final List<Runnable> waiting = new ArrayList<>();
  private long leftNanos;

  /** The longest of the latest gaps between the entries that cannot wait. */
  private long gapNanos = NO_STREAM_NANOS;

  private boolean isTimerSet;

  EntryCompany(Loop loop) {
    this.loop = loop;
    this.leftNanos = loop.nanoTime() - NO_STREAM_NANOS;
  }

  /** An entry that cannot wait is about to leave. */
  void entryLeaves(long nowNanos) {
    gapNanos = Math.clamp(nowNanos - leftNanos, gapNanos - gapNanos / 4, NO_STREAM_NANOS);
    leftNanos = nowNanos;
    release();
  }

  /** Returns false, and never runs the task, unless company is expected within that patience. */
  boolean tryToAwait(Runnable then, long patienceNanos, long nowNanos) {
    long longestNanos = Math.min(patienceNanos, LONGEST_GAP_NANOS);
    if (gapNanos >= longestNanos || nowNanos - leftNanos >= longestNanos) {
      return false;
    }
    waiting.add(then);
    if (!isTimerSet) {
      isTimerSet = true;
      loop.after(LONGEST_WAIT_NANOS, this::endWait);
    }
    return true;
  }

  private void endWait() {
    long leftToWaitNanos = leftNanos + LONGEST_WAIT_NANOS - loop.nanoTime();
    isTimerSet = leftToWaitNanos > 0 && !waiting.isEmpty();
    if (isTimerSet) {
      loop.after(leftToWaitNanos, this::endWait);
    } else {
      release();
    }
  }

  private void release() {
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}

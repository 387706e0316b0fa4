package io.tenure.raft.core;

import java.time.Duration;
import java.util.List;

/**
 * Says what a leader may put off without making a commit wait. A commit needs two disks of three,
 * and waits for the nearest follower. So the other follower and the leader's own disk have time to
 * spare, in which several entries can share one message and one sync.
 *
 * <p>Only speed depends on this, never safety.
 */
final class Slack {
  /** A timer costs about as much as it could save. */
  static final long LEAST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * A commit can lose twice this when the nearest follower fails it: for an append, and its sync.
   */
  static final long MOST_NANOS = Duration.ofMillis(25).toNanos();

  /**
   * Entries wait for no more company than this. A larger bunch saves no packets, and holds up the
   * commits that share the network, the loop or the sync with it at either end.
   */
  static final int FULL_BUNCH_BYTES = 48 << 10;

  /** Groups measure the same distance a little differently. */
  private static final long STEP_NANOS = Duration.ofMillis(4).toNanos();

  private Slack() {}

  /** How far apart appends to a voter may be: zero unless a nearer one is at least as far on. */
  static long sendIntervalNanos(Feed own, List<Feed> feeds, Voters voters) {
    if (!voters.include(own.peer)) {
      return MOST_NANOS;
    }
    long spareNanos = 0;
    for (Feed other : feeds) {
      if (isTimedVoter(other, voters) && other.savedIndex >= own.savedIndex) {
        spareNanos = Math.max(spareNanos, own.roundTripNanos - other.roundTripNanos);
      }
    }
    return voters.areChanging() ? 0 : Math.min(spareNanos / 2, MOST_NANOS);
  }

  /**
   * When the append after this one is due. The moments are counted from the clock's zero, so the
   * groups that have one peer in common share their packets and wake-ups, and its syncs.
   */
  static long nextSendNanos(long sentNanos, long intervalNanos) {
    if (intervalNanos < STEP_NANOS) {
      return sentNanos + intervalNanos;
    }
    long periodNanos = intervalNanos - intervalNanos % STEP_NANOS;
    // An append may leave that much early, and then counts for the moment that it anticipates.
    return (Math.floorDiv(sentNanos + LEAST_WAIT_NANOS, periodNanos) + 1) * periodNanos;
  }

  /** How long the leader's own sync may wait for further entries. */
  static long syncDelayNanos(List<Feed> feeds, Voters voters) {
    long nearestNanos = 0;
    for (Feed feed : feeds) {
      if (isTimedVoter(feed, voters) && (nearestNanos == 0 || feed.roundTripNanos < nearestNanos)) {
        nearestNanos = feed.roundTripNanos;
      }
    }
    long delayNanos = Math.min(nearestNanos / 3, MOST_NANOS);
    return delayNanos < LEAST_WAIT_NANOS ? 0 : delayNanos;
  }

  private static boolean isTimedVoter(Feed feed, Voters voters) {
    return feed.roundTripNanos > 0 && voters.include(feed.peer);
  }
}

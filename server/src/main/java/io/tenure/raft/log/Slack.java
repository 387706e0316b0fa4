package io.tenure.raft.log;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Says what a leader may put off without making a commit wait. A commit needs two disks of three,
 * and waits for the nearest follower. So the other follower and the leader's own disk have time to
 * spare, in which several entries can share one message and one sync.
 *
 * <p>Only speed depends on this, never safety. It reads no clock, and any thread may use it.
 */
public final class Slack {
  /** What a commit can lose when the nearest follower fails it. */
  private static final long MOST_NANOS = Duration.ofMillis(25).toNanos();

  /** A round trip is believed at once if it is shorter, and slowly if it is longer. */
  private static final long MOST_RISE_NANOS = Duration.ofMillis(1).toNanos();

  private final Map<String, Long> roundTripsNanos = new HashMap<>();
  private final Map<String, Long> savedIndexes = new HashMap<>();
  private final Map<String, Long> newlySavedIndexes = new HashMap<>();
  private Set<String> learners = Set.of();

  /** No commit waits for these, and none is helped by them, however near they are. */
  public synchronized void setLearners(Set<String> peers) {
    learners = Set.copyOf(peers);
    roundTripsNanos.keySet().removeAll(learners);
  }

  public synchronized void answeredHeartbeat(String peer, long roundTripNanos) {
    if (!learners.contains(peer)) {
      roundTripsNanos.merge(
          peer, roundTripNanos, (old, now) -> Math.min(old + MOST_RISE_NANOS, now));
    }
  }

  public synchronized void saved(String peer, long index) {
    savedIndexes.put(peer, index);
    newlySavedIndexes.put(peer, index);
  }

  /** The last entry that each peer has saved, for those that saved any since the last call. */
  public synchronized Map<String, Long> takeNewlySaved() {
    Map<String, Long> taken = Map.copyOf(newlySavedIndexes);
    newlySavedIndexes.clear();
    return taken;
  }

  /** How far apart messages to this peer may be: zero unless a nearer one is at least as far on. */
  public synchronized long sendIntervalNanos(String peer) {
    if (learners.contains(peer)) {
      return MOST_NANOS;
    }
    long ownNanos = roundTripsNanos.getOrDefault(peer, 0L);
    long ownIndex = savedIndexes.getOrDefault(peer, 0L);
    long spareNanos = 0;
    for (Map.Entry<String, Long> other : roundTripsNanos.entrySet()) {
      if (savedIndexes.getOrDefault(other.getKey(), -1L) >= ownIndex) {
        spareNanos = Math.max(spareNanos, ownNanos - other.getValue());
      }
    }
    return Math.min(spareNanos / 2, MOST_NANOS);
  }

  /** How far apart the leader's own syncs may be. An entry can wait for two such intervals. */
  public synchronized long syncIntervalNanos() {
    long nearestNanos = roundTripsNanos.values().stream().min(Long::compare).orElse(0L);
    return Math.min(nearestNanos / 3, MOST_NANOS);
  }
}

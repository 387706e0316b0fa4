package io.tenure.raft.election;

import static java.util.stream.Collectors.toMap;

import io.tenure.raft.ReplicaId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long a group's leaders have listened in vain to each of its voters. Any sign of life
 * starts the count again, so a voter that is slow, refilling or held back by its gate is never
 * silent. One whose disk takes no writes is.
 *
 * <p>A leader tells its followers of the voters that it misses, and they go on counting. They also
 * know when they last heard the leader itself. So a new leader starts no wait afresh.
 *
 * <p>Only availability depends on this, never safety. It reads no clock.
 */
public final class SilentVoters {
  /** A longer gap between ticks is the leader's own pause, and says nothing about its peers. */
  private static final long LONGEST_TICK_NANOS = Duration.ofSeconds(1).toNanos();

  /** A leader that has gone on for so long without naming a missing voter misses none. */
  private static final long TOLD_AGAIN_WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A follower that has had no leader for more time-outs may have been the one that was cut off.
   */
  private static final int TIMEOUTS_OF_LONGEST_ELECTION = 3;

  private final long longestElectionNanos;
  private final Map<ReplicaId, Long> silentNanos = new HashMap<>();
  private long tickedNanos;
  private long toldNanos;

  /** The leader that this replica last followed. Null if it has led since, or has followed none. */
  private ReplicaId leader;

  private long followedNanos;

  public SilentVoters(long electionNanos, long nowNanos) {
    longestElectionNanos = TIMEOUTS_OF_LONGEST_ELECTION * electionNanos;
    tickedNanos = nowNanos;
    toldNanos = nowNanos;
  }

  /** For a leader. The peers are the other voters. */
  public void tick(List<ReplicaId> peers, long nowNanos) {
    changeLeader(null, nowNanos);
    silentNanos.keySet().retainAll(peers);
    peers.forEach(peer -> silentNanos.putIfAbsent(peer, 0L));
    countUpTo(nowNanos);
    toldNanos = nowNanos;
  }

  /** For a replica that does not lead, and last heard a leader so long ago. */
  public void tickAsFollower(long quietNanos, long nowNanos) {
    if (nowNanos - quietNanos - toldNanos > TOLD_AGAIN_WITHIN_NANOS) {
      silentNanos.clear();
    } else if (quietNanos > TOLD_AGAIN_WITHIN_NANOS) {
      // Nobody leads, so a voter has no reason to be heard.
      tickedNanos = nowNanos;
    }
    countUpTo(nowNanos);
  }

  /** For a follower, whenever its leader calls. */
  public void followed(ReplicaId caller, long nowNanos) {
    if (!caller.equals(leader)) {
      changeLeader(caller, nowNanos);
      silentNanos.remove(caller);
    }
    followedNanos = nowNanos;
  }

  /** Nobody else has been listening for the former leader. */
  private void changeLeader(ReplicaId next, long nowNanos) {
    if (leader != null) {
      countUpTo(nowNanos);
      silentNanos.put(leader, Math.min(nowNanos - followedNanos, longestElectionNanos));
      toldNanos = nowNanos;
    }
    leader = next;
  }

  private void countUpTo(long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - tickedNanos, LONGEST_TICK_NANOS);
    tickedNanos = nowNanos;
    silentNanos.replaceAll((_, nanos) -> nanos + elapsedNanos);
  }

  /** Takes a leader's word for all the voters that it misses. */
  public void told(Map<ReplicaId, Long> missing, long nowNanos) {
    silentNanos.clear();
    silentNanos.putAll(missing);
    tickedNanos = nowNanos;
    toldNanos = nowNanos;
  }

  /** Those that have been silent for at least so long, and for how long. */
  public Map<ReplicaId, Long> missingFor(long nanos) {
    return silentFor(nanos).stream().collect(toMap(peer -> peer, silentNanos::get));
  }

  public void heard(ReplicaId peer) {
    silentNanos.remove(peer);
  }

  /** A reply to a request of Raft's names no replica, but only the addressee can have sent it. */
  public void replied(String node) {
    silentNanos.keySet().removeIf(peer -> peer.node().equals(node));
  }

  public List<ReplicaId> silentFor(long nanos) {
    return silentNanos.keySet().stream().filter(peer -> silentNanos.get(peer) >= nanos).toList();
  }
}

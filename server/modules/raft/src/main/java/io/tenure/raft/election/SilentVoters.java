package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long a leader has listened in vain to each of its voters. Any sign of life starts the
 * count again, so a voter that is slow, refilling or held back by its gate is never silent. One
 * whose disk takes no writes is.
 *
 * <p>Only availability depends on this, never safety. It reads no clock.
 */
public final class SilentVoters {
  /** A longer gap between ticks is the leader's own pause, and says nothing about its peers. */
  private static final long LONGEST_TICK_NANOS = Duration.ofSeconds(1).toNanos();

  private final Map<ReplicaId, Long> silentNanos = new HashMap<>();
  private long tickedNanos;

  public SilentVoters(long nowNanos) {
    tickedNanos = nowNanos;
  }

  /** The peers are the other voters. */
  public void tick(List<ReplicaId> peers, long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - tickedNanos, LONGEST_TICK_NANOS);
    tickedNanos = nowNanos;
    silentNanos.keySet().retainAll(peers);
    peers.forEach(peer -> silentNanos.merge(peer, elapsedNanos, Long::sum));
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

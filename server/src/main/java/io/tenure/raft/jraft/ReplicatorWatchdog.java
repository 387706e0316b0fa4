package io.tenure.raft.jraft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds replicators that have stopped working, so that they can be replaced.
 *
 * <p>A leader has one of JRaft's replicators for each peer. A sound one always has a heartbeat on
 * its way or due, and keeps sending appends, probes or offers of a checkpoint until its peer has
 * acknowledged the whole log. Some orders of replies leave it doing neither for the rest of the
 * term. This class knows nothing of those orders, and judges a replicator only by its requests.
 *
 * <p>It does no I/O and reads no clock, and any thread may use it.
 */
final class ReplicatorWatchdog {
  /** Several times the longest pause that a sound replicator makes, one heartbeat interval. */
  private static final long ROUND_NANOS = Duration.ofSeconds(1).toNanos();

  /** Rounds are counted, and not seconds, so that a pause of this process blames nobody. */
  private static final int MOST_QUIET_ROUNDS = 3;

  /** The requests of one kind to one peer. */
  private static final class Requests {
    int unanswered;
    int quietRounds;

    void changed(int by) {
      unanswered += by;
      quietRounds = 0;
    }

    boolean isOverdueAfterRound(boolean isExpected) {
      quietRounds = isExpected && unanswered == 0 ? quietRounds + 1 : 0;
      return quietRounds > MOST_QUIET_ROUNDS;
    }
  }

  private static final class Peer {
    final Requests heartbeats = new Requests();
    final Requests transfers = new Requests();
    long acknowledgedIndex;

    void excuse() {
      heartbeats.quietRounds = 0;
      transfers.quietRounds = 0;
    }
  }

  private final Map<String, Peer> peers = new HashMap<>();
  private long roundNanos;

  ReplicatorWatchdog(long nowNanos) {
    roundNanos = nowNanos;
  }

  synchronized void heartbeatSent(String peerId) {
    peers.computeIfAbsent(peerId, _ -> new Peer()).heartbeats.changed(1);
  }

  synchronized void heartbeatEnded(String peerId) {
    peers.get(peerId).heartbeats.changed(-1);
  }

  /** A transfer is any other request: an append, a probe, or the offer of a checkpoint. */
  synchronized void transferSent(String peerId) {
    peers.computeIfAbsent(peerId, _ -> new Peer()).transfers.changed(1);
  }

  /**
   * @param acknowledgedIndex the last entry that the peer has shown it holds, or 0 after a failure
   */
  synchronized void transferEnded(String peerId, long acknowledgedIndex) {
    Peer peer = peers.get(peerId);
    peer.transfers.changed(-1);
    peer.acknowledgedIndex = acknowledgedIndex;
  }

  /** A replica that does not lead owes nothing, and its silence must not count once it does. */
  synchronized void excuseAll() {
    peers.values().forEach(Peer::excuse);
  }

  /**
   * Returns the peers that are overdue, and starts their count afresh. Those to which this replica
   * no longer has to send anything come up here too, once.
   */
  synchronized List<String> takeOverdue(long lastIndex, long nowNanos) {
    if (nowNanos - roundNanos < ROUND_NANOS) {
      return List.of();
    }
    roundNanos = nowNanos;
    List<String> overdue = new ArrayList<>();
    peers.forEach(
        (id, peer) -> {
          boolean lacksHeartbeats = peer.heartbeats.isOverdueAfterRound(true);
          boolean lacksLog = peer.transfers.isOverdueAfterRound(peer.acknowledgedIndex < lastIndex);
          if (lacksHeartbeats || lacksLog) {
            overdue.add(id);
          }
        });
    for (String id : overdue) {
      Peer peer = peers.get(id);
      peer.excuse();
      if (peer.heartbeats.unanswered + peer.transfers.unanswered == 0) {
        peers.remove(id);
      }
    }
    return overdue;
  }
}

package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A leader's {@link Feed} for each peer that it sends its log to. */
final class Feeds {
  final List<Feed> all = new ArrayList<>();
  private final Seat seat;

  Feeds(Seat seat) {
    this.seat = seat;
  }

  /** Null if there is none. */
  Feed of(ReplicaId peer) {
    for (Feed feed : all) {
      if (feed.peer.equals(peer)) {
        return feed;
      }
    }
    return null;
  }

  /** Leaves one for each of these replicas but the leader. A new one first tries the log's end. */
  void keepFor(Collection<ReplicaId> replicas, long nowNanos) {
    all.stream().filter(feed -> !replicas.contains(feed.peer)).forEach(Feed::close);
    all.removeIf(feed -> !replicas.contains(feed.peer));
    for (ReplicaId peer : replicas) {
      if (!peer.equals(seat.self()) && of(peer) == null) {
        var feed = new Feed(seat, peer, seat.log().lastIndex() + 1, nowNanos);
        all.add(feed);
        feed.beat(nowNanos);
      }
    }
  }

  /** How much of the log this replica's disk is known to have. That goes for the leader too. */
  long savedBy(ReplicaId replica) {
    return replica.equals(seat.self()) ? seat.log().syncedIndex() : of(replica).savedIndex;
  }

  /** The first of the entries in memory that some peer has yet to be sent. */
  long firstUnsentIndex() {
    long index = Long.MAX_VALUE;
    for (Feed feed : all) {
      if (feed.nextIndex() >= seat.log().tail.firstIndex()) {
        index = Math.min(index, feed.nextIndex());
      }
    }
    return index;
  }
}

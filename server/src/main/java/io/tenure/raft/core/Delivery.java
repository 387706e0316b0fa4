package io.tenure.raft.core;

import java.time.Duration;

/** Tells the {@link Listener} what has been decided, and lets go of entries that it has had. */
final class Delivery {
  /** Nobody waits for a follower to apply, and much of the cost is in waking up to cold caches. */
  private static final long FOLLOWERS_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

  /** A follower keeps so much that is not committed yet. Less is not worth reading twice. */
  private static final long MOST_UNCOMMITTED_BYTES = 8 << 20;

  /** A leader keeps so much for a peer that is a little behind. */
  private static final long MOST_UNSENT_BYTES = 2 << 20;

  private final Seat seat;
  private final ReplicaLog log;
  private final Listener listener;
  private long deliveredIndex;
  private long dueNanos;
  private String toldLeader = "";
  private long toldTerm;

  Delivery(Seat seat, Listener listener, long nowNanos) {
    this.seat = seat;
    this.log = seat.log();
    this.listener = listener;
    this.dueNanos = nowNanos;
  }

  /** A heartbeat may be the last word for a while. */
  void hurry(long nowNanos) {
    dueNanos = nowNanos;
  }

  /** A machine hears that it no longer leads before it is given another leader's entries. */
  void deliver(Roles roles, long nowNanos) {
    deliveredIndex = Math.max(deliveredIndex, log.checkpoint().index());
    tellLeader(roles);
    long index = Math.min(log.committedIndex(), log.syncedIndex());
    if (index > deliveredIndex && (roles.following == null || nowNanos - dueNanos >= 0)) {
      listener.committed(index, log.tail.between(deliveredIndex + 1, index));
      deliveredIndex = index;
      dueNanos = nowNanos + FOLLOWERS_INTERVAL_NANOS;
      tellLeader(roles);
    }
    if (roles.leading == null) {
      log.tail.shrinkTo(0, deliveredIndex);
      log.tail.shrinkTo(MOST_UNCOMMITTED_BYTES, log.syncedIndex());
    } else {
      log.tail.shrinkTo(0, Math.min(deliveredIndex, roles.leading.feeds.firstUnsentIndex() - 1));
      log.tail.shrinkTo(MOST_UNSENT_BYTES, deliveredIndex);
    }
  }

  private void tellLeader(Roles roles) {
    String leader = "";
    if (roles.following != null) {
      leader = roles.following.leader.node();
    } else if (roles.leading != null && roles.leading.servesOnceApplied(deliveredIndex)) {
      leader = seat.self().node();
    }
    long term = seat.ballot().term();
    if (!leader.equals(toldLeader) || (!leader.isEmpty() && term != toldTerm)) {
      toldLeader = leader;
      toldTerm = leader.isEmpty() ? toldTerm : term;
      listener.leaderChanged(leader, toldTerm);
    }
  }
}

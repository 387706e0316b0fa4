package io.tenure.raft.core;

/** Tells the {@link Listener} what has been decided, and lets go of entries that it has had. */
final class Delivery {
  /** A follower keeps so much that is not committed yet. Less is not worth reading twice. */
  private static final long MOST_UNCOMMITTED_BYTES = 8 << 20;

  /** A leader keeps so much for a peer that is a little behind. */
  private static final long MOST_UNSENT_BYTES = 2 << 20;

  private final Seat seat;
  private final ReplicaLog log;
  private final Listener listener;
  private long deliveredIndex;
  private String toldLeader = "";
  private long toldTerm;

  Delivery(Seat seat, Listener listener) {
    this.seat = seat;
    this.log = seat.log();
    this.listener = listener;
  }

  /** A machine hears that it no longer leads before it is given another leader's entries. */
  void deliver(Roles roles) {
    deliveredIndex = Math.max(deliveredIndex, log.checkpoint().index());
    tellLeader(roles);
    long index = Math.min(log.committedIndex(), log.syncedIndex());
    if (index > deliveredIndex) {
      listener.committed(index, log.tail.between(deliveredIndex + 1, index));
      deliveredIndex = index;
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

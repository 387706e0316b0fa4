package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.List;

/**
 * A change of voters that a leader is carrying out. Newcomers catch up first; then old and new
 * voters decide jointly; then the new alone. The joint stage is not skipped when only one voter
 * comes or goes, because the restart gate relies on it.
 */
final class VoterChange {
  /** A newcomer that lacks no more entries than this has caught up. */
  private static final int CLOSE_ENOUGH_ENTRIES = 1000;

  private static final int SILENT_ELECTION_TIMEOUTS = 2;

  /** Those before and after it. */
  final Voters joint;

  private final Seat seat;
  private boolean isLogged;

  /**
   * @param isLogged whether the log ends with these voters already
   */
  VoterChange(Seat seat, Voters joint, boolean isLogged) {
    this.seat = seat;
    this.joint = joint;
    this.isLogged = isLogged;
  }

  boolean mayBeCalledOff() {
    return !isLogged;
  }

  boolean waitsForASilentNewcomer(Feeds feeds, long nowNanos) {
    long patienceNanos = SILENT_ELECTION_TIMEOUTS * seat.electionNanos();
    return !isLogged
        && newcomers().stream().anyMatch(it -> nowNanos - feeds.of(it).heardNanos > patienceNanos);
  }

  /** Logs the next stage if that is due. Returns whether the last one is committed. */
  boolean advance(Feeds feeds) {
    Outline.Named newest = seat.log().outline.newestVoters();
    if (!isLogged) {
      isLogged = newcomers().stream().allMatch(it -> hasCaughtUp(feeds.savedBy(it)));
      if (isLogged) {
        log(joint);
      }
    } else if (isCommitted(newest) && newest.voters().areChanging()) {
      log(Voters.of(joint.current()));
    } else {
      return isCommitted(newest);
    }
    return false;
  }

  private boolean isCommitted(Outline.Named voters) {
    return voters.sinceIndex() <= seat.log().committedIndex();
  }

  private boolean hasCaughtUp(long savedIndex) {
    return savedIndex > 0 && savedIndex + CLOSE_ENOUGH_ENTRIES >= seat.log().lastIndex();
  }

  private List<ReplicaId> newcomers() {
    return joint.current().stream().filter(it -> !joint.old().contains(it)).toList();
  }

  private void log(Voters voters) {
    seat.log().add(Entry.naming(voters, seat.log().lastIndex() + 1, seat.ballot().term()));
  }
}

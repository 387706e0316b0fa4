package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.List;

/**
 * A change of voters that a leader is carrying out. Newcomers catch up first; then old and new
 * voters decide jointly; then the new alone. The joint stage is not skipped when only one voter
 * comes or goes, because the restart gate relies on it.
 *
 * <p>Meanwhile, the replica that is leaving and the one that is arriving are each in only one of
 * the two sets. We call them <em>partial voters</em>. A restart gate may open without hearing from
 * a partial voter, which could still be counting a vote or an acknowledgement from the restarted
 * replica's former life. Yet a partial voter must be able to win an election, because it may hold
 * committed entries that the only other survivor lacks. {@code testing/models/joint.pml} has a
 * counterexample for each of these rules:
 *
 * <ol>
 *   <li>A partial voter stands only after a pre-vote, and whoever grants that pre-vote moves to the
 *       candidate's term at once. Every later gate then hears of the term, and fences it.
 *   <li>A partial voter that leads commits nothing. It passes its log on to a replica that is in
 *       both sets, and steps down.
 *   <li>A replica is sent the entry that leaves it out of the voters only once that entry is
 *       committed. It could not stand with that entry in its log, and it would refuse its vote to
 *       every shorter log, although the others may still need it.
 * </ol>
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

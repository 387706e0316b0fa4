package io.tenure.raft.core;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A replica as the leader of one term. Besides Raft's own rules it keeps the second and third of
 * {@link VoterChange}.
 */
final class Leading {
  /** A peer that is told to stand once it has the log up to this index. */
  private record Successor(ReplicaId peer, long index, long begunNanos) {}

  final Feeds feeds;
  private final Seat seat;
  private final ReplicaLog log;

  /** That of the term's first entry. */
  private final long firstIndex;

  private List<ReplicaId> learners = List.of();

  /** Null unless the voters are changing. */
  private VoterChange change;

  /** Null unless it is handing over. */
  private Successor successor;

  private boolean isSuccessorToldEarly;
  private boolean isSuccessorTold;
  private boolean isShut;

  Leading(Seat seat, Canvass election, long nowNanos) {
    this.seat = seat;
    this.log = seat.log();
    this.firstIndex = log.lastIndex() + 1;
    this.feeds = new Feeds(seat);
    feeds.keepFor(election.voters.all(), nowNanos);
    log.add(Entry.naming(election.voters, firstIndex, seat.ballot().term()));
    if (election.voters.areChanging()) {
      change = new VoterChange(seat, election.voters, true);
    }
    // A vote says where the voter's log ends, which saves the whole group a round trip or two.
    feeds.all.stream()
        .filter(feed -> election.grants.containsKey(feed.peer))
        .forEach(feed -> feed.searchFrom(election.grants.get(feed.peer)));
  }

  /** Whether it has shut its log, so that a successor can have all of it. */
  boolean isShut() {
    return isShut;
  }

  boolean servesOnceApplied(long index) {
    return !isShut && index >= firstIndex;
  }

  long propose(ByteString data) {
    log.add(new Entry(log.lastIndex() + 1, seat.ballot().term(), Entry.Kind.COMMAND, data));
    return log.lastIndex();
  }

  void setLearners(List<ReplicaId> replicas, long nowNanos) {
    learners = List.copyOf(replicas);
    updateFeeds(nowNanos);
  }

  Optional<List<ReplicaId>> changingTo() {
    return Optional.ofNullable(change).map(it -> it.joint.current());
  }

  boolean changeVoters(List<ReplicaId> wanted, long nowNanos) {
    boolean mayChange = isSettled() && wanted.contains(seat.self());
    if (mayChange) {
      change = new VoterChange(seat, new Voters(wanted, voters().current()), false);
      updateFeeds(nowNanos);
    }
    return mayChange;
  }

  void callOffChange(long nowNanos) {
    if (change != null && change.mayBeCalledOff()) {
      endChange(nowNanos);
    }
  }

  private void endChange(long nowNanos) {
    change = null;
    updateFeeds(nowNanos);
  }

  private boolean isSettled() {
    return change == null && !isShut && log.committedIndex() >= firstIndex;
  }

  boolean handOverTo(ReplicaId peer, long nowNanos) {
    boolean hasBegun = isSettled() && urgeToStand(peer, nowNanos);
    isShut |= hasBegun;
    return hasBegun;
  }

  boolean urgeToStand(ReplicaId peer, long nowNanos) {
    boolean isPossible = !isShut && voters().include(peer) && !peer.equals(seat.self());
    if (isPossible) {
      successor = new Successor(peer, log.lastIndex(), nowNanos);
      isSuccessorToldEarly = false;
      isSuccessorTold = false;
    }
    return isPossible;
  }

  /** Tells the voter that is furthest on to stand, without waiting for it to have the whole log. */
  void urgeAnyToStand(long nowNanos) {
    feeds.all.stream()
        .filter(feed -> voters().current().contains(feed.peer))
        .max(Comparator.comparingLong(feed -> feed.savedIndex))
        .ifPresent(feed -> tellToStand(feed.peer, nowNanos));
  }

  private void tellToStand(ReplicaId peer, long nowNanos) {
    seat.mail().call(peer, seat.newCall(Call.Kind.STAND_NOW), nowNanos);
  }

  void beat(long nowNanos) {
    if (successor != null && nowNanos - successor.begunNanos >= seat.electionNanos()) {
      successor = null;
      isShut = false;
    }
    if (change != null && change.waitsForASilentNewcomer(feeds, nowNanos)) {
      endChange(nowNanos);
    }
    feeds.all.forEach(feed -> feed.beat(nowNanos));
  }

  /** Commits and sends what it can. Returns how soon it must be asked again. */
  long advance(long nowNanos) {
    long savedIndex = voters().reachedByQuorum(feeds::savedBy);
    if (isOfThisTerm(savedIndex) && !voters().includePartly(seat.self())) {
      log.commitUpTo(savedIndex);
    }
    if (change != null && change.advance(feeds)) {
      endChange(nowNanos);
    }
    long waitNanos = Raft.NEVER;
    for (Feed feed : feeds.all) {
      boolean isSuccessor = successor != null && successor.peer.equals(feed.peer);
      long intervalNanos = isSuccessor ? 0 : Slack.sendIntervalNanos(feed, feeds.all, voters());
      waitNanos = Math.min(waitNanos, feed.send(lastIndexFor(feed.peer), intervalNanos, nowNanos));
      if (isSuccessor && !isSuccessorTold) {
        tellSuccessorIfDue(feed, nowNanos);
      }
    }
    return waitNanos;
  }

  /**
   * The word travels right behind the last entries, so a leader that is slow or far away need not
   * wait for their acknowledgement. If they were lost the successor ignores it, and is told again.
   */
  private void tellSuccessorIfDue(Feed feed, long nowNanos) {
    if (feed.savedIndex >= successor.index) {
      isSuccessorTold = true;
      tellToStand(feed.peer, nowNanos);
    } else if (!isSuccessorToldEarly && feed.hasSent(successor.index)) {
      isSuccessorToldEarly = true;
      var last = new Position(log.outline.termAt(successor.index), successor.index);
      Call.Builder word = seat.newCall(Call.Kind.STAND_NOW).setPrevious(last.toLogEnd());
      seat.mail().call(feed.peer, word.setHasEntries(true), nowNanos);
    }
  }

  /** An earlier term's entry may yet be replaced, however many have it. */
  private boolean isOfThisTerm(long index) {
    return index >= firstIndex;
  }

  /** Nothing is withheld from a voter, so this never holds up a commit. */
  private long lastIndexFor(ReplicaId peer) {
    return voters().include(peer)
        ? log.lastIndex()
        : log.outline.beforeVotersAfter(log.committedIndex());
  }

  long syncDelayNanos() {
    return Slack.syncDelayNanos(feeds.all, voters());
  }

  void close() {
    feeds.all.forEach(Feed::close);
  }

  private void updateFeeds(long nowNanos) {
    Set<ReplicaId> replicas = new LinkedHashSet<>((change == null ? voters() : change.joint).all());
    replicas.addAll(learners);
    feeds.keepFor(replicas, nowNanos);
  }

  private Voters voters() {
    return log.voters();
  }
}

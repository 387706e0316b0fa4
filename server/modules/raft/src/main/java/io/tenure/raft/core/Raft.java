package io.tenure.raft.core;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Calls.Checked;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One replica's Raft. Its methods only change its state, and what follows from them comes out at
 * the next {@link #flush}, so that many inputs share one write and one message.
 *
 * <p>It has no election timer and no opinion of its own disk. It stands only when it is asked to,
 * and whoever passes it calls can keep it from voting. One thread at a time may use it.
 */
public final class Raft {
  /** From {@link #flush}: only an input can give it more to do. */
  public static final long NEVER = Long.MAX_VALUE;

  public static final int BEATS_PER_ELECTION_TIMEOUT = 5;

  /**
   * Who a replica is.
   *
   * @param founders the voters for as long as the log names none
   * @param firstCallId random, so that a reply to an earlier start matches no call of this one
   */
  public record Identity(
      ReplicaId self, List<ReplicaId> founders, long electionNanos, long firstCallId) {}

  /**
   * What its disk has, all of it synced.
   *
   * @param log begins no later than just after the checkpoint. Raft takes it over.
   */
  public record Saved(Vote vote, Checkpoint checkpoint, Outline log) {}

  private final Seat seat;
  private final ReplicaLog log;
  private final Roles roles;
  private final Delivery delivery;

  public Raft(Identity id, Saved saved, Disk disk, Peers peers, Listener listener, long nowNanos) {
    log = new ReplicaLog(saved.log, saved.checkpoint, disk);
    var ballot = new Ballot(saved.vote, disk);
    var mail = new Mail(peers, id.firstCallId, nowNanos);
    seat = new Seat(id.self, id.electionNanos, ballot, log, mail, disk, peers);
    roles = new Roles(seat, id.founders);
    delivery = new Delivery(seat, listener);
    // The file with its term may have been lost.
    ballot.raiseTo(log.outline.end().term());
  }

  /** Puts out all that is due. Returns how soon it must be called again if nothing happens. */
  public long flush(long nowNanos) {
    seat.ballot().save();
    if (!seat.ballot().isSaved()) {
      return NEVER;
    }
    Leading leading = roles.leading;
    long waitNanos = leading == null ? NEVER : leading.advance(nowNanos);
    if (roles.following != null) {
      roles.following.acknowledge(nowNanos);
    }
    seat.mail().send();
    log.write(syncDelayNanos());
    delivery.deliver(roles);
    return waitNanos;
  }

  private long syncDelayNanos() {
    if (roles.leading != null) {
      return roles.leading.syncDelayNanos();
    }
    return roles.following == null ? 0 : roles.following.takeSyncDelayNanos();
  }

  /** How long a proposal can wait without making its commit much slower. Only a leader knows. */
  public long patienceNanos() {
    return roles.leading == null ? 0 : roles.leading.syncDelayNanos() / 2;
  }

  /** To be called {@link #BEATS_PER_ELECTION_TIMEOUT} times a time-out, unless it is a follower. */
  public void beat(long nowNanos) {
    roles.beat(nowNanos);
  }

  // Messages.

  /**
   * Returns whether it agrees. If it does not agree to an offer, and {@link #follows} the sender,
   * it needs that checkpoint.
   */
  public boolean called(ReplicaId sender, Checked checked, long nowNanos) {
    return switch (checked.call().getKind()) {
      case HEARTBEAT, APPEND, INSTALL_CHECKPOINT ->
          roles.tryToFollow(sender, checked.call()) && roles.following.take(checked, nowNanos);
      case PRE_VOTE -> roles.askedForPreVote(sender, checked);
      case VOTE -> roles.askedForVote(sender, checked);
      case STAND_NOW -> roles.toldToStand(checked.call(), nowNanos);
      default -> false;
    };
  }

  /** Says no to a request for a vote or a pre-vote, without heeding it in any way. */
  public void refuse(ReplicaId sender, Call call) {
    roles.refuse(sender, call);
  }

  /** Returns false if the reply is to no call of this start. */
  public boolean replied(ReplicaId sender, Reply reply, long nowNanos) {
    if (!seat.mail().isToThisStart(reply) || !Calls.isPossible(reply)) {
      return false;
    }
    boolean agrees = reply.getVerdict() == Reply.Verdict.YES;
    if (reply.getKind() == Call.Kind.PRE_VOTE && agrees) {
      roles.preVoteGranted(sender, reply, nowNanos);
    } else if (reply.getTerm() > term()) {
      roles.stepDown(reply.getTerm());
    } else if (reply.getKind() == Call.Kind.VOTE && agrees) {
      roles.voteGranted(sender, reply, nowNanos);
    } else if (isAboutTheLog(reply.getKind()) && feedOf(sender) != null) {
      feedOf(sender).replied(reply, nowNanos);
    }
    return true;
  }

  /** Whether only a leader makes such calls, to pass its log on. */
  public static boolean isAboutTheLog(Call.Kind kind) {
    return kind == Call.Kind.APPEND
        || kind == Call.Kind.HEARTBEAT
        || kind == Call.Kind.INSTALL_CHECKPOINT;
  }

  /** When the call was made that this reply is to. */
  public long askedNanos(Reply reply) {
    return seat.mail().askedNanos(reply);
  }

  /** What was on its way to this node will not be answered. */
  public void linkLost(String node) {
    if (roles.leading != null) {
      roles.leading.feeds.all.stream()
          .filter(it -> it.peer.node().equals(node))
          .forEach(Feed::pause);
    }
  }

  // The disk.

  public void voteSaved(Vote vote) {
    seat.ballot().saved(vote);
  }

  public void synced(Disk.Sync sync) {
    log.synced(sync);
  }

  public void entriesRead(Disk.Read read, List<Entry> entries, long nowNanos) {
    if (feedOf(read.peer()) != null) {
      feedOf(read.peer()).entriesRead(read, entries, nowNanos);
    }
  }

  /**
   * The machine has reached this checkpoint, which is safe on disk. One that came from a peer
   * replaces the log, unless the log leads up to it. The replica must not have stood or taken
   * entries since it chose to install that.
   */
  public void checkpointed(Checkpoint checkpoint) {
    log.checkpointed(checkpoint);
  }

  /** Lets go of the entries that can be read from the disk. */
  public void freeMemory() {
    log.tail.shrinkTo(0, log.syncedIndex());
  }

  // What a replica that does not lead can be told.

  public void askForPreVotes(long nowNanos) {
    roles.askForPreVotes(nowNanos);
  }

  /** Until it hears from a leader again, it grants pre-votes. */
  public void forgetLeader() {
    roles.following = null;
  }

  /** Becomes a follower without a leader, in this term or its own if that is higher. */
  public void stepDown(long term) {
    roles.stepDown(term);
  }

  /**
   * Makes a follower without a leader stand among these voters, whatever its log says. If it is
   * elected, its first entry names them. Returns whether anything changed.
   */
  public boolean overrideVoters(Voters voters) {
    return roles.tryToOverride(voters);
  }

  /**
   * For a follower without a leader. The entry before these must match, and any that conflict are
   * replaced. Nobody is sent an acknowledgement.
   */
  public void appendWithoutLeader(List<Entry> entries) {
    if (!isFollower() || knowsLeader()) {
      throw new IllegalStateException("only a follower without a leader may borrow entries");
    }
    log.merge(entries);
    roles.stepDown(log.outline.end().term());
  }

  // What a leader can be told. Any other replica ignores it.

  /** Returns the entry's index, or 0 unless it {@link #leads} that term. */
  public long propose(long term, ByteString data) {
    return leads() && term == term() ? roles.leading.propose(data) : 0;
  }

  /** These get the log for the rest of this term. Nothing counts their votes or their answers. */
  public void setLearners(List<ReplicaId> learners, long nowNanos) {
    if (roles.leading != null) {
      roles.leading.setLearners(learners, nowNanos);
    }
  }

  /** Returns whether it has begun. The leader must be among the voters. See {@link VoterChange}. */
  public boolean changeVoters(List<ReplicaId> voters, long nowNanos) {
    return leads() && roles.leading.changeVoters(voters, nowNanos);
  }

  /** Does nothing once the newcomers have caught up. */
  public void callOffChange(long nowNanos) {
    if (leads()) {
      roles.leading.callOffChange(nowNanos);
    }
  }

  /**
   * Takes no more proposals, and tells the voter to stand once it has the whole log. After an
   * election time-out it leads on. Returns whether it has begun.
   */
  public boolean handOverTo(ReplicaId voter, long nowNanos) {
    return leads() && roles.leading.handOverTo(voter, nowNanos);
  }

  /** The same for a leader that has no proposals to hold back, since it does not serve yet. */
  public boolean urgeToStand(ReplicaId voter, long nowNanos) {
    return leads() && roles.leading.urgeToStand(voter, nowNanos);
  }

  /**
   * The last call. A leader tells a voter to stand, which promises nothing, so it may do so even
   * after its disk has failed. Nothing else comes out.
   */
  public void close(long nowNanos) {
    seat.mail().discard();
    if (roles.leading != null) {
      roles.leading.urgeAnyToStand(nowNanos);
      seat.mail().send();
    }
    roles.stepDown(term());
  }

  // Its state.

  /** It may not be on disk yet. */
  public long term() {
    return seat.ballot().term();
  }

  /** False while it is handing over. */
  public boolean leads() {
    return roles.leading != null && !roles.leading.isShut();
  }

  public boolean isFollower() {
    return roles.isFollower();
  }

  public boolean isCandidate() {
    return roles.election != null;
  }

  public boolean knowsLeader() {
    return roles.following != null || roles.leading != null;
  }

  public boolean follows(ReplicaId leader, long term) {
    return roles.following != null && roles.following.leader.equals(leader) && term == term();
  }

  /** Among the voters with which it would stand. */
  public boolean isPartialVoter() {
    return roles.voters().includePartly(seat.self());
  }

  /** What a leader is changing the voters to. */
  public Optional<List<ReplicaId>> changingTo() {
    return roles.leading == null ? Optional.empty() : roles.leading.changingTo();
  }

  /** How much of the log each of a leader's peers is known to have saved. */
  public Map<ReplicaId, Long> savedByPeers() {
    Map<ReplicaId, Long> saved = new HashMap<>();
    if (roles.leading != null) {
      roles.leading.feeds.all.forEach(feed -> saved.put(feed.peer, feed.savedIndex));
    }
    return saved;
  }

  /** About the least that a leader has lately seen. 0 if it has not timed this peer. */
  public long roundTripNanos(ReplicaId peer) {
    return feedOf(peer) == null ? 0 : feedOf(peer).roundTripNanos;
  }

  /** It includes the entries that are not on disk yet, since a peer may have acknowledged them. */
  public Outline log() {
    return log.outline;
  }

  public Checkpoint checkpoint() {
    return log.checkpoint();
  }

  public long syncedIndex() {
    return log.syncedIndex();
  }

  /** A restart forgets all beyond the checkpoint. */
  public long committedIndex() {
    return log.committedIndex();
  }

  /** Of the entries that it has in memory. */
  public long heldBytes() {
    return log.tail.heldBytes();
  }

  private Feed feedOf(ReplicaId peer) {
    return roles.leading == null ? null : roles.leading.feeds.of(peer);
  }
}

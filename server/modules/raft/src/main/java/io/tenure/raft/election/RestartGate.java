package io.tenure.raft.election;

import static java.util.stream.Collectors.joining;

import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.Testimony.Hearsay;
import io.tenure.wire.RaftMessage.Loan;
import io.tenure.wire.Terms;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps a replica whose disk may be old or empty from breaking a promise that it has forgotten.
 *
 * <p>Raft assumes that a replica remembers its votes and the entries that it acknowledged. A disk
 * that was rolled back looks just like one that was not, so every start is suspect. Whatever this
 * replica helped to decide, it decided in a quorum; so once it has heard from somebody in every
 * quorum that it could have been part of, it knows a term and a log position at least as high as
 * any that it forgot. It then never votes in that term or below, and backs no log older than that
 * position, the <em>floor</em>.
 *
 * <p>That somebody must remember. A peer that is through its own gate and at its floor does, and is
 * called a <em>witness</em>. If some quorum has no witness, all of it may have forgotten, and not
 * even the voters that its logs name can be trusted. The gate then hears from every replica that
 * the cluster map lets vote, and has the coordinators confirm that map. It stays shut if the
 * answers show that committed entries may be missing from all those logs. A replica that is not at
 * its floor yet passes on what it has heard, since those who told it may forget.
 *
 * <p>A peer's word counts only under its {@link ReplicaId}. A node that has deleted its replica and
 * been given another is a stranger to the quorums that the first was in.
 *
 * <p>There is one gate for each start. It does no I/O and reads no clock. {@code
 * testing/models/restart.pml} and {@code testing/models/moves.pml} check its rules.
 */
public final class RestartGate {
  /**
   * What a replica says of itself.
   *
   * @param voters the latest in its log, or the map's members if its log is empty
   * @param oldVoters not empty while the voters are changing
   */
  public record Standing(
      long term, Position log, List<ReplicaId> voters, List<ReplicaId> oldVoters) {}

  /**
   * A peer is not given up on, even at an operator's word, before so many probes went unanswered.
   */
  static final int PATIENCE_PROBES = 5;

  /**
   * Nor is a log that was set aside, even if no peer that has answered can use it, before so many
   * probes. A silent one may yet answer.
   */
  static final int LENDING_GRACE_PROBES = 40;

  /**
   * While a peer may be able to use that log, only a further word gives it up. That counts once the
   * lending has got no further for so many probes, or about a minute, after the first.
   */
  static final int LENDING_PATIENCE_PROBES = 240;

  /**
   * A quorum that has forgotten may have had a leader whose entries only a learner still has. Its
   * term must not be used again, or that learner would take another leader's entries for the same.
   */
  private static final long TERMS_SKIPPED_WITHOUT_WITNESSES = 1000;

  /** What keeps a round of probes from setting the floor. */
  private enum Obstacle {
    SILENT_VOTERS,
    SILENT_MEMBERS,
    EMPTIED_QUORUM,
    LENDING,
    UNCOUNTED_COPY,
    COMMITTED_ENTRIES_MISSING,
    EMPTIED_BELOW_THE_THIRD,
    EMPTIED_BELOW_A_FLOOR,
    UNCONFIRMED_MAP,
    NONE
  }

  private final ReplicaId self;
  private final Set<ReplicaId> known = new TreeSet<>();
  private final Set<ReplicaId> excused = new TreeSet<>();

  /** A restart voids a peer's answers, but the operator's last word was not about that peer. */
  private final Set<ReplicaId> presentSinceVouch = new TreeSet<>();

  /** The nodes that the operator has named in this round. */
  private final Set<String> nodesGivenUp = new TreeSet<>();

  private ProbeRound round;
  private UncountedCopies copies = new UncountedCopies();
  private Placement placement;
  private Testimony own;
  private long nonce;
  private int probesThisRound;
  private List<Position> lastLogs = List.of();
  private int probesWithoutProgress;
  private long highestTerm;
  private long committedIndex;
  private long committedTerm;

  /**
   * The highest log's term when every member had answered, or -1 until then. Peers that skip terms
   * thus agree on where to, and the last one in does not depose the leader that the others chose.
   */
  private long logTermAtFirstHearing = -1;

  private boolean vouched;
  private boolean isLendingGivenUp;
  private boolean admitted;
  private boolean wasOpenedByOperator;
  private Position floor = Position.EMPTY;

  /** Where its own log ended when that reached the floor, or -1 until then. */
  private long indexAtFloor = -1;

  /** Who had the floor in the last complete round, unless one was fit to supply it. For status. */
  private List<ReplicaId> doubtfulHolders = List.of();

  /**
   * Starts shut.
   *
   * @param nonce random, so that an answer to an earlier start cannot pass for one to this
   */
  public RestartGate(ReplicaId self, long nonce, Placement placement, Testimony own) {
    this.self = self;
    this.nonce = nonce;
    this.round = new ProbeRound(self, own, placement.possibleVoters());
    update(placement, own);
  }

  /** Notes what the map and this replica itself now say. */
  public void update(Placement placement, Testimony own) {
    this.placement = placement;
    this.own = own;
    round.update(own, placement.possibleVoters());
    known.addAll(placement.replicas());
    note(own);
  }

  /** Notes a peer's answer to a probe that carried this nonce. */
  public void heard(ReplicaId peer, long nonce, Testimony testimony) {
    if (nonce == this.nonce && isProbing() && !peer.equals(self)) {
      // It is not gone after all, and later rounds must not lower the floor without it.
      excused.remove(peer);
      presentSinceVouch.add(peer);
      round.add(peer, testimony);
      copies.heard(peer, testimony, probesThisRound);
      note(testimony);
    }
  }

  /** Some replica is getting further with a log that it has set aside, though no log shows it. */
  public void lendingGoesOn() {
    probesWithoutProgress = 0;
  }

  /**
   * Returns whether to ask the coordinators for their map now. Ask only once the last question has
   * been {@linkplain #mapConfirmed answered}.
   */
  public boolean askForMap() {
    boolean isDue = isProbing() && obstacle() == Obstacle.UNCONFIRMED_MAP;
    if (isDue) {
      round.askedForMap();
    }
    return isDue;
  }

  /** The map of the last {@link #update} was the coordinators' at some time since the question. */
  public void mapConfirmed() {
    round.mapConfirmed();
    advance();
  }

  /** The silent nodes whose copies an operator's word would now give up. */
  public List<String> nodesAtStake() {
    if (!isHeldBack()) {
      return List.of();
    }
    Stream<ReplicaId> unheard =
        known.stream().filter(peer -> !round.hasHeard(peer) && !excused.contains(peer));
    return Stream.concat(unheard, awaitedAndFallenSilent())
        .map(ReplicaId::node)
        .filter(node -> !node.equals(self.node()))
        .distinct()
        .sorted()
        .toList();
  }

  /** The peers that answered in this round, for which an earlier word is still waiting. */
  private Stream<ReplicaId> awaitedAndFallenSilent() {
    Stream<ReplicaId> awaited = Stream.empty();
    if (obstacle() == Obstacle.UNCOUNTED_COPY) {
      awaited = copies.highestToWaitFor(round).map(UncountedCopies.Copy::holder).stream();
    } else if (obstacle() == Obstacle.LENDING && hasLendingStalled()) {
      awaited = Stream.concat(round.lenders().stream(), round.borrowers().stream());
    }
    return awaited.filter(peer -> copies.hasFallenSilent(peer, probesThisRound));
  }

  private boolean isHeldBack() {
    return !admitted || (isProbing() && isOverdue());
  }

  /**
   * Goes on with the peers that answer, and with what they have. It does nothing unless the
   * operator has named all the {@link #nodesAtStake}, and it never passes over a node that was not
   * named.
   *
   * @return whether the replica was held back, and has taken the word
   */
  public boolean vouch(Set<String> givenUp) {
    if (!givenUp.containsAll(nodesAtStake())) {
      return false;
    }
    boolean heldBack = isHeldBack();
    if (heldBack) {
      nodesGivenUp.addAll(givenUp);
    }
    if (!vouched) {
      probesWithoutProgress = 0;
    }
    isLendingGivenUp |= obstacle() == Obstacle.LENDING && hasLendingStalled();
    if (obstacle() == Obstacle.UNCOUNTED_COPY) {
      copies
          .highestToWaitFor(round)
          .filter(copy -> copy.isSilentAt(probesThisRound))
          .ifPresent(copies::giveUp);
    }
    vouched |= heldBack;
    presentSinceVouch.retainAll(round.peersHeard());
    advance();
    return heldBack;
  }

  /**
   * What to ask of this node, if an operator's word is waiting for its log. That goes to the voter
   * with the highest log, which is the likeliest to meet it.
   */
  public Optional<Loan> loanToAskOf(String node) {
    if (!vouched || !isProbing() || obstacle() != Obstacle.UNCOUNTED_COPY) {
      return Optional.empty();
    }
    Map.Entry<ReplicaId, Testimony> borrower = round.highestVoter();
    return copies
        .highestToWaitFor(round)
        .filter(copy -> copy.holder().node().equals(node))
        .map(
            _ ->
                Loan.newBuilder()
                    .setBorrower(borrower.getKey().toString())
                    .setLogEnd(borrower.getValue().standing().log().toLogEnd())
                    .setCommittedIndex(borrower.getValue().committedIndex())
                    .build());
  }

  /** The peers that an operator has given up, for as long as this replica is below its floor. */
  public List<ReplicaId> givenUp() {
    return admitted && isProbing()
        ? excused.stream().filter(peer -> !peer.equals(self)).toList()
        : List.of();
  }

  public long nonce() {
    return nonce;
  }

  /** Whom to probe now, with {@link #nonce}. Ask at a steady pace; at the floor it is nobody. */
  public List<ReplicaId> nextProbes() {
    advance();
    if (!isProbing()) {
      return List.of();
    }
    probesThisRound++;
    probesWithoutProgress++;
    return known.stream().filter(peer -> !peer.equals(self)).toList();
  }

  /** Whether it may send and take Raft messages, once it has saved {@link #fencedTerm}. */
  public boolean isAdmitted() {
    return admitted;
  }

  /** Whether an operator has given up on whatever this replica's disk may have lost. */
  public boolean wasOpenedByOperator() {
    return wasOpenedByOperator;
  }

  /** The highest term in which it may have voted before this start, or that a vouch has skipped. */
  public long fencedTerm() {
    return highestTerm;
  }

  /** What the log of an admitted replica has yet to reach. Empty once it has. */
  public Position floor() {
    return floor;
  }

  /**
   * Whether the disk has all that the log has up to the floor. The log reaches the floor in memory,
   * and a loss of power could still take that back.
   */
  public boolean isFloorSynced(long syncedIndex, long lastIndex) {
    return syncedIndex >= Math.min(mayStand() ? indexAtFloor : floor.index(), lastIndex);
  }

  /** What to pass on in answers until it {@link #mayStand}, since its own log does not show it. */
  public Hearsay hearsay() {
    return new Hearsay(committed(), floor);
  }

  private Position committed() {
    return new Position(committedTerm, committedIndex);
  }

  /** Whether Raft may consider this request for a vote or a pre-vote. */
  public boolean mayVote(long term, Position candidate) {
    return admitted && term > highestTerm && !candidate.isBelow(floor);
  }

  /** Standing is a vote for its own log. */
  public boolean mayStand() {
    return admitted && floor.equals(Position.EMPTY);
  }

  /**
   * Whether any log that was set aside may be needed: it waits for emptied voters, or for silent
   * ones that an operator may give up.
   */
  public boolean waitsForLostLogs() {
    return isProbing()
        && (obstacle() == Obstacle.EMPTIED_QUORUM || (isOverdue() && !round.hasWitnesses()));
  }

  /** What keeps it from being a full voter; empty if nothing does. */
  public Optional<String> waitingFor() {
    if (mayStand()) {
      return Optional.empty();
    }
    String catchingUp = "Catching up to index %d".formatted(floor.index());
    if (!admitted) {
      return Optional.of(describe(obstacle()));
    } else if (!isOverdue()) {
      return Optional.of(catchingUp + (doubtfulHolders.isEmpty() ? "." : describeHolders()));
    } else if (obstacle() != Obstacle.SILENT_VOTERS) {
      return Optional.of(catchingUp + ", which no voter has any more. " + describe(obstacle()));
    }
    return Optional.of(
        catchingUp
            + ", which perhaps only %s can supply. If a peer is gone for good,"
                .formatted(nodesOf(silentVoters()))
            + " run ./tenure vouch to go on without what only it had.");
  }

  private String describeHolders() {
    return ", which only %s can supply. If this lasts, vouch there too if its status asks for that,"
            .formatted(nodesOf(doubtfulHolders))
        + " and start every voter that is down.";
  }

  private String describe(Obstacle obstacle) {
    String orVouch = " gone for good and this disk is current, run ./tenure vouch.";
    return switch (obstacle) {
      case SILENT_VOTERS ->
          "Waiting to hear from %s, in case this disk is old. If a peer is%s"
              .formatted(nodesOf(silentVoters()), orVouch);
      case SILENT_MEMBERS ->
          "Waiting to hear from %s, because most of the voters have restarted, and their disks may"
                  .formatted(nodesOf(silentMembers()))
              + " all be old. Bring it back. If it is"
              + orVouch;
      case EMPTIED_QUORUM ->
          areAllLogsEmpty()
              ? "The group has held data, but every replica's disk is empty. Restore them, or run"
                  + " ./tenure vouch to start again with nothing."
              : describeEmptiedQuorum();
      case EMPTIED_BELOW_THE_THIRD -> describeEmptied(round.emptiedBelowTheThird());
      case EMPTIED_BELOW_A_FLOOR -> describeEmptied(round.emptiedBelowAFloor(floor));
      case LENDING -> describeLending();
      case UNCOUNTED_COPY -> describe(copies.highestToWaitFor(round).orElseThrow());
      case COMMITTED_ENTRIES_MISSING ->
          "Entries up to index %d were committed, but no voter's disk has them all. Restart a voter"
                  .formatted(committedIndex)
              + " with a newer disk. If there is none, run ./tenure vouch to go on without them.";
      case UNCONFIRMED_MAP ->
          "Waiting for the coordinators to confirm the cluster map, because most of the voters have"
              + " restarted. Bring the coordinators back. If they are"
              + orVouch;
      case NONE -> "";
    };
  }

  private String describe(UncountedCopies.Copy copy) {
    String waiting =
        "Not going on, because %s has entries up to index %d that no voter has. If this lasts, it"
                .formatted(copy.holder().node(), copy.log().index())
            + " cannot pass them on. To keep them, copy its folder of this group to a voter: see"
            + " docs/failures.md.";
    return copy.isSilentAt(probesThisRound)
        ? waiting + " That node is silent now. To lose them, run ./tenure vouch again."
        : waiting + " To lose them, stop that node, and vouch again once this asks for it.";
  }

  private String describeLending() {
    String waiting =
        "Going on once the entries that %s set aside have been passed on, as far as they can be."
            .formatted(nodesOf(round.lenders()));
    return hasLendingStalled()
        ? waiting
            + " None has reached %s for a minute. Check those nodes and the links between them."
                .formatted(nodesOf(round.borrowers()))
            + " If one is gone for good, run ./tenure vouch again to lose the rest of the entries."
        : waiting;
  }

  private boolean isLending() {
    return !isLendingGivenUp
        && !round.lenders().isEmpty()
        && (probesWithoutProgress <= LENDING_GRACE_PROBES || !round.borrowers().isEmpty());
  }

  private boolean hasLendingStalled() {
    return probesWithoutProgress > LENDING_PATIENCE_PROBES;
  }

  /** A voter that has set only the end of its log aside did not start empty. */
  private String describeEmptiedQuorum() {
    return round.logs().contains(Position.EMPTY) || round.doVotersReach(committed())
        ? describeEmptied(round.emptiedQuorum())
        : describe(Obstacle.COMMITTED_ENTRIES_MISSING);
  }

  private static String describeEmptied(List<ReplicaId> voters) {
    return "Waiting for the disks of %s, which started empty and may have had the only copies of"
            .formatted(nodesOf(voters))
        + " some writes. Restart one of them with its data. If that is gone for good, run"
        + " ./tenure vouch to go on with what is left.";
  }

  private static String nodesOf(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::node).collect(joining(" and "));
  }

  private boolean isProbing() {
    return !mayStand();
  }

  private boolean isOverdue() {
    return probesThisRound > PATIENCE_PROBES;
  }

  private void note(Testimony testimony) {
    known.addAll(testimony.standing().voters);
    known.addAll(testimony.standing().oldVoters);
    Position heard = testimony.hearsay().committed();
    committedIndex = Math.max(committedIndex, Math.max(testimony.committedIndex(), heard.index()));
    committedTerm = Math.max(committedTerm, Math.max(testimony.committedTerm(), heard.term()));
    if (!admitted) {
      highestTerm = Math.max(highestTerm, testimony.standing().term);
    }
    advance();
  }

  private void advance() {
    if (!round.logs().equals(lastLogs)) {
      lastLogs = round.logs();
      probesWithoutProgress = 0;
    }
    if (vouched && isOverdue()) {
      // A log may name a former replica on this very node, which nobody could be asked to give up.
      known.stream()
          .filter(peer -> !presentSinceVouch.contains(peer))
          .filter(peer -> nodesGivenUp.contains(peer.node()) || peer.node().equals(self.node()))
          .forEach(excused::add);
    }
    if (!members().allMatch(member -> member.equals(self) || round.hasHeard(member))) {
      logTermAtFirstHearing = -1;
    } else if (logTermAtFirstHearing < 0) {
      logTermAtFirstHearing = round.highest().log.term();
    }
    if (isProbing()) {
      // Each complete round is safe by itself, so the lowest will do. A floor that was only ever in
      // the memory of a peer that has since crashed would otherwise bar every candidate for good.
      Position highest = round.highestAmongVoters();
      if (admitted && !highest.isBelow(floor) && silentVoters().isEmpty()) {
        beginRound();
      } else if (obstacle() == Obstacle.NONE) {
        setFloor(highest);
        beginRound();
      }
    }
    if (!own.standing().log.isBelow(floor)) {
      // From here on its own log holds all that it may have acknowledged, as Raft expects.
      floor = Position.EMPTY;
      if (admitted && indexAtFloor < 0) {
        indexAtFloor = own.standing().log.index();
      }
    }
  }

  private void setFloor(Position highest) {
    if (!admitted && hasHeldData() && !round.hasWitnesses()) {
      highestTerm = Math.max(highestTerm, logTermAtFirstHearing + TERMS_SKIPPED_WITHOUT_WITNESSES);
    }
    if (vouched && (!admitted || highest.isBelow(floor))) {
      wasOpenedByOperator |= !admitted;
      // The map may know of an earlier vouch that this disk has missed.
      highestTerm = Math.max(highestTerm, placement.roundedTerm());
      highestTerm += Terms.SKIPPED_BY_VOUCH + Math.floorMod(nonce, Terms.SKIPPED_BY_VOUCH);
    }
    // Entries that an operator has given up must not hold back the peers that restart later.
    committedIndex = Math.min(committedIndex, highest.index());
    committedTerm = Math.min(committedTerm, highest.term());
    floor = highest;
    admitted = true;
  }

  private void beginRound() {
    doubtfulHolders = round.doubtfulHoldersOf(floor);
    round = new ProbeRound(self, own, placement.possibleVoters());
    copies = new UncountedCopies();
    nonce++;
    probesThisRound = 0;
    vouched = false;
    nodesGivenUp.clear();
    isLendingGivenUp = false;
  }

  private Obstacle obstacle() {
    if (!silentVoters().isEmpty()) {
      return Obstacle.SILENT_VOTERS;
    } else if (round.hasWitnesses()) {
      return Obstacle.NONE;
    } else if (!silentMembers().isEmpty()) {
      return Obstacle.SILENT_MEMBERS;
    } else if (vouched && isLending()) {
      return Obstacle.LENDING;
    } else if (vouched) {
      return copies.highestToWaitFor(round).isPresent() ? Obstacle.UNCOUNTED_COPY : Obstacle.NONE;
    } else if (hasHeldData() && (areAllLogsEmpty() || !round.emptiedQuorum().isEmpty())) {
      return Obstacle.EMPTIED_QUORUM;
    } else if (!round.doVotersReach(committed())) {
      return Obstacle.COMMITTED_ENTRIES_MISSING;
    } else if (!round.emptiedBelowTheThird().isEmpty()) {
      return Obstacle.EMPTIED_BELOW_THE_THIRD;
    } else if (!round.emptiedBelowAFloor(floor).isEmpty()) {
      return Obstacle.EMPTIED_BELOW_A_FLOOR;
    }
    return members().filter(round::hasHeard).allMatch(round::isMapConfirmedAfterHearing)
        ? Obstacle.NONE
        : Obstacle.UNCONFIRMED_MAP;
  }

  private boolean hasHeldData() {
    return placement.founded() || !areAllLogsEmpty();
  }

  private boolean areAllLogsEmpty() {
    return round.highest().log.equals(Position.EMPTY);
  }

  /** The unheard voters of each set in which they, with this replica, could have been a quorum. */
  private List<ReplicaId> silentVoters() {
    return round.quorumWithSelf(this::isSilent);
  }

  private List<ReplicaId> silentMembers() {
    return members().filter(this::isSilent).distinct().sorted().toList();
  }

  private Stream<ReplicaId> members() {
    return placement.possibleVoters().stream();
  }

  private boolean isSilent(ReplicaId peer) {
    return !peer.equals(self) && !round.counts(peer) && !excused.contains(peer);
  }
}

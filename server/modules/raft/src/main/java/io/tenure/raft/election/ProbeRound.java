package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.Testimony.Memory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The answers that a {@link RestartGate} has had to one round of probes, and what they show. The
 * voters are those of the highest log, since an old disk also names old peers.
 */
final class ProbeRound {
  private final ReplicaId self;
  private final Map<ReplicaId, Testimony> heard = new TreeMap<>();
  private final Set<ReplicaId> heardBeforeAskingForMap = new HashSet<>();
  private Testimony own;

  /** By the map, including any that is on its way in or out. */
  private List<ReplicaId> possibleVoters;

  private boolean isMapConfirmed;

  ProbeRound(ReplicaId self, Testimony own, List<ReplicaId> possibleVoters) {
    this.possibleVoters = possibleVoters;
    this.self = self;
    this.own = own;
  }

  /** Drops the answers that came from, or went to, an incarnation that has been superseded. */
  void update(Testimony own, List<ReplicaId> possibleVoters) {
    this.own = own;
    this.possibleVoters = possibleVoters;
    heard
        .entrySet()
        .removeIf(
            it ->
                !it.getValue().agreesWith(own, it.getKey())
                    || !it.getValue().agreesWith(own, self));
    heardBeforeAskingForMap.retainAll(heard.keySet());
  }

  void add(ReplicaId peer, Testimony testimony) {
    heard.put(peer, testimony);
  }

  boolean hasHeard(ReplicaId peer) {
    return heard.containsKey(peer);
  }

  /** Whether the peer has answered, and goes by the same incarnations of the voters as we do. */
  boolean counts(ReplicaId peer) {
    return hasHeard(peer)
        && voters()
            .filter(this::hasHeard)
            .allMatch(voter -> heard.get(peer).agreesWith(own, voter));
  }

  void askedForMap() {
    heardBeforeAskingForMap.addAll(heard.keySet());
    isMapConfirmed = false;
  }

  void mapConfirmed() {
    isMapConfirmed = true;
  }

  /** A map that was confirmed before a peer answered may have been out of date by then. */
  boolean isMapConfirmedAfterHearing(ReplicaId peer) {
    return isMapConfirmed && heardBeforeAskingForMap.contains(peer);
  }

  /** The chosen voters of each set in which they, with this replica, could have been a quorum. */
  List<ReplicaId> quorumWithSelf(Predicate<ReplicaId> isChosen) {
    return quorumOf(isChosen.or(self::equals)).stream().filter(it -> !it.equals(self)).toList();
  }

  /** Whether every quorum has a peer in it that cannot have forgotten anything. */
  boolean hasWitnesses() {
    return quorumOf(voter -> !counts(voter) || heard.get(voter).memory() != Memory.COMPLETE)
        .isEmpty();
  }

  /**
   * The voters that are known to have lost logs that no other may match, if they are a quorum. One
   * that has set a higher log aside counts by itself, since the rest of its quorum may be old.
   */
  List<ReplicaId> emptiedQuorum() {
    Position highest = highestAmongVoters();
    List<ReplicaId> quorum = quorumOf(voter -> says(voter, it -> it.mayHaveLostMoreThan(highest)));
    return quorum.isEmpty() ? lenders() : quorum;
  }

  /**
   * Those that have set a log aside which is higher than every voter's. Such a log may have the
   * only entry that makes its replica a voter.
   */
  List<ReplicaId> lenders() {
    Position highest = highestAmongVoters();
    return votersByLogOrMap()
        .filter(replica -> says(replica, it -> it.canLendTo(highest)))
        .toList();
  }

  /** The replicas whose logs one of the {@link #lenders} may yet take further. */
  List<ReplicaId> borrowers() {
    List<ReplicaId> lenders = lenders();
    return votersByLogOrMap()
        .filter(replica -> lenders.stream().anyMatch(lender -> mayYetLend(lender, replica)))
        .toList();
  }

  private boolean mayYetLend(ReplicaId lender, ReplicaId borrower) {
    return !lender.equals(borrower)
        && says(borrower, theirs -> says(lender, it -> it.mayYetExtend(theirs.standing().log())));
  }

  Set<ReplicaId> peersHeard() {
    return heard.keySet();
  }

  /** Where its own log ends, and each of those that it has heard of. */
  List<Position> logs() {
    return Stream.concat(Stream.of(own), heard.values().stream())
        .map(it -> it.standing().log())
        .toList();
  }

  /**
   * Only voters' copies count toward a commit. A learner may hold entries that every voter has
   * lost, and it cannot stand, so a floor that it set could never be reached. Beside a {@link
   * ForgetfulPair}, every possible voter can stand, and counts as a voter here.
   */
  Position highestAmongVoters() {
    return highestVoter().getValue().standing().log();
  }

  /** Who has the log that is {@link #highestAmongVoters}. This replica wins a tie. */
  Map.Entry<ReplicaId, Testimony> highestVoter() {
    return (hasForgetfulPair() ? votersByLogOrMap() : voters())
        .filter(this::hasHeard)
        .map(replica -> Map.entry(replica, heard.get(replica)))
        .reduce(
            Map.entry(self, own),
            (one, other) ->
                one.getValue().standing().log().isBelow(other.getValue().standing().log())
                    ? other
                    : one);
  }

  /**
   * Whether the voters' disks may have the entries up to one that is known to be committed. If not,
   * they have all forgotten. A log of an earlier term lacks that entry, however long it is.
   *
   * <p>Beside a forgetful pair, a voter must have had it, at least in a log that it has set aside.
   * The log of a member without a vote is no remedy, because commits have not waited for it.
   */
  boolean doVotersReach(Position committed) {
    Predicate<Position> reaches =
        log -> log.term() >= committed.term() && log.index() >= committed.index();
    return reaches.test(highestAmongVoters()) && (!hasForgetfulPair() || hasAnyVoterHad(reaches));
  }

  /**
   * The emptied ones of only two voters, whose third member has more than either of them. The third
   * may have forgotten that those entries were committed, so the other voter may be old.
   */
  List<ReplicaId> emptiedBelowTheThird() {
    Position highest = highestAmongVoters();
    return voters().count() == 2
            && hasForgetfulPair()
            && !hasAnyVoterHad(log -> !log.isBelow(highest))
        ? voters().filter(voter -> says(voter, it -> it.memory() == Memory.EMPTIED)).toList()
        : List.of();
  }

  /**
   * The emptied voters, if no voter's log reaches another voter's floor any more. That voter may
   * have acknowledged those entries before it restarted, and an emptied one may have had the other
   * copy.
   */
  List<ReplicaId> emptiedBelowAFloor(Position ownFloor) {
    Position highest = highestAmongVoters();
    Predicate<ReplicaId> hasLostFloor =
        voter ->
            voter.equals(self)
                ? highest.isBelow(ownFloor)
                : says(voter, it -> highest.isBelow(it.hearsay().floor()));
    return voters()
        .distinct()
        .filter(voter -> says(voter, it -> it.mayHaveLostMoreThan(highest)))
        .filter(emptied -> voters().anyMatch(hasLostFloor.and(other -> !other.equals(emptied))))
        .toList();
  }

  private boolean hasAnyVoterHad(Predicate<Position> log) {
    Predicate<Testimony> hasHad =
        it -> log.test(it.standing().log()) || it.lendsUpTo().filter(log).isPresent();
    return voters().anyMatch(voter -> says(voter, hasHad));
  }

  /** The peers that have this log or a higher one. Empty if a witness among the voters has it. */
  List<ReplicaId> doubtfulHoldersOf(Position log) {
    Predicate<Testimony> holds = it -> !it.standing().log().isBelow(log);
    Predicate<Testimony> canSupply = holds.and(it -> it.memory() == Memory.COMPLETE);
    return voters().anyMatch(voter -> says(voter, canSupply))
        ? List.of()
        : heard.keySet().stream().filter(peer -> says(peer, holds)).toList();
  }

  /** The map has no say in this, since it may change while the group has no leader. */
  private boolean hasForgetfulPair() {
    return highest().oldVoters().isEmpty()
        && !quorumOf(voter -> !says(voter, it -> it.memory() == Memory.COMPLETE)).isEmpty();
  }

  private Stream<ReplicaId> votersByLogOrMap() {
    return Stream.concat(voters(), possibleVoters.stream()).distinct();
  }

  /** Its own wins a tie, so that among empty logs it goes by its own map. */
  Standing highest() {
    return Stream.concat(Stream.of(own), heard.values().stream())
        .map(Testimony::standing)
        .max(Comparator.comparing(Standing::log))
        .orElseThrow();
  }

  private boolean says(ReplicaId replica, Predicate<Testimony> what) {
    Testimony testimony = replica.equals(self) ? own : heard.get(replica);
    return testimony != null && what.test(testimony);
  }

  private List<ReplicaId> quorumOf(Predicate<ReplicaId> isChosen) {
    Standing highest = highest();
    return Stream.of(highest.voters(), highest.oldVoters())
        .filter(voters -> voters.stream().filter(isChosen).count() > voters.size() / 2)
        .flatMap(voters -> voters.stream().filter(isChosen))
        .distinct()
        .sorted()
        .toList();
  }

  private Stream<ReplicaId> voters() {
    Standing highest = highest();
    return Stream.concat(highest.voters().stream(), highest.oldVoters().stream());
  }
}

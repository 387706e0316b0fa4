package io.tenure.raft.election;

import static java.util.stream.Collectors.joining;

import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import java.util.Comparator;
import java.util.HashMap;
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
 * <p>A peer's word counts only under its {@link ReplicaId}. A node that has deleted its replica and
 * been given another is a stranger to the quorums that the first was in.
 *
 * <p>There is one gate for each start. It does no I/O and reads no clock.
 */
public final class RestartGate {
  /** The last entry of a log, ordered as Raft orders logs. */
  public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isBelow(Position other) {
      return compareTo(other) < 0;
    }
  }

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

  private final ReplicaId self;
  private final Set<ReplicaId> known = new TreeSet<>();
  private final Set<ReplicaId> excused = new TreeSet<>();
  private final Map<ReplicaId, Standing> heard = new HashMap<>();
  private Placement placement;
  private Standing own;
  private long nonce;
  private int probesThisRound;
  private long highestTerm;
  private boolean vouched;
  private boolean admitted;
  private Position floor = Position.EMPTY;

  /**
   * Starts shut.
   *
   * @param nonce random, so that an answer to an earlier start cannot pass for one to this
   */
  public RestartGate(ReplicaId self, long nonce, Placement placement, Standing own) {
    this.self = self;
    this.nonce = nonce;
    this.placement = placement;
    this.own = own;
    update(placement, own);
  }

  /** Notes what the map and this replica's own log now say. */
  public void update(Placement placement, Standing own) {
    this.placement = placement;
    this.own = own;
    known.addAll(placement.replicas());
    note(own);
  }

  /** Notes a peer's answer to a probe that carried this nonce. */
  public void heard(ReplicaId peer, long nonce, Standing standing) {
    if (nonce == this.nonce && isProbing() && !peer.equals(self)) {
      heard.merge(peer, standing, (first, next) -> next.log.isBelow(first.log) ? first : next);
      note(standing);
    }
  }

  /** Goes on without the peers that stay silent. Returns whether the replica was held back. */
  public boolean vouch() {
    boolean heldBack = !admitted || (isProbing() && isOverdue());
    vouched |= heldBack;
    advance();
    return heldBack;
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
    return known.stream().filter(peer -> !peer.equals(self)).toList();
  }

  /** Whether it may send and take Raft messages, once it has saved {@link #fencedTerm}. */
  public boolean isAdmitted() {
    return admitted;
  }

  /** The highest term in which it may have voted before this start. */
  public long fencedTerm() {
    return highestTerm;
  }

  /** Whether Raft may consider this request for a vote or a pre-vote. */
  public boolean mayVote(long term, Position candidate) {
    return admitted && term > highestTerm && !candidate.isBelow(floor);
  }

  /** Standing is a vote for its own log. */
  public boolean mayStand() {
    return admitted && floor.equals(Position.EMPTY);
  }

  /** What keeps it from being a full voter; empty if nothing does. */
  public Optional<String> waitingFor() {
    if (mayStand()) {
      return Optional.empty();
    }
    String silent = neededButSilent().stream().map(ReplicaId::node).collect(joining(" and "));
    if (admitted && (silent.isEmpty() || !isOverdue())) {
      return Optional.of("Catching up to index %d.".formatted(floor.index));
    } else if (admitted) {
      return Optional.of(
          "Catching up to index %d, which perhaps only %s can supply. If a peer is gone for good,"
                  .formatted(floor.index, silent)
              + " run ./tenure vouch to go on without what only it had.");
    } else if (silent.isEmpty()) {
      return Optional.of(
          "The group has held data, but every replica's disk is empty. Restore one, or run"
              + " ./tenure vouch to start again with nothing.");
    }
    return Optional.of(
        "Waiting to hear from %s, in case this disk is old. If a peer is gone for good and this"
                .formatted(silent)
            + " disk is current, run ./tenure vouch.");
  }

  private boolean isProbing() {
    return !mayStand();
  }

  private boolean isOverdue() {
    return probesThisRound > PATIENCE_PROBES;
  }

  private void note(Standing standing) {
    known.addAll(standing.voters);
    known.addAll(standing.oldVoters);
    if (!admitted) {
      highestTerm = Math.max(highestTerm, standing.term);
    }
    advance();
  }

  private void advance() {
    if (vouched && isOverdue()) {
      known.stream().filter(peer -> !heard.containsKey(peer)).forEach(excused::add);
    }
    if (isProbing() && neededButSilent().isEmpty() && !hasLostEverything()) {
      // Each complete round is safe by itself, so the lowest will do. A floor that was only ever in
      // the memory of a peer that has since crashed would otherwise bar every candidate for good.
      Position highest = highestAmongVoters();
      floor = admitted && floor.isBelow(highest) ? floor : highest;
      admitted = true;
      heard.clear();
      nonce++;
      probesThisRound = 0;
      vouched = false;
    }
    if (!own.log.isBelow(floor)) {
      // From here on its own log holds all that it may have acknowledged, as Raft expects.
      floor = Position.EMPTY;
    }
  }

  /** Empty logs do not say who the voters are, so a round that finds only those proves nothing. */
  private boolean hasLostEverything() {
    return placement.founded() && !vouched && highestAmongVoters().equals(Position.EMPTY);
  }

  /** The unheard voters of each set in which they, with this replica, could have been a quorum. */
  private List<ReplicaId> neededButSilent() {
    Standing highest = highest();
    Set<ReplicaId> needed = new TreeSet<>();
    for (List<ReplicaId> voters : List.of(highest.voters, highest.oldVoters)) {
      List<ReplicaId> silent = voters.stream().filter(this::isSilent).toList();
      if (silent.size() + (voters.contains(self) ? 1 : 0) > voters.size() / 2) {
        needed.addAll(silent);
      }
    }
    if (!TwoVoters.pairIn(highest).isEmpty() && !isOverdue()) {
      // If both disks were restored from the time when they were the only voters, only the third
      // member can tell. That is one disk too many for the promise, but it is worth a short wait.
      placement.wantedVoters().stream().filter(this::isSilent).forEach(needed::add);
    }
    return List.copyOf(needed);
  }

  private boolean isSilent(ReplicaId peer) {
    return !peer.equals(self) && !heard.containsKey(peer) && !excused.contains(peer);
  }

  /**
   * Only voters' copies count toward a commit. A learner may hold entries that every voter has
   * lost, and it can neither pass them on nor stand, so a floor that it set could never be reached.
   */
  private Position highestAmongVoters() {
    Standing highest = highest();
    return Stream.concat(highest.voters.stream(), highest.oldVoters.stream())
        .filter(heard::containsKey)
        .map(voter -> heard.get(voter).log)
        .reduce(own.log, (one, other) -> one.isBelow(other) ? other : one);
  }

  /** Its own wins a tie, so that among empty logs it goes by its own map. */
  private Standing highest() {
    return Stream.concat(Stream.of(own), heard.values().stream())
        .max(Comparator.comparing(Standing::log))
        .orElseThrow();
  }
}

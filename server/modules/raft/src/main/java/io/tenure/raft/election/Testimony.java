package io.tenure.raft.election;

import static java.util.stream.Collectors.toSet;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a replica tells a {@link RestartGate} about itself.
 *
 * @param committedIndex the highest index that it knows to be committed
 * @param committedTerm the highest term of an entry that it knows to be committed, or 0
 * @param incarnations the newest {@linkplain Incarnations incarnation} that it knows of each
 *     replica, itself included
 * @param formerLog where the log ended that it had before it was emptied, if it knows
 * @param lendsUpTo the last sound entry that it has set aside, though it may have had more
 * @param unmetLogs the ends of the peers' logs that have been shown not to meet those entries
 */
public record Testimony(
    Standing standing,
    Memory memory,
    long committedIndex,
    long committedTerm,
    Map<ReplicaId, Long> incarnations,
    Optional<Position> formerLog,
    Optional<Position> lendsUpTo,
    Set<Position> unmetLogs,
    Hearsay hearsay) {
  /**
   * What a replica's gate has heard from peers, which may have forgotten it since.
   *
   * @param committed the highest index and the highest term that were said to be committed
   * @param floor the log that the replica has yet to catch up with
   */
  public record Hearsay(Position committed, Position floor) {
    public static final Hearsay NONE = new Hearsay(Position.EMPTY, Position.EMPTY);
  }

  public Testimony(
      Standing standing,
      Memory memory,
      long committedIndex,
      long committedTerm,
      Map<ReplicaId, Long> incarnations,
      Optional<Position> formerLog,
      Set<Position> unmetLogs) {
    this(
        standing,
        memory,
        committedIndex,
        committedTerm,
        incarnations,
        formerLog,
        formerLog,
        unmetLogs,
        Hearsay.NONE);
  }

  public Testimony(
      Standing standing,
      Memory memory,
      long committedIndex,
      long committedTerm,
      Map<ReplicaId, Long> incarnations,
      Optional<Position> formerLog) {
    this(standing, memory, committedIndex, committedTerm, incarnations, formerLog, Set.of());
  }

  public Testimony(
      Standing standing, Memory memory, long committedIndex, Map<ReplicaId, Long> incarnations) {
    this(standing, memory, committedIndex, 0, incarnations, Optional.empty());
  }

  /** How far a replica's log can be taken for all that it ever acknowledged. */
  public enum Memory {
    /** It is through its gate and at its floor. Such a replica is a <em>witness</em>. */
    COMPLETE,
    /** It has restarted, and its disk may be old. */
    UNPROVEN,
    /** It started with an empty log or has set entries aside, and has not reached a floor since. */
    EMPTIED
  }

  /** What the answer in this message says. */
  public static Testimony in(RaftMessage message) {
    RaftMessage.Answer answer = message.getAnswer();
    var log = new Position(answer.getLastLogTerm(), answer.getLastLogIndex());
    var standing =
        new Standing(
            answer.getTerm(), log, parse(answer.getVotersList()), parse(answer.getOldVotersList()));
    Optional<Position> formerLog =
        Optional.of(Position.of(answer.getFormerLogEnd())).filter(_ -> answer.hasFormerLogEnd());
    return new Testimony(
        standing,
        memory(answer.getIsWitness(), answer.getIsEmptied()),
        answer.getCommittedIndex(),
        answer.getCommittedTerm(),
        Incarnations.numbersIn(Incarnations.decode(message.getIncarnations())),
        formerLog,
        answer.hasLendsUpTo() ? Optional.of(Position.of(answer.getLendsUpTo())) : formerLog,
        answer.getUnmetLogsList().stream().map(Position::of).collect(toSet()),
        new Hearsay(Position.of(answer.getHeardCommitted()), Position.of(answer.getFloor())));
  }

  private static Memory memory(boolean isWitness, boolean isEmptied) {
    if (isWitness) {
      return Memory.COMPLETE;
    }
    return isEmptied ? Memory.EMPTIED : Memory.UNPROVEN;
  }

  private static List<ReplicaId> parse(List<String> replicas) {
    return replicas.stream().map(ReplicaId::parse).toList();
  }

  /** Whether it is emptied, and may have acknowledged entries that are not in this log. */
  boolean mayHaveLostMoreThan(Position log) {
    return memory == Memory.EMPTIED && formerLog.map(log::isBelow).orElse(true);
  }

  /** Whether it is emptied, and has set a higher log than this one aside. */
  boolean canLendTo(Position log) {
    return memory == Memory.EMPTIED && lendsUpTo.filter(log::isBelow).isPresent();
  }

  /** Whether its former log may yet take this one further. An empty log meets none. */
  boolean mayYetExtend(Position log) {
    return canLendTo(log) && !log.equals(Position.EMPTY) && !unmetLogs.contains(log);
  }

  /** Whether both name the same incarnation of the replica, or neither names any. */
  boolean agreesWith(Testimony other, ReplicaId replica) {
    return other
        .incarnations
        .getOrDefault(replica, 0L)
        .equals(incarnations.getOrDefault(replica, 0L));
  }
}

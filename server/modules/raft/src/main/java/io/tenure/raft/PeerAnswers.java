package io.tenure.raft;

import io.tenure.wire.RaftMessage.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** What a leader has learned by probing its peers during one term. It reads no clock. */
final class PeerAnswers {
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STEADY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A slow leader reads its answers late. */
  private static final long FRESH_WHILE_SLOW_NANOS = Duration.ofSeconds(3).toNanos();

  /** A replica that has been away briefly catches up and proves steady within this time. */
  private static final long RETURN_NANOS = Duration.ofSeconds(10).toNanos();

  /** A peer's last answer, and since when it has answered and been fit to lead without a break. */
  private record Peer(
      Answer answer, long heardNanos, long heardSinceNanos, boolean fit, long fitSinceNanos) {}

  private final ReplicaId self;
  private final long term;
  private final Map<ReplicaId, Peer> peers = new HashMap<>();

  /** What had been applied one to two seconds ago. A peer that has as much is keeping up. */
  private long oldMark;

  private long newMark;
  private long markedNanos;

  PeerAnswers(ReplicaId self, long term, long appliedIndex, long nowNanos) {
    this.self = self;
    this.term = term;
    this.oldMark = appliedIndex;
    this.newMark = appliedIndex;
    this.markedNanos = nowNanos;
  }

  void tick(long appliedIndex, long nowNanos) {
    if (nowNanos - markedNanos >= FRESH_NANOS) {
      oldMark = newMark;
      newMark = appliedIndex;
      markedNanos = nowNanos;
    }
  }

  void heard(ReplicaId peer, Answer answer, long nowNanos) {
    boolean fit = answer.getFitToLead() && answer.getAppliedIndex() >= oldMark;
    long since = fresh(peer, nowNanos).filter(Peer::fit).map(Peer::fitSinceNanos).orElse(nowNanos);
    long heardSince = fresh(peer, nowNanos).map(Peer::heardSinceNanos).orElse(nowNanos);
    peers.put(peer, new Peer(answer, nowNanos, heardSince, fit, since));
  }

  void distrustFitness(ReplicaId peer) {
    peers.computeIfPresent(
        peer, (_, it) -> new Peer(it.answer, it.heardNanos, it.heardSinceNanos, false, 0));
  }

  Optional<ReplicaId> firstFit(List<ReplicaId> candidates, long nowNanos) {
    return candidates.stream()
        .filter(peer -> fresh(peer, nowNanos).filter(Peer::fit).isPresent())
        .findFirst();
  }

  /** The first of the candidates that is fit, and has applied the log up to that index. */
  Optional<ReplicaId> firstToHaveApplied(long index, List<ReplicaId> candidates, long nowNanos) {
    return candidates.stream()
        .filter(
            peer ->
                fresh(peer, nowNanos)
                    .filter(it -> it.fit && it.answer.getAppliedIndex() >= index)
                    .isPresent())
        .findFirst();
  }

  /** For a peer that has answered. */
  long errandNanosOf(ReplicaId peer) {
    return peers.get(peer).answer.getErrandNanos();
  }

  /**
   * Empty unless some candidate is fit, and its {@link Errands} take far less than this. Then it is
   * the first that is fit and about as quick, since a worse one would only have to hand over again.
   * One that is farther away than another must also save more time than its distance adds.
   */
  Optional<ReplicaId> quickerSuccessor(
      long errandNanos,
      List<ReplicaId> bestFirst,
      ToLongFunction<ReplicaId> roundTripNanos,
      long nowNanos) {
    List<ReplicaId> timed =
        bestFirst.stream()
            .filter(
                peer ->
                    heardWithin(FRESH_WHILE_SLOW_NANOS, peer, nowNanos)
                        .filter(it -> it.fit && it.answer.getErrandNanos() > 0)
                        .isPresent())
            .toList();
    long leastNanos = timed.stream().mapToLong(this::errandNanosOf).min().orElse(errandNanos);
    long nearestNanos = timed.stream().mapToLong(roundTripNanos).min().orElse(0);
    return timed.stream()
        .filter(_ -> Errands.isFarSlower(errandNanos, leastNanos))
        .filter(peer -> !Errands.isFarSlower(errandNanosOf(peer), leastNanos))
        .filter(
            peer ->
                errandNanos - errandNanosOf(peer) > roundTripNanos.applyAsLong(peer) - nearestNanos)
        .findFirst();
  }

  /**
   * The first of the candidates that is steadily fit. Every change of leader makes the group wait,
   * so there is none while a better candidate has just returned, and will probably be fit soon.
   * Neither is there while that one is so slow that it would only hand over again.
   *
   * @param isAwaited says of a candidate that it need only be fit, since a failover waits for it
   */
  Optional<ReplicaId> bestSuccessor(
      List<ReplicaId> bestFirst,
      Predicate<ReplicaId> isAwaited,
      LongSupplier errandNanos,
      ToLongFunction<ReplicaId> roundTripNanos,
      long nowNanos) {
    return bestFirst.stream()
        .filter(peer -> fresh(peer, nowNanos).filter(it -> it.answer.getIsOnProbation()).isEmpty())
        .filter(peer -> isSteadilyFit(peer, nowNanos) || hasJustReturned(peer, nowNanos))
        .findFirst()
        .filter(
            peer ->
                isAwaited.test(peer)
                    ? fresh(peer, nowNanos).filter(Peer::fit).isPresent()
                    : isSteadilyFit(peer, nowNanos))
        .filter(
            peer -> !isTooSlow(peer, errandNanos.getAsLong(), roundTripNanos.applyAsLong(peer)));
  }

  /** Whether its slowness would cost more than its nearness saves. */
  private boolean isTooSlow(ReplicaId peer, long errandNanos, long roundTripNanos) {
    return Errands.isFarSlower(errandNanosOf(peer), errandNanos)
        && errandNanosOf(peer) - errandNanos > roundTripNanos;
  }

  private boolean hasJustReturned(ReplicaId peer, long nowNanos) {
    return fresh(peer, nowNanos)
        .filter(it -> nowNanos - it.heardSinceNanos < RETURN_NANOS)
        .isPresent();
  }

  boolean isSteadilyFit(ReplicaId peer, long nowNanos) {
    return fresh(peer, nowNanos)
        .filter(it -> it.fit && nowNanos - it.fitSinceNanos >= STEADY_NANOS)
        .isPresent();
  }

  boolean isWitness(ReplicaId peer, long nowNanos) {
    return fresh(peer, nowNanos).filter(it -> it.answer.getIsWitness()).isPresent();
  }

  /** Whether a peer that could lead has all of the log that this leader was elected with. */
  boolean hasPassedLogOn() {
    return peers.values().stream()
        .anyMatch(peer -> peer.answer.getFitToLead() && peer.answer.getLastLogTerm() == term);
  }

  /**
   * Whether a majority of the voters, in this term, has had this revision of the map or a later
   * one. Every later leader will then hear of that revision before it changes the voters.
   *
   * <p>An answer counts only if this leader had the revision when it asked. A peer that restarts
   * after such an answer, and loses its map, hears of the revision again from this leader.
   */
  boolean isKnownToMajority(long revision, List<ReplicaId> voters) {
    return isMajority(
        voters,
        answer -> Math.min(answer.getPlacementRevision(), answer.getProbeRevision()) >= revision);
  }

  /**
   * Whether the voters may be changed to match the map. A majority of them must have answered, so
   * that the leader has heard of any newer map that is confirmed. Every newcomer must have been let
   * in, and have the same map.
   */
  boolean agreeTo(Placement placement, List<ReplicaId> voters, long nowNanos) {
    long revision = placement.revision();
    return isMajority(voters, _ -> true)
        && placement.wantedVoters().stream()
            .filter(member -> !voters.contains(member))
            .allMatch(
                newcomer ->
                    fresh(newcomer, nowNanos)
                        .map(Peer::answer)
                        .filter(it -> it.getAdmitted() && it.getPlacementRevision() == revision)
                        .isPresent());
  }

  private boolean isMajority(List<ReplicaId> voters, Predicate<Answer> counts) {
    Predicate<Peer> isFollower = peer -> peer.answer.getAdmitted() && peer.answer.getTerm() == term;
    long count =
        voters.stream()
            .filter(
                voter ->
                    voter.equals(self)
                        || Optional.ofNullable(peers.get(voter))
                            .filter(isFollower.and(peer -> counts.test(peer.answer)))
                            .isPresent())
            .count();
    return 2 * count > voters.size();
  }

  private Optional<Peer> fresh(ReplicaId peer, long nowNanos) {
    return heardWithin(FRESH_NANOS, peer, nowNanos);
  }

  private Optional<Peer> heardWithin(long nanos, ReplicaId peer, long nowNanos) {
    return Optional.ofNullable(peers.get(peer)).filter(it -> nowNanos - it.heardNanos < nanos);
  }
}

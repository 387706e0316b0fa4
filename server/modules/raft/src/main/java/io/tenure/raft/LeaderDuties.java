package io.tenure.raft;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.raft.election.CheckQuorum;
import io.tenure.raft.election.OrderlyStop;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.SilentVoters;
import io.tenure.raft.election.TwoVoters;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Answer;
import io.tenure.wire.RaftMessage.Probe;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a leader does besides leading, for one term: it hands over to home, makes way when it is
 * stuck, slow, unable to save, still applying its log, cut off or on its way out, and brings the
 * voters into line with the map. It also drops a voter that has long been silent: see {@link
 * TwoVoters}. Only the raft loop runs it.
 */
final class LeaderDuties {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderDuties.class);
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A hand-over that fails shuts the log for a second, so it must not be tried often. */
  private static final long RETRY_HAND_OVER_NANOS = Duration.ofSeconds(10).toNanos();

  /** A new leader that needs longer than this to apply its log looks for a peer that is done. */
  private static final long REPLAY_NANOS = Duration.ofMillis(500).toNanos();

  /** A voter that has been silent for so long is probed, and so are the others. */
  private static final long MISSED_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A voter is dropped if it had been silent for so long when another began to stop. One that has
   * only paused must keep its vote, since the group is about to need it. See {@link OrderlyStop}.
   */
  private static final long SHRINK_BEFORE_STOP_NANOS = Duration.ofSeconds(7).toNanos();

  private final Engine engine;
  private final ReplicaId self;
  private final long term;
  private final long electedNanos;

  /** The end of the log at the election. The leader serves once it has applied that far. */
  private final long electedAtIndex;

  private final PeerAnswers peers;
  private final LeadersLag lag;
  private final SlowSpell slowSpell;
  private final CheckQuorum checkQuorum;
  private final SilentVoters silence;
  private final long shrinkAfterNanos;
  private final OrderlyStop orderlyStop;
  private final LearnerReplication learners;
  private long idleUntilNanos;
  private long stuckSinceNanos;

  /** Who could take over from it, best first. Empty unless it is behind, and free to hand over. */
  private List<ReplicaId> relievers = List.of();

  private long confirmedRevision;

  /** When it learned that a voter is stopping, or else its last tick. */
  private long stopNoticedNanos;

  private boolean wasAnyStopping;

  /** A leader with an old map could undo a move, or add a newcomer that has been retired. */
  private boolean isMapOutdated;

  LeaderDuties(Engine engine, OrderlyStop orderlyStop, SilentVoters silence, long nowNanos) {
    this.engine = engine;
    this.self = engine.context.self();
    this.term = engine.term();
    this.electedNanos = nowNanos;
    this.electedAtIndex = engine.raft.log().end().index();
    this.peers = new PeerAnswers(self, term, engine.lastApplied(), nowNanos);
    this.lag = new LeadersLag(electedAtIndex, nowNanos);
    this.slowSpell = new SlowSpell(nowNanos);
    this.checkQuorum = new CheckQuorum(self.node(), engine.electionNanos, nowNanos);
    this.silence = silence;
    this.shrinkAfterNanos = engine.context.shared().settings().shrinkAfter().toNanos();
    this.orderlyStop = orderlyStop;
    this.learners = new LearnerReplication(engine);
    idleUntilNanos = nowNanos;
    stuckSinceNanos = nowNanos;
    stopNoticedNanos = nowNanos;
  }

  long term() {
    return term;
  }

  /**
   * The latest revision of the map whose members included all the committed voters, such that no
   * leader will ever go by an older one. The coordinator deletes replicas on the strength of this.
   */
  long confirmedRevision() {
    return confirmedRevision;
  }

  void heard(ReplicaId peer, Answer answer, long nowNanos) {
    peers.heard(peer, answer, nowNanos);
    silence.heard(peer);
    // On a very slow node, the next tick may be long in coming.
    makeWayIfSlow(nowNanos);
  }

  /**
   * A failover does not wait for the next tick. Returns whether the stand-in has yet to say that it
   * is fit.
   */
  boolean makeWayForStandIn(Placement placement, long nowNanos) {
    boolean isDue =
        engine.proposals.standIn.isNew(nowNanos)
            && stillLeads()
            && nowNanos - idleUntilNanos >= 0
            && !engine.context.cannotSave();
    if (isDue) {
      makeWayForBetter(placement, engine.settledVoters(), nowNanos);
    }
    return isDue && stillLeads();
  }

  private boolean stillLeads() {
    return engine.raft.leads() && engine.term() == term;
  }

  /** However late the reply is, the peer is there. But one that cannot save is as good as lost. */
  void replied(String peer, boolean canSave, long nowNanos) {
    checkQuorum.heard(peer, nowNanos);
    if (canSave) {
      silence.replied(peer);
    }
  }

  /**
   * Returns the nodes to probe. When all is calm and as it should be, there are none.
   *
   * @param heardRevision the newest revision of the map that any peer has reported since this start
   */
  Set<String> tick(Placement placement, long heardRevision, long nowNanos) {
    isMapOutdated = heardRevision > placement.revision();
    Standing own = engine.standing(placement.wantedVoters());
    checkQuorum.tick(nowNanos);
    peers.tick(engine.lastApplied(), nowNanos);
    lag.tick(
        own.log().index(),
        engine.lastApplied(),
        engine.context.runner().messageWaitNanos(),
        nowNanos);
    if (lag.callsForErrands()) {
      engine.errands.keepRunning();
    }
    silence.tick(peersAmong(own.voters()), nowNanos);
    boolean isAnyStopping =
        own.voters().stream().anyMatch(it -> orderlyStop.isStopping(it, nowNanos));
    if (!isAnyStopping || !wasAnyStopping) {
      stopNoticedNanos = nowNanos;
    }
    wasAnyStopping = isAnyStopping;
    List<ReplicaId> aim = engine.raft.changingTo().orElse(null);
    List<ReplicaId> voters = engine.settledVoters();
    if (checkQuorum.hasLost(nodesOf(own.voters()), nowNanos)
        || checkQuorum.hasLost(nodesOf(own.oldVoters()), nowNanos)) {
      resign(own);
      return Set.of();
    }
    if (engine.raft.isPartialVoter() && peers.hasPassedLogOn()) {
      stepDown("it was elected only to pass on its log");
      return Set.of();
    }
    if (aim != null && isAddingInVain(aim, placement, voters)) {
      engine.raft.callOffChange(nowNanos);
    }
    learners.update(placement, aim != null ? List.of() : voters, nowNanos);
    boolean asMapped = Set.copyOf(voters).equals(Set.copyOf(placement.wantedVoters()));
    boolean areAllWanted = !voters.isEmpty() && placement.wantedVoters().containsAll(voters);
    if (areAllWanted && aim == null && peers.isKnownToMajority(placement.revision(), voters)) {
      confirmedRevision = placement.revision();
    }
    boolean stuck = engine.isStuck();
    boolean isReplaying = !engine.servesIn(term) && nowNanos - electedNanos >= REPLAY_NANOS;
    relievers = List.of();
    if (stuck) {
      makeWay(placement, nowNanos);
    } else {
      stuckSinceNanos = nowNanos;
      if (isReplaying) {
        makeWayForQuicker(placement, own, nowNanos);
      } else if (!voters.isEmpty() && aim == null) {
        if (lag.isBehind()) {
          relievers = placement.wantedVoters().stream().filter(voters::contains).toList();
        }
        if (nowNanos - idleUntilNanos >= 0) {
          improve(placement, voters, asMapped, nowNanos);
        }
      }
    }

    makeWayIfSlow(nowNanos);

    Set<String> toProbe = new LinkedHashSet<>(nodesOf(betters(placement)));
    if (stuck
        || isReplaying
        || lag.callsForErrands()
        || !asMapped
        || !missingVoters().isEmpty()
        || engine.context.cannotSave()
        || confirmedRevision < placement.revision()
        || isStopping()) {
      toProbe.addAll(placement.members());
      toProbe.addAll(nodesOf(own.voters()));
    }
    toProbe.remove(self.node());
    return toProbe;
  }

  /** For how long each of them has been silent. */
  Map<ReplicaId, Long> missingVoters() {
    return silence.missingFor(Math.min(shrinkAfterNanos / 2, MISSED_AFTER_NANOS));
  }

  /** Followers that still hear it would otherwise begin to count its silence only now. */
  private void resign(Standing own) {
    stepDown("it hears no quorum");
    Probe notice = Probe.newBuilder().setResignedTerm(term).build();
    for (ReplicaId peer : peersAmong(own.voters())) {
      engine.context.send(peer.node(), RaftMessage.newBuilder().setProbe(notice));
    }
  }

  /** Whether a newcomer that the map no longer wants is still catching up. */
  private static boolean isAddingInVain(
      List<ReplicaId> aim, Placement placement, List<ReplicaId> voters) {
    return !voters.isEmpty()
        && aim.stream()
            .anyMatch(it -> !voters.contains(it) && !placement.wantedVoters().contains(it));
  }

  private void makeWay(Placement placement, long nowNanos) {
    Optional<ReplicaId> successor = peers.firstFit(placement.wantedVoters(), nowNanos);
    if (successor.isPresent() && handOver(successor.get(), "it is stuck", nowNanos)) {
      return;
    }
    if (nowNanos - stuckSinceNanos >= RETRY_NANOS) {
      stepDown("it is stuck");
    }
  }

  /**
   * It never just steps down: after a power loss no replica applies anything without a leader. And
   * the successor must be able to serve at once, so the lead cannot go round among replaying
   * replicas.
   */
  private void makeWayForQuicker(Placement placement, Standing own, long nowNanos) {
    List<ReplicaId> voters =
        own.voters().stream().sorted(comparingInt(it -> placement.rank(it.node()))).toList();
    Optional<ReplicaId> successor = peers.firstToHaveApplied(electedAtIndex, voters, nowNanos);
    if (successor.isPresent()
        && nowNanos - idleUntilNanos >= 0
        && engine.raft.urgeToStand(successor.get(), nowNanos)) {
      idleUntilNanos = nowNanos + RETRY_NANOS;
      LOG.info(
          "Group {}: {} hands over to {}, because it is still applying its log",
          engine.context.group(),
          self,
          successor.get());
    }
  }

  /**
   * A backlog alone is no reason, since a successor would get the same load. This replica must also
   * be far slower than the successor at the same small work.
   */
  private void makeWayIfSlow(long nowNanos) {
    boolean isFree = !relievers.isEmpty() && stillLeads();
    long errandNanos = isFree ? engine.errands.usualNanos() : 0;
    ReplicaId successor =
        peers
            .quickerSuccessor(errandNanos, relievers, engine.raft::roundTripNanos, nowNanos)
            .orElse(null);
    if (successor == null) {
      slowSpell.end(nowNanos);
    } else if (slowSpell.extend(errandNanos, nowNanos)) {
      long successorsNanos = peers.errandNanosOf(successor);
      String why =
          "it is too slow to keep up: its errands take %d ms, and that one's %d"
              .formatted(NANOSECONDS.toMillis(errandNanos), NANOSECONDS.toMillis(successorsNanos));
      if (handOver(successor, why, nowNanos)) {
        engine.context.shared().probation().begin(errandNanos, successorsNanos, nowNanos);
        slowSpell.end(nowNanos);
      }
    }
  }

  private void improve(
      Placement placement, List<ReplicaId> voters, boolean asMapped, long nowNanos) {
    List<ReplicaId> wanted = placement.wantedVoters();
    Optional<List<ReplicaId>> survivors = fitSurvivors(placement, voters, nowNanos);
    Optional<List<ReplicaId>> beforeStop = survivorsBeforeStop(placement, voters, nowNanos);
    if (beforeStop.isPresent()) {
      changeVoters(voters, beforeStop.get(), nowNanos);
    } else if (!wanted.contains(self) || isStopping()) {
      // A successor spares the group an election, and a leader that is outside its quorums.
      peers
          .firstFit(wanted.stream().filter(voters::contains).toList(), nowNanos)
          .ifPresent(successor -> handOver(successor, "it is leaving", nowNanos));
    } else if (engine.context.cannotSave()) {
      // It cannot vote for its successor. Until all the others can, it is more useful answering
      // reads.
      List<ReplicaId> others = peersAmong(voters);
      peers
          .firstFit(wanted.stream().filter(others::contains).toList(), nowNanos)
          .filter(_ -> others.size() > 1)
          .filter(_ -> others.stream().allMatch(it -> peers.isWitness(it, nowNanos)))
          .ifPresent(successor -> handOver(successor, "its disk takes no writes", nowNanos));
    } else if (!asMapped
        && !isMapOutdated
        && TwoVoters.mayChange(voters, wanted)
        && peers.agreeTo(placement, voters, nowNanos)) {
      changeVoters(voters, wanted, nowNanos);
    } else if (survivors.isPresent()) {
      changeVoters(voters, survivors.get(), nowNanos);
    } else {
      makeWayForBetter(placement, voters, nowNanos);
    }
  }

  private void makeWayForBetter(Placement placement, List<ReplicaId> voters, long nowNanos) {
    Predicate<ReplicaId> isAwaited = it -> engine.proposals.standIn.isAwaited(it, nowNanos);
    peers
        .bestSuccessor(
            betters(placement).stream().filter(voters::contains).toList(),
            isAwaited,
            engine.errands::usualNanos,
            engine.raft::roundTripNanos,
            nowNanos)
        .ifPresent(
            successor -> {
              String why =
                  isAwaited.test(successor) ? "its objects go there" : "that is nearer home";
              handOver(successor, why, nowNanos);
            });
  }

  /** The two voters to go on with, if the third has long been silent and the second is sound. */
  private Optional<List<ReplicaId>> fitSurvivors(
      Placement placement, List<ReplicaId> voters, long nowNanos) {
    return TwoVoters.survivors(
            voters, silence.silentFor(shrinkAfterNanos), placement.wantedVoters())
        .filter(two -> peers.isSteadilyFit(peersAmong(two).getFirst(), nowNanos))
        .filter(_ -> !isMapOutdated);
  }

  /** The two voters to go on with, if one of them is about to restart and the third seems lost. */
  private Optional<List<ReplicaId>> survivorsBeforeStop(
      Placement placement, List<ReplicaId> voters, long nowNanos) {
    long silentNanos = SHRINK_BEFORE_STOP_NANOS + (nowNanos - stopNoticedNanos);
    return TwoVoters.survivors(voters, silence.silentFor(silentNanos), placement.wantedVoters())
        .filter(two -> two.stream().filter(it -> orderlyStop.isStopping(it, nowNanos)).count() == 1)
        .filter(two -> peers.isWitness(peersAmong(two).getFirst(), nowNanos))
        .filter(_ -> !isMapOutdated);
  }

  private void changeVoters(List<ReplicaId> from, List<ReplicaId> to, long nowNanos) {
    LOG.info("Group {}: changing voters {} to {}", engine.context.group(), from, to);

    idleUntilNanos = nowNanos + RETRY_NANOS;
    engine.raft.changeVoters(to, nowNanos);
  }

  private List<ReplicaId> peersAmong(List<ReplicaId> replicas) {
    return replicas.stream().filter(replica -> !replica.equals(self)).toList();
  }

  /** Home, and while that is away the machine's stand-in, or else the member nearest to home. */
  private List<ReplicaId> betters(Placement placement) {
    return engine.proposals.standIn.reorder(placement.wantedVoters()).stream()
        .takeWhile(member -> !member.node().equals(self.node()))
        .toList();
  }

  private boolean isStopping() {
    return engine.context.shared().stopping().get();
  }

  private boolean handOver(ReplicaId successor, String why, long nowNanos) {
    boolean begun = engine.raft.handOverTo(successor, nowNanos);
    peers.distrustFitness(successor);
    if (begun) {
      idleUntilNanos = nowNanos + RETRY_HAND_OVER_NANOS;
      LOG.info(
          "Group {}: {} hands over to {}, because {}",
          engine.context.group(),
          self,
          successor,
          why);
    }
    return begun;
  }

  private void stepDown(String why) {
    LOG.warn("Group {}: {} steps down, because {}", engine.context.group(), self, why);
    engine.raft.stepDown(term);
  }

  private static List<String> nodesOf(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::node).toList();
  }
}

package io.tenure.raft;

import io.tenure.raft.election.CheckQuorum;
import io.tenure.raft.election.RestartGate;
import io.tenure.wire.RaftMessage.Answer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a leader does besides leading, for one term: it hands over to home, makes way when it is
 * stuck, cut off or on its way out, and brings the voters into line with the map. Only the raft
 * loop runs it.
 */
final class LeaderDuties {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderDuties.class);
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIT_BEFORE_GOING_HOME_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A hand-over that fails shuts the log for a second, so it must not be tried often. */
  private static final long RETRY_HAND_OVER_NANOS = Duration.ofSeconds(10).toNanos();

  /** A peer's last answer, and since when it has been fit to lead without a break, if it is. */
  private record Peer(Answer answer, long heardNanos, boolean fit, long fitSinceNanos) {}

  private final Engine engine;
  private final String self;
  private final long term;
  private final Map<String, Peer> peers = new HashMap<>();
  private final CheckQuorum checkQuorum;
  private final LearnerReplication learners;
  private long idleUntilNanos;
  private long stuckSinceNanos;

  /** What the voters are being changed to. Null if they are not. */
  private volatile Placement changingTo;

  /**
   * What had been applied one to two seconds ago. A peer that has applied as much is keeping up.
   */
  private long oldMark;

  private long newMark;
  private long markedNanos;

  LeaderDuties(Engine engine, long nowNanos) {
    this.engine = engine;
    this.self = engine.context.shared().node();
    this.term = engine.term();
    this.checkQuorum = new CheckQuorum(self, nowNanos);
    this.learners = new LearnerReplication(engine);
    oldMark = engine.raft.lastApplied();
    newMark = oldMark;
    markedNanos = nowNanos;
    idleUntilNanos = nowNanos;
    stuckSinceNanos = nowNanos;
  }

  long term() {
    return term;
  }

  /** The placement that the voters may come to match. */
  Placement aim(Placement latest) {
    return Objects.requireNonNullElse(changingTo, latest);
  }

  void heard(String peer, Answer answer, long nowNanos) {
    boolean fit = answer.getFitToLead() && answer.getAppliedIndex() >= oldMark;
    long since = fresh(peer, nowNanos).filter(Peer::fit).map(Peer::fitSinceNanos).orElse(nowNanos);
    peers.put(peer, new Peer(answer, nowNanos, fit, since));
  }

  /** However late the reply is, the peer is there. */
  void replied(String peer, long nowNanos) {
    checkQuorum.heard(peer, nowNanos);
  }

  /** Returns whom to probe. When all is as it should be, that is nobody. */
  Set<String> tick(Placement placement, long nowNanos) {
    RestartGate.Standing own = engine.raft.standing(term, placement.members());
    checkQuorum.tick(nowNanos);
    if (checkQuorum.hasLost(own.voters(), nowNanos)
        || checkQuorum.hasLost(own.oldVoters(), nowNanos)) {
      LOG.warn("Group {}: {} steps down, because it hears no quorum", placement.group(), self);
      engine.raft.stepDown(term, "no quorum");
      return Set.of();
    }
    if (nowNanos - markedNanos >= FRESH_NANOS) {
      oldMark = newMark;
      newMark = engine.raft.lastApplied();
      markedNanos = nowNanos;
    }
    List<String> voters = engine.raft.settledVoters();
    if (isAddingInVain(placement, voters)) {
      // JRaft would wait for as long as the newcomer answers, and has no other way to give up.
      LOG.warn("Group {}: {} steps down, to call off a move", placement.group(), self);
      engine.raft.stepDown(term, "move called off");
      return Set.of();
    }
    learners.update(placement, changingTo != null ? List.of() : voters);
    boolean asMapped = Set.copyOf(voters).equals(Set.copyOf(placement.members()));
    boolean stuck = engine.isStuck();
    if (stuck) {
      makeWay(placement, nowNanos);
    } else {
      stuckSinceNanos = nowNanos;
      if (!voters.isEmpty() && changingTo == null && nowNanos - idleUntilNanos >= 0) {
        improve(placement, voters, asMapped, nowNanos);
      }
    }
    Set<String> toProbe = new LinkedHashSet<>(betters(placement));
    if (stuck || !asMapped || isStopping()) {
      toProbe.addAll(placement.members());
      toProbe.addAll(voters);
    }
    toProbe.remove(self);
    return toProbe;
  }

  /** Whether a newcomer that the map no longer wants is still catching up. */
  private boolean isAddingInVain(Placement placement, List<String> voters) {
    return !voters.isEmpty()
        && aim(placement).members().stream()
            .anyMatch(member -> !voters.contains(member) && !placement.members().contains(member));
  }

  private void makeWay(Placement placement, long nowNanos) {
    Optional<String> heir = firstFit(placement.members(), nowNanos);
    if (heir.isPresent() && handOver(heir.get(), "it is stuck", nowNanos)) {
      return;
    }
    if (nowNanos - stuckSinceNanos >= RETRY_NANOS) {
      LOG.warn("Group {}: {} steps down, because it is stuck", placement.group(), self);
      engine.raft.stepDown(term, "stuck");
    }
  }

  private void improve(Placement placement, List<String> voters, boolean asMapped, long nowNanos) {
    if (!placement.members().contains(self) || isStopping()) {
      // An heir spares the group an election, and a leader that is outside its quorums.
      List<String> staying = placement.members().stream().filter(voters::contains).toList();
      firstFit(staying, nowNanos).ifPresent(heir -> handOver(heir, "it is leaving", nowNanos));
    } else if (!asMapped && isAgreed(placement, voters, nowNanos)) {
      LOG.info(
          "Group {}: changing voters {} to {}", placement.group(), voters, placement.members());
      changingTo = placement;
      idleUntilNanos = nowNanos + RETRY_NANOS;
      engine.raft.changeVoters(placement.members(), _ -> changingTo = null);
    } else {
      betters(placement).stream()
          .filter(peer -> voters.contains(peer) && isSteadilyFit(peer, nowNanos))
          .findFirst()
          .ifPresent(heir -> handOver(heir, "that is nearer home", nowNanos));
    }
  }

  /** Home, and while that is away the member nearest to it, where its clients and objects go. */
  private List<String> betters(Placement placement) {
    return placement.members().subList(0, placement.rank(self));
  }

  private boolean isSteadilyFit(String peer, long nowNanos) {
    return fresh(peer, nowNanos)
        .filter(it -> it.fit && nowNanos - it.fitSinceNanos >= FIT_BEFORE_GOING_HOME_NANOS)
        .isPresent();
  }

  /**
   * Whether every newcomer is let in and has this same map, and nobody has a newer one. A leader
   * that has restarted with an old map would otherwise undo a move.
   */
  private boolean isAgreed(Placement placement, List<String> voters, long nowNanos) {
    long revision = placement.revision();
    return peers.values().stream().allMatch(peer -> peer.answer.getPlacementRevision() <= revision)
        && placement.members().stream()
            .filter(member -> !voters.contains(member))
            .allMatch(
                newcomer ->
                    fresh(newcomer, nowNanos)
                        .map(Peer::answer)
                        .filter(it -> it.getAdmitted() && it.getPlacementRevision() == revision)
                        .isPresent());
  }

  private boolean isStopping() {
    return engine.context.shared().stopping().get();
  }

  private boolean handOver(String heir, String why, long nowNanos) {
    boolean begun = engine.raft.handOverTo(heir);
    peers.remove(heir);
    if (begun) {
      idleUntilNanos = nowNanos + RETRY_HAND_OVER_NANOS;
      LOG.info(
          "Group {}: {} hands over to {}, because {}", engine.context.group(), self, heir, why);
    }
    return begun;
  }

  private Optional<String> firstFit(List<String> candidates, long nowNanos) {
    return candidates.stream()
        .filter(peer -> fresh(peer, nowNanos).filter(Peer::fit).isPresent())
        .findFirst();
  }

  private Optional<Peer> fresh(String peer, long nowNanos) {
    return Optional.ofNullable(peers.get(peer))
        .filter(it -> nowNanos - it.heardNanos < FRESH_NANOS);
  }
}

package io.tenure.raft;

import static java.util.function.Predicate.not;

import io.tenure.raft.core.Position;
import io.tenure.raft.core.Voters;
import io.tenure.raft.election.CommittedEntries;
import io.tenure.raft.election.CommittedEntries.Mark;
import io.tenure.raft.election.ForgetfulPair;
import io.tenure.raft.election.Incarnations.Verdict;
import io.tenure.raft.election.LoneSurvivor;
import io.tenure.raft.election.OrderlyStop;
import io.tenure.raft.election.RestartGate;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.SilentVoters;
import io.tenure.raft.election.Testimony;
import io.tenure.raft.election.Testimony.Memory;
import io.tenure.raft.election.TwoVoters;
import io.tenure.raft.election.TwoVoters.Survivor;
import io.tenure.raft.snapshot.CommitPoint;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Absences;
import io.tenure.wire.RaftMessage.Answer;
import io.tenure.wire.RaftMessage.ContentCase;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.Probe;
import io.tenure.wire.RaftMessage.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running replica as its peers see it. At first it only probes and answers probes. Once the gate
 * admits it, it has a {@link Voter} too, and while it leads a {@link LeaderDuties}. Only the raft
 * loop runs it.
 */
final class RunningReplica {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplica.class);
  private static final long SLOW_TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final long FAST_TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PROBE_EVERY_NANOS = Duration.ofMillis(200).toNanos();

  private final Engine engine;
  private final ReplicaContext context;
  private final Supplier<Placement> placement;
  private final RestartGate gate;
  private final RefillMarker refillMarker;
  private final CommitMarkFile commitMarks;
  private final CommittedEntries committed;
  private final LoneSurvivor loneSurvivor;
  private final ForgetfulPair forgetfulPair;
  private final OrderlyStop orderlyStop;
  private final SilentVoters silence;
  private final LogLender lender;
  private final Replay replay = new Replay();
  private Voter voter;
  private LeaderDuties leadership;
  private long probedNanos;

  /** How much was committed before this start. Damage may have cut the log shorter than that. */
  private long markedIndex;

  /** Null unless the gate has asked the coordinators for their map. */
  private Future<?> mapConfirmation;

  /** A leader has said that the group had two voters at this index. Only status depends on it. */
  private long twoVotersAtIndex;

  /**
   * The highest revision of the map that a peer has reported. A restart may bring back an old map,
   * so this is learned again from the same answers that open the gate, just as the term is.
   */
  private long heardRevision;

  RunningReplica(Engine engine, Supplier<Placement> placement, long nonce) {
    this.engine = engine;
    this.context = engine.context;
    this.placement = placement;
    this.commitMarks =
        new CommitMarkFile(
            context.folder(), context.shared().background(), context.loop().nanoTime());
    long lastIndex = standing().log().index();
    Mark saved = commitMarks.loadFor(lastIndex, engine::termAt);
    this.markedIndex = saved.index();
    this.committed =
        new CommittedEntries(
            engine::termAt, saved.within(lastIndex), engine.appliedIndex(), engine.term());
    this.refillMarker = new RefillMarker(context.folder(), standing().log(), engine::aside);
    context.incarnations().begin(System.currentTimeMillis());
    this.gate = new RestartGate(context.self(), nonce, placement.get(), testimony());
    this.lender = new LogLender(engine);
    this.loneSurvivor = new LoneSurvivor(context.self());
    this.forgetfulPair = new ForgetfulPair(context.self());
    this.orderlyStop = new OrderlyStop(context.self());
    this.silence = new SilentVoters(engine.electionNanos, context.loop().nanoTime());
    this.probedNanos = context.loop().nanoTime() - PROBE_EVERY_NANOS;
    engine.proposals.onStandIn = () -> engine.execute(this::standInNamed);
  }

  private void standInNamed() {
    if (leadership != null && leadership.makeWayForStandIn(placement.get(), engine.nanoTime())) {
      probe(placement.get().members().stream().filter(not(context.self().node()::equals)).toList());
    }
  }

  void receive(String peer, RaftMessage message) {
    var sender = new ReplicaId(peer, message.getFromReplica());
    if (placement.get().hasRetired(sender)) {
      // It has not heard yet, or a backup has brought it back. With us it could form an old quorum.
      return;
    }
    if (!heeds(sender, message)) {
      return;
    }
    switch (message.getContentCase()) {
      case PROBE -> answer(sender, message.getProbe());
      case ANSWER -> heard(sender, message);
      case CALL -> {
        if (voter == null) {
          engine.links.putOff(sender, message.getCall());
        } else {
          voter.called(sender, message.getCall());
          if (engine.raft.follows(sender, message.getCall().getTerm())) {
            silence.followed(sender, engine.nanoTime());
          }
        }
      }
      case REPLY -> {
        if (voter != null) {
          voter.replied(sender, message.getReply());
        }
        if (leadership != null && message.getReply().getVerdict() != Reply.Verdict.NOT_NOW) {
          leadership.replied(peer, !message.getCannotSave(), context.loop().nanoTime());
        }
      }
      case CHECKPOINT -> engine.transfers.receive(peer, message.getCheckpoint());
      case FORMER_ENTRIES -> {
        if (LentEntries.needsDisk(message.getFormerEntries())) {
          engine.aside(() -> borrow(peer, message.getFormerEntries()));
        } else {
          borrow(peer, message.getFormerEntries());
        }
      }
      case FORMER_ENTRIES_DECLINED ->
          engine.formerLog.declinedBy(sender, message.getFormerEntriesDeclined());
      case CONTENT_NOT_SET -> {}
    }
  }

  private void borrow(String peer, FormerEntries lent) {
    LentEntries.take(engine, lent, committedIndex())
        .ifPresent(it -> context.send(peer, RaftMessage.newBuilder().setFormerEntriesDeclined(it)));
  }

  private boolean heeds(ReplicaId sender, RaftMessage message) {
    Verdict verdict =
        context.incarnations().receive(sender, message.getIncarnations(), placement.get());
    if (verdict == Verdict.RECEIVER_SUPERSEDED) {
      engine.latch.blow(
          new IOException(
              "a peer cannot rule out that another process has run under this node's id"));
    } else if (verdict == Verdict.SENDER_SUPERSEDED
        && message.getContentCase() != ContentCase.CONTENT_NOT_SET) {
      // The incarnations that every message carries are all that it needs to be told.
      context.send(sender.node(), RaftMessage.newBuilder());
    }
    return verdict == Verdict.HEED;
  }

  /** Returns when to tick next: soon only if an election may be near, to keep idle groups cheap. */
  long tick() {
    long now = context.loop().nanoTime();
    engine.tick(now);
    // A bad record up to the mark counts as damage, so the mark must not pass what is synced.
    var mark =
        new Mark(Math.min(engine.raft.committedIndex(), engine.raft.syncedIndex()), engine.term());
    commitMarks.saveIfDue(mark, now, () -> savingOfCommitPoint(mark.index()));
    updateGate();
    if (voter != null) {
      voter.tick();
    }
    if (!replay.isOver() && gate.mayStand()) {
      replay.observe(engine.lastApplied(), standing().log().index(), now);
    }
    if (now - probedNanos >= PROBE_EVERY_NANOS) {
      probedNanos = now;
      probe(
          Stream.of(
                  gate.nextProbes(),
                  probesForAPartner(),
                  probesWithoutAVote(),
                  probesBeforeStopping())
              .flatMap(List::stream)
              .map(ReplicaId::node)
              .distinct()
              .toList());
      admitIfReady();
      lead(now);
    }
    boolean electionIsNear =
        voter != null && voter.quietNanos() + SLOW_TICK_NANOS > engine.electionNanos;
    return electionIsNear ? FAST_TICK_NANOS : SLOW_TICK_NANOS;
  }

  private Runnable savingOfCommitPoint(long index) {
    Optional<CommitPoint> point = engine.commitPointAt(index);
    return () -> point.ifPresent(new CommitPointFile(context.folder())::save);
  }

  /** The silent nodes that {@link #vouch} would give up. */
  List<String> nodesAtStake() {
    updateGate();
    return Stream.concat(gate.nodesAtStake().stream(), loneSurvivor.nodeAtStake().stream())
        .distinct()
        .toList();
  }

  /** Returns whether the replica was held back. */
  boolean vouch(Set<String> givenUp) {
    updateGate();
    boolean wasHeldBack = gate.vouch(givenUp);
    admitIfReady();
    boolean wasAlone = loneSurvivor.vouch(wasHeldBack, givenUp);
    return wasHeldBack || wasAlone;
  }

  /** See {@link OrderlyStop}. */
  boolean isReadyToStop() {
    return context.shared().stopping().get()
        && (!gate.mayStand()
            || orderlyStop.isReady(
                standing(),
                !engine.settledVoters().isEmpty(),
                placement.get().wantedVoters(),
                context.loop().nanoTime()));
  }

  ReplicaStatus status() {
    boolean leads = engine.raft.leads() && leadership != null && leadership.term() == engine.term();
    List<ReplicaId> voters = engine.raft.leads() ? engine.settledVoters() : List.of();
    boolean isReplaying = !replay.isOver() && !engine.leader().isEmpty();
    Optional<String> withoutVote = whyItHasNoVote();
    return new ReplicaStatus(
        context.group(),
        voter != null && gate.mayStand() && withoutVote.isEmpty(),
        gate.waitingFor()
            .or(loneSurvivor::waitingFor)
            .or(() -> withoutVote)
            .orElse(isReplaying ? "Applying its log." : ""),
        engine.leader(),
        engine.term(),
        voters.stream()
            .map(ReplicaId::node)
            .sorted(Comparator.comparingInt(placement.get()::rank))
            .toList(),
        leads ? leadership.confirmedRevision() : 0,
        engine.appliedIndex(),
        context.checkpoints().get(),
        context.checkpointsInstalled().get(),
        engine.transfers.catchUp(),
        false);
  }

  /** Until the third member of a group votes again, the group cannot lose either of the others. */
  private Optional<String> whyItHasNoVote() {
    List<ReplicaId> pair = TwoVoters.pairIn(standing());
    // Its own log may not have reached the entry that left it out.
    boolean hasTwoVoters = !pair.isEmpty() || engine.lastApplied() < twoVotersAtIndex;
    boolean isLeftOut =
        hasTwoVoters
            && !pair.contains(context.self())
            && placement.get().wantedVoters().contains(context.self());
    return isLeftOut
        ? Optional.of(
            "The group has gone on with two voters. This replica gets its vote back once it has"
                + " caught up, which needs both of them.")
        : Optional.empty();
  }

  private List<ReplicaId> probesForAPartner() {
    if (!engine.leader().isEmpty()) {
      loneSurvivor.reset();
      return List.of();
    }
    return loneSurvivor.nextProbes(standing(), placement.get().wantedVoters());
  }

  private List<ReplicaId> probesWithoutAVote() {
    return engine.raft.knowsLeader()
        ? List.of()
        : forgetfulPair.votersIn(standing(), placement.get().possibleVoters());
  }

  private List<ReplicaId> probesBeforeStopping() {
    return context.shared().stopping().get()
        ? orderlyStop.nextProbes(placement.get().wantedVoters())
        : List.of();
  }

  private void standBeside(Survivor survivor) {
    TwoVoters.threeBesideSurvivor(
            context.self(), standing(), placement.get().wantedVoters(), survivor)
        .ifPresent(
            three -> {
              forgetfulPair.forget(survivor.givenUp());
              standAmong(List.of(survivor.id(), context.self()), three);
            });
  }

  private void standAmong(List<ReplicaId> voters, List<ReplicaId> oldVoters) {
    if (gate.mayStand() && engine.raft.overrideVoters(new Voters(voters, oldVoters))) {
      LOG.warn(
          "Group {}: at an operator's word, {} stands among {}",
          context.group(),
          context.self(),
          voters);
    }
  }

  private void lead(long now) {
    if (engine.raft.leads()) {
      if (leadership == null || leadership.term() != engine.term()) {
        leadership = new LeaderDuties(engine, orderlyStop, silence, now);
        LOG.info(
            "Group {}: {} leads term {}", context.group(), context.shared().node(), engine.term());
      }
      probe(leadership.tick(placement.get(), heardRevision, now));
    } else {
      silence.tickAsFollower(voter == null ? 0 : voter.quietNanos(), now);
      if (silence.silentFor(0).isEmpty()) {
        engine.heardOfLeastSaved(Long.MAX_VALUE);
      }
    }
  }

  private void probe(Collection<String> peers) {
    for (String peer : peers) {
      Probe.Builder probe =
          Probe.newBuilder()
              .setNonce(gate.nonce())
              .setIsStopping(context.shared().stopping().get())
              .setPlacementRevision(placement.get().revision());
      if (engine.raft.leads() && !TwoVoters.pairIn(standing()).isEmpty()) {
        probe.setTwoVotersAtIndex(engine.lastApplied());
      }
      if (!engine.raft.knowsLeader()) {
        addGivenUp(probe);
        gate.loanToAskOf(peer).ifPresent(probe::setLoan);
      } else if (engine.raft.leads() && leadership != null) {
        addAbsences(probe);
      }
      context.send(peer, RaftMessage.newBuilder().setProbe(probe));
    }
  }

  private void addAbsences(Probe.Builder probe) {
    leadership
        .missingVoters()
        .forEach(
            (missing, nanos) ->
                probe
                    .getAbsencesBuilder()
                    .putSilentNanos(missing.toString(), nanos)
                    .setLeastSavedIndex(engine.leastSavedByPeers()));
  }

  private void noteAbsences(Absences absences) {
    Map<ReplicaId, Long> missing = new HashMap<>();
    absences.getSilentNanosMap().forEach((id, nanos) -> missing.put(ReplicaId.parse(id), nanos));
    silence.told(missing, context.loop().nanoTime());
    engine.heardOfLeastSaved(absences.getLeastSavedIndex());
  }

  private void addGivenUp(Probe.Builder probe) {
    Stream.concat(gate.givenUp().stream(), loneSurvivor.givenUp().stream())
        .distinct()
        .sorted()
        .forEach(it -> probe.addGivenUp(it.toString()).setLogEnd(standing().log().toLogEnd()));
  }

  private void answer(ReplicaId peer, Probe probe) {
    if (voter != null && probe.getResignedTerm() != 0) {
      voter.leaderResigned(peer.node(), probe.getResignedTerm());
      return;
    }
    if (probe.getIsStopping()) {
      orderlyStop.noticeFrom(peer, context.loop().nanoTime());
    }
    if (probe.getGivenUpCount() > 0 && gate.mayStand()) {
      List<ReplicaId> givenUp = probe.getGivenUpList().stream().map(ReplicaId::parse).toList();
      standBeside(new Survivor(peer, Position.of(probe.getLogEnd()), givenUp));
    }
    if (probe.hasLoan()) {
      lender.asked(probe.getLoan());
    }
    if (probe.hasAbsences() && !engine.raft.leads()) {
      noteAbsences(probe.getAbsences());
    }
    twoVotersAtIndex = Math.max(twoVotersAtIndex, probe.getTwoVotersAtIndex());
    Standing own = standing();
    Probation probation = context.shared().probation();
    Answer.Builder answer =
        Answer.newBuilder()
            .setNonce(probe.getNonce())
            .setTerm(own.term())
            .setLastLogTerm(own.log().term())
            .setLastLogIndex(own.log().index())
            .addAllVoters(own.voters().stream().map(ReplicaId::toString).toList())
            .addAllOldVoters(own.oldVoters().stream().map(ReplicaId::toString).toList())
            .setIsWitness(gate.mayStand())
            .setIsEmptied(refillMarker.isEmptied())
            .setCommittedIndex(committedIndex())
            .setCommittedTerm(committedTerm())
            .setIsSearching(isSearching())
            .setAdmitted(voter != null)
            .setFitToLead(voter != null && voter.isFitToLead())
            .setAppliedIndex(engine.lastApplied())
            .setPlacementRevision(placement.get().revision())
            .setNewestRevision(Math.max(placement.get().revision(), heardRevision))
            .setProbeRevision(probe.getPlacementRevision())
            .setErrandNanos(Math.max(engine.errands.worstNanos(), probation.slowErrandNanos()))
            .setIsOnProbation(probation.isOn());
    if (!gate.mayStand()) {
      answer
          .setHeardCommitted(gate.hearsay().committed().toLogEnd())
          .setFloor(gate.hearsay().floor().toLogEnd());
    }
    engine.formerLog.wholeEnd().map(Position::toLogEnd).ifPresent(answer::setFormerLogEnd);
    engine.formerLog.soundEnd().map(Position::toLogEnd).ifPresent(answer::setLendsUpTo);
    engine.formerLog.unmetLogs().stream()
        .sorted()
        .map(Position::toLogEnd)
        .forEach(answer::addUnmetLogs);
    if (!engine.latch.isBlown()) {
      context.send(peer.node(), RaftMessage.newBuilder().setAnswer(answer));
    }
  }

  private void heard(ReplicaId peer, RaftMessage message) {
    Answer answer = message.getAnswer();
    heardRevision =
        Math.max(
            heardRevision, Math.max(answer.getNewestRevision(), answer.getPlacementRevision()));
    if (answer.getIsSearching() || isSearching()) {
      gate.lendingGoesOn();
    }
    updateGate();
    Testimony testimony = Testimony.in(message);
    gate.heard(peer, answer.getNonce(), testimony);
    updateGate();
    // A peer that has restarted since this replica was let in may be waiting for its former log.
    boolean mayHoldPeerBack = voter != null && !engine.raft.knowsLeader() && !answer.getAdmitted();
    if ((gate.waitsForLostLogs() || mayHoldPeerBack) && hasFormerLog()) {
      engine.aside(() -> lend(peer, testimony));
    }
    List<ReplicaId> voters = forgetfulPair.votersIn(standing(), placement.get().possibleVoters());
    forgetfulPair
        .heard(peer, testimony, standing().log(), voters)
        .filter(_ -> gate.mayStand())
        .ifPresent(oldVoters -> engine.raft.overrideVoters(new Voters(voters, oldVoters)));
    orderlyStop.heard(peer);
    loneSurvivor.heard(peer, answer.getAdmitted()).ifPresent(three -> standAmong(three, List.of()));
    if (leadership != null && !message.getCannotSave()) {
      leadership.heard(peer, answer, context.loop().nanoTime());
      leadership.makeWayForStandIn(placement.get(), context.loop().nanoTime());
    }
  }

  /** Offers the former log to the peer, and to this replica's own log. */
  private void lend(ReplicaId peer, Testimony theirs) {
    FormerLog former = engine.formerLog;
    long nowNanos = context.loop().nanoTime();
    former
        .offerFor(peer, theirs, nowNanos)
        .ifPresent(it -> context.send(peer.node(), RaftMessage.newBuilder().setFormerEntries(it)));
    former
        .offerFor(context.self(), testimony(), nowNanos)
        .flatMap(it -> LentEntries.take(engine, it, committedIndex()))
        .ifPresent(refusal -> former.declinedBy(context.self(), refusal));
  }

  private boolean hasFormerLog() {
    return engine.formerLog.soundEnd().isPresent();
  }

  private boolean isSearching() {
    return engine.formerLog.isSearching(context.loop().nanoTime());
  }

  private void updateGate() {
    if (!gate.mayStand()) {
      // Before the map is read, which is then at least the one that was confirmed.
      boolean isMapConfirmed = mapConfirmation != null && mapConfirmation.isDone();
      gate.update(placement.get(), testimony());
      if (isMapConfirmed) {
        mapConfirmation = null;
        gate.mapConfirmed();
      }
      if (mapConfirmation == null && gate.askForMap()) {
        mapConfirmation = context.shared().mapConfirmer().confirmFor(context.group());
      }
    }
    admitIfReady();
  }

  private void admitIfReady() {
    if (gate.mayStand() && standing().log().index() < committed.indexAtStart()) {
      // A log at its floor has every committed entry, unless the group has lost some.
      engine.aside(() -> Divergence.recordAndThrow(context.folder()));
      return;
    }
    if (gate.mayStand()) {
      // Its log has those entries again, or they have been given up.
      markedIndex = 0;
    }
    if ((gate.mayStand() || gate.wasOpenedByOperator()) && hasFormerLog() && isFloorSynced()) {
      engine.aside(engine.formerLog::forget);
    }
    if (gate.isAdmitted()) {
      refillMarker.update(
          gate.mayStand() || gate.wasOpenedByOperator(),
          standing().log(),
          Math.min(committedIndex(), engine.raft.syncedIndex()),
          isFloorSynced());
      refillMarker.noteFloor(gate.floor());
    }
    if (voter != null && engine.term() < gate.fencedTerm()) {
      // An operator has given entries up.
      engine.raft.stepDown(gate.fencedTerm());
    }
    if (voter == null && gate.isAdmitted()) {
      engine.requireSavedLog();
      context.incarnations().gateOpened();
      engine.raft.stepDown(gate.fencedTerm());
      voter = new Voter(engine, gate, committed, placement);
      LOG.info(
          "Group {}: {} is let in at term {}",
          context.group(),
          context.shared().node(),
          engine.term());
    }
  }

  private boolean isFloorSynced() {
    return gate.isFloorSynced(engine.raft.syncedIndex(), engine.raft.log().lastIndex());
  }

  private Testimony testimony() {
    Memory memory = refillMarker.isEmptied() ? Memory.EMPTIED : Memory.UNPROVEN;
    return new Testimony(
        standing(),
        memory,
        committedIndex(),
        committedTerm(),
        context.incarnations().newest(),
        engine.formerLog.wholeEnd(),
        engine.formerLog.soundEnd(),
        engine.formerLog.unmetLogs(),
        Testimony.Hearsay.NONE);
  }

  private long committedIndex() {
    return Math.max(engine.raft.committedIndex(), Math.max(committed.indexAtStart(), markedIndex));
  }

  private long committedTerm() {
    return engine.termAt(Math.min(committedIndex(), standing().log().index()));
  }

  private Standing standing() {
    return engine.standing(placement.get().wantedVoters());
  }
}

package io.tenure.replication;

import io.tenure.replication.RestartGate.Position;
import io.tenure.replication.RestartGate.Standing;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Answer;
import io.tenure.wire.RaftMessage.Probe;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running replica as its peers see it. At first it only probes and answers probes. Once the gate
 * admits it, it has a {@link Voter} too, and while it leads a {@link Leadership}. Only the raft
 * loop runs it.
 */
final class Member {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final long SLOW_TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final long FAST_TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PROBE_EVERY_NANOS = Duration.ofMillis(200).toNanos();

  private final Engine engine;
  private final Seat seat;
  private final Supplier<Placement> placement;
  private final RestartGate gate;
  private final Replay replay = new Replay();
  private Voter voter;
  private Leadership leadership;
  private long probedNanos;

  Member(Engine engine, Supplier<Placement> placement, long nonce) {
    this.engine = engine;
    this.seat = engine.seat;
    this.placement = placement;
    this.gate = new RestartGate(seat.shared().node(), nonce, placement.get(), standing());
    this.probedNanos = seat.loop().nanoTime() - PROBE_EVERY_NANOS;
  }

  void receive(String peer, RaftMessage message) {
    switch (message.getContentCase()) {
      case PROBE -> answer(peer, message.getProbe());
      case ANSWER -> heard(peer, message.getAnswer());
      case CALL -> {
        Responder responder = new Responder(seat, engine.fuse, peer, message.getCall().getId());
        if (voter == null) {
          responder.sendResponse(Responder.refusal("the replica has not been let in yet"));
        } else {
          voter.called(message.getCall(), responder);
        }
      }
      case REPLY -> {
        if (voter != null) {
          voter.replied(peer, message.getReply());
        }
        if (leadership != null && !message.getReply().hasError()) {
          leadership.replied(peer, seat.loop().nanoTime());
        }
      }
      case CONTENT_NOT_SET -> {}
    }
  }

  /** Returns when to tick next: soon only if an election may be near, to keep idle groups cheap. */
  long tick() {
    long now = seat.loop().nanoTime();
    engine.calls.expire(now);
    updateGate();
    if (voter != null) {
      voter.tick();
    }
    if (!replay.isOver() && gate.mayStand()) {
      replay.observe(engine.raft.lastApplied(), standing().log().index(), now);
    }
    if (now - probedNanos >= PROBE_EVERY_NANOS) {
      probedNanos = now;
      probe(gate.nextProbes());
      admitIfReady();
      lead(now);
    }
    boolean electionIsNear =
        voter != null && voter.quietNanos() + SLOW_TICK_NANOS > Stagger.ELECTION_TIMEOUT.toNanos();
    return electionIsNear ? FAST_TICK_NANOS : SLOW_TICK_NANOS;
  }

  /** Returns whether the replica was held back. */
  boolean vouch() {
    updateGate();
    boolean wasHeldBack = gate.vouch();
    admitIfReady();
    return wasHeldBack;
  }

  ReplicaStatus status() {
    // Read before the voters, or a change that ended in between would be missing from both.
    long revision =
        (leadership == null ? placement.get() : leadership.aim(placement.get())).revision();
    List<String> voters = engine.raft.leads() ? engine.raft.settledVoters() : List.of();
    boolean isReplaying = !replay.isOver() && !engine.leader().isEmpty();
    return new ReplicaStatus(
        seat.group(),
        voter != null && gate.mayStand(),
        gate.waitingFor().orElse(isReplaying ? "Applying its log." : ""),
        engine.leader(),
        engine.term(),
        voters.stream().sorted(Comparator.comparingInt(placement.get()::rank)).toList(),
        revision,
        engine.appliedIndex(),
        seat.checkpoints().get(),
        seat.checkpointsInstalled().get());
  }

  private void lead(long now) {
    if (engine.raft.leads()) {
      if (leadership == null || leadership.term() != engine.term()) {
        leadership = new Leadership(engine, now);
        LOG.info("Group {}: {} leads term {}", seat.group(), seat.shared().node(), engine.term());
      }
      probe(leadership.tick(placement.get(), now));
    }
  }

  private void probe(Collection<String> peers) {
    for (String peer : peers) {
      seat.send(peer, RaftMessage.newBuilder().setProbe(Probe.newBuilder().setNonce(gate.nonce())));
    }
  }

  private void answer(String peer, Probe probe) {
    Standing own = standing();
    Answer.Builder answer =
        Answer.newBuilder()
            .setNonce(probe.getNonce())
            .setTerm(own.term())
            .setLastLogTerm(own.log().term())
            .setLastLogIndex(own.log().index())
            .addAllVoters(own.voters())
            .addAllOldVoters(own.oldVoters())
            .setAdmitted(voter != null)
            .setFitToLead(voter != null && voter.isFitToLead())
            .setAppliedIndex(engine.raft.lastApplied())
            .setPlacementRevision(placement.get().revision());
    if (!engine.fuse.isBlown()) {
      seat.send(peer, RaftMessage.newBuilder().setAnswer(answer));
    }
  }

  private void heard(String peer, Answer answer) {
    Position log = new Position(answer.getLastLogTerm(), answer.getLastLogIndex());
    updateGate();
    gate.heard(
        peer,
        answer.getNonce(),
        new Standing(answer.getTerm(), log, answer.getVotersList(), answer.getOldVotersList()));
    admitIfReady();
    if (leadership != null) {
      leadership.heard(peer, answer, seat.loop().nanoTime());
    }
  }

  private void updateGate() {
    if (!gate.mayStand()) {
      gate.update(placement.get(), standing());
      admitIfReady();
    }
  }

  private void admitIfReady() {
    if (voter == null && gate.isAdmitted()) {
      engine.raft.stepDown(gate.fencedTerm(), "let in");
      voter = new Voter(engine, gate, placement);
      LOG.info(
          "Group {}: {} is let in at term {}", seat.group(), seat.shared().node(), engine.term());
    }
  }

  private Standing standing() {
    return engine.raft.standing(engine.term(), placement.get().members());
  }
}

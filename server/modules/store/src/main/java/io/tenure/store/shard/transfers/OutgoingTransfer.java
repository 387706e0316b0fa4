package io.tenure.store.shard.transfers;

import io.tenure.group.Machine;
import io.tenure.store.shard.ledger.TransferRules;
import io.tenure.store.shard.moves.Moves;
import io.tenure.wire.Answer;
import io.tenure.wire.ArrivalStatus;
import io.tenure.wire.DepartureRecord.Step;
import io.tenure.wire.Question;
import io.tenure.wire.TransferOrder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A source's leader at work on one transfer of shares. It proposes each step of {@link
 * TransferRules} when the {@link ShareCopy} is ready for it, and then delivers the verdict.
 *
 * <p>None of this is in the log. A leader that finds a copy half done aborts that transfer.
 */
final class OutgoingTransfer implements AutoCloseable {
  /** The objects run meanwhile, so there is time for single moves in the shares to end. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Frozen shares serve nobody, so the whole freeze has this long, and a few round trips. */
  private static final long LONGEST_FREEZE_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long REPEAT_NANOS = Duration.ofMillis(300).toNanos();

  final TransferOrder order;
  private final Transfers transfers;
  private final Moves moves;
  private final TransferRules rules;

  /** Null if another leader began the transfer, and once the copy has no further use. */
  private ShareCopy copy;

  /** The objects whose holders have been asked to release them. */
  private final Set<String> stopped = new LinkedHashSet<>();

  private Step seenStep = Step.COPYING;
  private long stepNanos;
  private long progressNanos;
  private Step proposedStep;
  private long proposedNanos;
  private long askedHoldersNanos;

  /** The id of the question that carries the verdict, or 0 before there is one. */
  private long verdict;

  private boolean isVerdictConfirmed;

  OutgoingTransfer(Transfers transfers, Moves moves, TransferOrder order) {
    this.transfers = transfers;
    this.moves = moves;
    this.rules = moves.ledger.transfers;
    this.order = order;
    this.progressNanos = moves.nanoTime();
    this.askedHoldersNanos = progressNanos - REPEAT_NANOS;
  }

  void beginCopy(Machine.Parts parts) {
    copy = new ShareCopy(parts, moves, order, this::progressed);
  }

  private void progressed() {
    progressNanos = moves.nanoTime();
    advance();
  }

  /** Takes whatever step is due. It may be called at any time between two entries. */
  void advance() {
    Step step = rules.state().getDeparture().getStep();
    if (step != seenStep) {
      seenStep = step;
      stepNanos = moves.nanoTime();
    }
    if (step == Step.COMMITTED || step == Step.ABORTED) {
      stopCopying();
      announce(step == Step.COMMITTED);
    } else if (copy != null && copy.isComplete()) {
      propose(Step.COMMITTED);
    } else if (copy == null || copy.hasFailed() || isOverdue()) {
      stopCopying();
      propose(Step.ABORTED);
    } else {
      copy.advance();
      prepareNextStep();
    }
  }

  private boolean isOverdue() {
    long nowNanos = moves.nanoTime();
    return switch (seenStep) {
      case FROZEN -> nowNanos - stepNanos > LONGEST_FREEZE_NANOS + 4 * transfers.commitNanos();
      case CLOSING -> nowNanos - stepNanos > PATIENCE_NANOS;
      default -> nowNanos - progressNanos > PATIENCE_NANOS + copy.longestTransferNanos();
    };
  }

  private void prepareNextStep() {
    if (seenStep == Step.FROZEN) {
      awaitReleases();
    } else if (seenStep == Step.COPYING && copy.hasCaughtUp()) {
      propose(Step.CLOSING);
    } else if (seenStep == Step.CLOSING
        && copy.hasCaughtUp()
        && !rules.hasHeir()
        && !transfers.isAnyTrialRunning()) {
      propose(Step.FROZEN);
    }
  }

  private void awaitReleases() {
    Set<String> held = copy.heldObjects();
    if (held.isEmpty() && !transfers.isAnyTrialRunning()) {
      copy.finish();
    } else if (moves.nanoTime() - askedHoldersNanos >= REPEAT_NANOS) {
      askedHoldersNanos = moves.nanoTime();
      stopped.addAll(held);
      held.forEach(moves::askHolderToLetGo);
    }
  }

  private void announce(boolean isCommitted) {
    if (isVerdictConfirmed || moves.groups.hasRetired(order.getToShard())) {
      transfers.reclaims.add(isCommitted ? order.getToShard() : moves.shard(), stopped);
      stopped.clear();
      propose(isCommitted ? Step.SWEEPING : Step.FINISHED);
    } else if (verdict == 0) {
      Question.Builder question = Question.newBuilder();
      question.getTransferVerdictBuilder().setTransfer(order.getId()).setIsCommitted(isCommitted);
      verdict = moves.peers.ask(order.getToShard(), question, this::confirms);
    }
  }

  private boolean confirms(Answer answer) {
    ArrivalStatus status = answer.getArrivalStatus();
    isVerdictConfirmed = status.getTransfer() >= order.getId() && status.getPieces() == 0;
    return isVerdictConfirmed;
  }

  private void propose(Step step) {
    if (step != proposedStep || moves.nanoTime() - proposedNanos > REPEAT_NANOS) {
      proposedStep = step;
      proposedNanos = moves.nanoTime();
      transfers.propose(order, step);
    }
  }

  private void stopCopying() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  @Override
  public void close() {
    stopCopying();
    moves.peers.cancel(verdict);
  }
}

package io.tenure.store.shard.transfers;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.TransferRules;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.trial.TrialLeases;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Command;
import io.tenure.wire.DepartureRecord;
import io.tenure.wire.DepartureRecord.Step;
import io.tenure.wire.Question;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.TransferPiece;
import io.tenure.wire.TransferVerdict;
import java.util.function.BooleanSupplier;

/**
 * A shard leader's part in transfers of shares. As a source, it begins the transfer that the map
 * orders, and drives it. As a target, it logs what the source sends, and answers from what the log
 * has made of that. Afterwards it sweeps. {@link TransferRules} describes the protocol.
 */
public final class Transfers {
  final Reclaims reclaims;
  private final Machine.Parts parts;
  private final Leadership leadership;
  private final ProposalBatcher batcher;
  private final Moves moves;
  private final TransferRules rules;
  private final TrialLeases trials;
  private final BooleanSupplier isHeldForBackup;

  /** Null unless this replica leads, and shares are leaving. */
  private OutgoingTransfer outgoing;

  /** Null unless this replica leads, and is deleting what a transfer has left behind. */
  private Sweep sweep;

  /** While a backup's snapshots are taken, shards tell each other nothing, so that those agree. */
  public Transfers(
      Machine.Parts parts,
      Leadership leadership,
      ProposalBatcher batcher,
      Moves moves,
      TrialLeases trials,
      BooleanSupplier isHeldForBackup) {
    this.parts = parts;
    this.leadership = leadership;
    this.batcher = batcher;
    this.moves = moves;
    this.rules = moves.ledger.transfers;
    this.trials = trials;
    this.reclaims = new Reclaims(parts.outbox(), moves.groups);
    this.isHeldForBackup = isHeldForBackup;
  }

  public static boolean includes(Question question) {
    return question.hasTransferPiece() || question.hasTransferVerdict();
  }

  public void consider(Address asker, Question question) {
    if (!leadership.leads()) {
      leadership.decline(asker, question);
      return;
    }
    TransferPiece piece = question.getTransferPiece();
    TransferVerdict verdict = question.getTransferVerdict();
    long transfer = question.hasTransferPiece() ? piece.getTransfer() : verdict.getTransfer();
    if (question.hasTransferVerdict()) {
      propose(TransferCommand.newBuilder().setVerdict(verdict));
      if (verdict.getIsCommitted()) {
        rules.noteCommitted(transfer);
      }
    } else if (piece.getNumber() > rules.statusOf(transfer).getPieces()) {
      propose(TransferCommand.newBuilder().setPiece(piece));
    }
    // The question may be large, and the log slow.
    Question brief = question.toBuilder().clearKind().build();
    batcher.afterNextEntry(() -> answer(asker, brief, transfer));
  }

  private void answer(Address asker, Question question, long transfer) {
    rules.takeObjectsInTheWay().forEach(moves::askHolderToLetGo);
    if (isHeldForBackup.getAsBoolean()) {
      leadership.decline(asker, question);
    } else {
      Answer.Builder answer = Answer.newBuilder().setArrivalStatus(rules.statusOf(transfer));
      leadership.answer(asker, question.getId(), answer.setTime(moves.ledger.history.time()));
    }
  }

  boolean isAnyTrialRunning() {
    return trials.mayHoldAny(rules::isClosingOrFrozen);
  }

  /** To be called on every replica, once the table has committed an entry. */
  public void entryApplied() {
    if (leadership.leads() && (!rules.isIdle() || outgoing != null || sweep != null)) {
      follow(/* mayCopy= */ true);
    }
  }

  public void leaderChanged() {
    stopTransfer();
    stopSweep();
    if (leadership.leads()) {
      follow(/* mayCopy= */ false);
    }
  }

  /** Only the leader calls this. */
  public void tick() {
    reclaims.tick();
    if (rules.isIdle()) {
      moves
          .groups
          .transferOrder(parts.group())
          .filter(order -> order.getId() > rules.state().getLastBegun())
          .ifPresent(order -> propose(order, Step.COPYING));
    } else {
      follow(/* mayCopy= */ false);
    }
    if (sweep != null && sweep.hasStalled()) {
      // The next sweep uses the same numbers, so this one's batches must have left the log first.
      Sweep stalled = sweep;
      stalled.close();
      batcher.afterNextEntry(() -> sweep = stalled.equals(sweep) ? null : sweep);
    }
  }

  /** Starts, advances and stops the work that the log's state calls for. */
  private void follow(boolean mayCopy) {
    DepartureRecord departure = rules.state().getDeparture();
    long leaving = departure.getStep() == Step.SWEEPING ? 0 : departure.getOrder().getId();
    if (outgoing != null && outgoing.order.getId() != leaving) {
      stopTransfer();
    }
    if (sweep != null && sweep.transfer != rules.sweptTransfer()) {
      stopSweep();
    }
    if (outgoing == null && leaving != 0) {
      outgoing = new OutgoingTransfer(this, moves, departure.getOrder());
      if (mayCopy && departure.getStep() == Step.COPYING) {
        outgoing.beginCopy(parts);
      }
    } else if (sweep == null && rules.sweptTransfer() != 0) {
      sweep = new Sweep(parts, moves.ledger, this::propose);
    }
    if (outgoing != null) {
      outgoing.advance();
    } else if (sweep != null) {
      sweep.advance();
    }
  }

  private void stopTransfer() {
    if (outgoing != null) {
      outgoing.close();
      outgoing = null;
    }
  }

  private void stopSweep() {
    if (sweep != null) {
      sweep.close();
      sweep = null;
    }
  }

  long commitNanos() {
    return batcher.commitNanos();
  }

  void propose(TransferOrder order, Step step) {
    DepartureRecord.Builder next = DepartureRecord.newBuilder().setOrder(order).setStep(step);
    propose(TransferCommand.newBuilder().setStep(next));
  }

  private void propose(TransferCommand.Builder command) {
    batcher.add(Command.newBuilder().setTransfer(command));
  }
}

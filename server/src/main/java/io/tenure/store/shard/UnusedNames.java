package io.tenure.store.shard;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.store.trial.TrialLeases;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.Command;
import io.tenure.wire.Contested;
import io.tenure.wire.Lease;
import io.tenure.wire.Operation;
import io.tenure.wire.Outbox;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.TrialLease;
import java.util.function.Consumer;

/**
 * For a generated name, a shard does what the directory would for another. It says whether the name
 * is in use, and keeps it unused while it is read under a {@linkplain TrialLeases trial lease}.
 */
final class UnusedNames {
  final TrialLeases trials;

  private final int shard;
  private final Leadership leadership;
  private final Ledger ledger;
  private final HomeProofs homes;
  private final HomeAudit audit;
  private final Outbox outbox;

  UnusedNames(
      Machine.Parts parts,
      Leadership leadership,
      Ledger ledger,
      ProposalBatcher batcher,
      HomeProofs homes,
      HomeAudit audit) {
    this.audit = audit;
    this.homes = homes;
    this.outbox = parts.outbox();
    this.shard = parts.group();
    this.leadership = leadership;
    this.ledger = ledger;
    this.trials =
        new TrialLeases(
            parts,
            leadership,
            batcher::add,
            it -> sayWhetherInUse(it.getObject(), Address.host(it.getHost()), it.getQuestion()),
            this::mayGrant);
  }

  /**
   * A transfer's target knows nothing of this shard's trial leases, so none may outlast a freeze.
   * They end before it begins, so that the shares' objects do not have to wait for them.
   */
  private boolean mayGrant(TrialLease trial) {
    String object = trial.getObject();
    return !ledger.transfers.isClosingOrFrozen(object)
        && !ledger.shares.isGone(object)
        && makesWayFor(trial);
  }

  /**
   * An heir may start an unused name without the log's knowledge. It keeps its own trials apart
   * from that, but anybody else's has to wait until it has given the share up.
   */
  private boolean makesWayFor(TrialLease trial) {
    String object = trial.getObject();
    Lease lease = ledger.lease(object);
    TenancyRecord heir = ledger.heirs.heirTo(object, lease);
    if (heir == null
        || (trial.getShard() == shard && heir.getId() == trial.getTenancy())
        || Ledger.isInUse(lease)) {
      return true;
    }
    outbox.send(
        Address.host(heir.getHost()),
        Contested.newBuilder().setShard(shard).setObject(object).setIsShare(true).build());
    return false;
  }

  /** Whether a claim of this name would be logged at once, so that its heir may count on it. */
  boolean admitsLook(String object, Lease lease) {
    return lease.getSequence() > 0
        ? !audit.holdsBack(object)
        : !mustWait(object) && homes.needsNoProof(object);
  }

  void sayWhetherInUse(String object, Address asker, long question) {
    Consumer<Answer.Builder> reply =
        ledger.shares.unlessChanged(it -> leadership.answer(asker, question, it));
    if (ledger.shares.isGone(object)) {
      reply.accept(ledger.shares.forward(object));
    } else {
      ledger.findAside(
          object, isInUse -> reply.accept(Answer.newBuilder().setHome(isInUse ? shard : 0)));
    }
  }

  /** Whether a claim or a move, which would put the name to use, has to wait for a trial. */
  boolean mustWait(String object) {
    return !trials.admitsWriter(object) && !Ledger.isInUse(ledger.lease(object));
  }

  /** The command that logs a batch, without those of its claims that must wait. */
  Command.Builder commandFor(String host, Batch batch, Reservations reservations) {
    Command.Builder command = Command.newBuilder().setHost(host);
    if (batch.getOperationsList().stream().noneMatch(Operation::hasClaim)) {
      return command.setBatch(batch);
    }
    Batch.Builder rest = batch.toBuilder().clearOperations();
    for (Operation operation : batch.getOperationsList()) {
      String object = operation.getObject();
      boolean isPutOff =
          operation.getClaim().getInheritedEpoch() != 0
              // No honest heir's claim is, since its look has passed the same check.
              ? !homes.admitsClaim(object)
              : operation.hasClaim()
                  && (reservations.holdsBack(object, ledger.tenancies.find(batch.getTenancy()))
                      || mustWait(object)
                      || audit.holdsBack(object)
                      || !homes.admitsClaim(object));
      if (isPutOff) {
        command.addDeferredClaims(object);
      } else {
        rest.addOperations(operation);
      }
    }
    return command.setBatch(rest);
  }

  /** The batch of such a command with all of its claims, since its host awaits their outcomes. */
  static Batch withDeferredClaims(Command command) {
    if (command.getDeferredClaimsCount() == 0) {
      return command.getBatch();
    }
    Batch.Builder batch = command.getBatch().toBuilder();
    for (String object : command.getDeferredClaimsList()) {
      batch.addOperationsBuilder().setObject(object).getClaimBuilder();
    }
    return batch.build();
  }
}

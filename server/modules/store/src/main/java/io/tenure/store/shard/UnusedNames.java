package io.tenure.store.shard;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.kv.Table;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.leases.KnownLeases;
import io.tenure.store.shard.leases.Reservations;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.legacy.HomeAudit;
import io.tenure.store.shard.moves.HomeProofs;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.trial.TrialLeases;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.Claim;
import io.tenure.wire.Command;
import io.tenure.wire.Contested;
import io.tenure.wire.Lease;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.Outbox;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.TrialLease;
import java.util.ArrayList;
import java.util.List;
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
  private final Moves moves;
  private final Outbox outbox;
  private final Table table;

  UnusedNames(
      Machine.Parts parts,
      Leadership leadership,
      Ledger ledger,
      ProposalBatcher batcher,
      HomeProofs homes,
      Moves moves) {
    this.moves = moves;
    this.audit = moves.audit;
    this.homes = homes;
    this.outbox = parts.outbox();
    this.shard = parts.group();
    this.table = parts.table();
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

  /** Whether every leader will log a claim of this name, so that its heir may count on it. */
  boolean admitsLook(String object, Lease lease) {
    return lease.getSequence() > 0
        ? !audit.holdsBack(object)
        : !mustWait(object) && homes.isProved(object) && !moves.border.isStranger(object);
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
  Command.Builder commandFor(
      String host, Batch batch, List<Step> steps, Reservations reservations) {
    Command.Builder command = Command.newBuilder().setHost(host);
    List<Step> kept = new ArrayList<>(steps.size());
    for (Step step : steps) {
      Operation operation = step.other();
      String object = operation.getObject();
      boolean isPutOff =
          operation.getClaim().getInheritedEpoch() != 0
              // No honest heir's claim is, since its look has passed the same check.
              ? !homes.admitsClaim(object)
              : operation.hasClaim()
                  && (reservations.holdsBack(object, ledger.tenancies.find(batch.getTenancy()))
                      || mustWait(object)
                      || audit.holdsBack(object)
                      || !homes.admitsClaim(object)
                      || sendsAway(object));
      if (isPutOff) {
        command.addDeferredClaims(object);
      } else {
        kept.add(step);
      }
    }
    KnownLeases.addTo(command, kept, ledger.leases, table.appliedIndex());
    if (kept.size() == steps.size()) {
      return command.setBatch(batch);
    }
    var rest = new Operations.Builder(batch.getOperations().size());
    kept.forEach(rest::add);
    return command.setBatch(batch.toBuilder().setOperations(rest.build()));
  }

  private boolean sendsAway(String object) {
    boolean isBarred = moves.border.barsClaim(object);
    if (isBarred) {
      var _ = moves.sendAway(object);
    }
    return isBarred;
  }

  /** The claims whose outcomes a batch's host awaits. Those that were put off are among them. */
  static List<Operation> awaitedClaims(List<Step> steps, List<String> deferred) {
    List<Operation> claims = new ArrayList<>(0);
    for (Step step : steps) {
      if (step.other().hasClaim() && step.other().getClaim().getInheritedEpoch() == 0) {
        claims.add(step.other());
      }
    }
    for (String object : deferred) {
      claims.add(
          Operation.newBuilder().setObject(object).setClaim(Claim.getDefaultInstance()).build());
    }
    return claims;
  }
}

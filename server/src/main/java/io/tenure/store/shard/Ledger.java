package io.tenure.store.shard;

import io.tenure.store.kv.Table;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.Operation;
import io.tenure.wire.TenancyRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The rules by which a shard takes or refuses a batch. This is the fence: whatever a host believes,
 * a commit counts only if it comes from the current epoch of a living tenancy and is the next in
 * sequence. No rule reads a clock, so every replica reaches the same verdict.
 */
final class Ledger {
  final Tenancies tenancies;
  final Contents contents;
  final KeyRecords keys;
  final AlarmIndex alarms;
  final NameIndex names;
  final DeadLetterIndex deadLetters;

  final ObjectImporter importer;
  final MoveRules moves;
  final ShardShares shares;
  private final Table table;
  final Leases leases;
  private final Heirs heirs;

  Ledger(Table table, int eventsKept, LongSupplier leaseCacheBytes) {
    this.table = table;
    this.shares = new ShardShares(table);
    this.tenancies = new Tenancies(table);
    this.heirs = new Heirs(tenancies);
    this.contents = new Contents(table, eventsKept);
    this.keys = new KeyRecords(table);
    this.alarms = new AlarmIndex(table);
    this.names = new NameIndex(table);
    this.deadLetters = new DeadLetterIndex(table);
    this.leases = new Leases(table, leaseCacheBytes);
    this.importer = new ObjectImporter(table, leases, keys, alarms, names, deadLetters);
    this.moves = new MoveRules(table, this, leases, heirs);
  }

  /** The verdict on a batch that no later log entry could change, if there is one yet. */
  Optional<Verdict> settled(Batch batch) {
    TenancyRecord tenancy = tenancies.find(batch.getTenancy());
    if (tenancy == null) {
      return batch.getTenancy() <= tenancies.last()
          ? Optional.of(Verdict.TENANCY_ENDED)
          : Optional.empty();
    }
    return batch.getNumber() <= tenancy.getLastBatch()
        ? Optional.of(Verdict.APPLIED)
        : Optional.empty();
  }

  /** Takes all of a batch or none of it. A resend changes nothing, and renews nothing. */
  Verdict apply(Batch batch) {
    TenancyRecord tenancy = tenancies.find(batch.getTenancy());
    if (tenancy == null) {
      return Verdict.TENANCY_ENDED;
    }
    if (batch.getNumber() <= tenancy.getLastBatch()) {
      return Verdict.APPLIED;
    }
    if (batch.getNumber() > tenancy.getLastBatch() + 1) {
      return Verdict.GAP;
    }
    if (!BatchCheck.canBeApplied(batch)) {
      return Verdict.FENCED;
    }
    leases.openAll(batch.getOperationsList());
    if (!passesFence(batch)) {
      return Verdict.FENCED;
    }
    tenancies.renew(tenancy, batch.getNumber());
    for (Operation operation : batch.getOperationsList()) {
      String object = operation.getObject();
      switch (operation.getKindCase()) {
        case COMMIT -> write(object, operation.getCommit(), leases.of(object));
        case CLAIM -> claim(object, batch.getTenancy(), operation.getClaim());
        case RELEASE -> release(object, batch.getTenancy(), operation.getRelease().getEpoch());
        case GIVE_UP_SHARES -> heirs.giveUp(batch.getTenancy(), operation.getGiveUpShares());
        case KIND_NOT_SET -> throw new IllegalStateException("an operation of a later version");
      }
    }
    return Verdict.APPLIED;
  }

  private boolean passesFence(Batch batch) {
    // The sequence that each object has reached within the batch; -1 once its lease has changed.
    Map<String, Long> reached = HashMap.newHashMap(batch.getOperationsCount());
    for (Operation operation : batch.getOperationsList()) {
      String object = operation.getObject();
      if (!operation.hasCommit()) {
        reached.put(object, -1L);
        continue;
      }
      Commit commit = operation.getCommit();
      Lease lease = leases.of(object);
      long sequence = reached.getOrDefault(object, lease.getSequence());
      if (!holds(lease, batch.getTenancy(), commit.getEpoch())
          || sequence < 0
          || commit.getSequence() != sequence + 1) {
        return false;
      }
      reached.put(object, commit.getSequence());
    }
    return true;
  }

  private static boolean holds(Lease lease, long tenancy, long epoch) {
    return lease.getTenancy() == tenancy && lease.getEpoch() == epoch;
  }

  private void claim(String object, long claimant, Claim claim) {
    Lease lease = leases.of(object);
    if (MoveRules.isBlocked(lease) || shares.isGone(object)) {
      return;
    } else if (heirs.isOrphan(lease)) {
      TenancyRecord heir = heirs.heirTo(object);
      if (heir != null && heir.getId() != claimant) {
        return;
      } else if (heir == null && claim.getWantsShare()) {
        heirs.grant(claimant, object);
      }
    } else if (lease.getTenancy() != 0 && lease.getTenancy() != claimant) {
      return;
    }
    leases.put(object, claimed(lease, tenancies.find(claimant)).build());
  }

  private static Lease.Builder claimed(Lease lease, TenancyRecord claimant) {
    long lastEpoch = Math.max(lease.getEpoch(), claimant.getTerms().getEpochFloor());
    return lease.toBuilder().setTenancy(claimant.getId()).setEpoch(lastEpoch + 1);
  }

  private void release(String object, long tenancy, long epoch) {
    Lease lease = leases.of(object);
    if (holds(lease, tenancy, epoch)) {
      leases.put(object, lease.toBuilder().clearTenancy().build());
      if (lease.getLeavingTo() != 0) {
        moves.note(object, lease, null);
      }
    }
  }

  private void write(String object, Commit commit, Lease lease) {
    Lease.Builder next = lease.toBuilder().setSequence(commit.getSequence());
    contents.write(object, commit, next);
    alarms.update(object, commit, next);
    names.update(object, commit, next);
    deadLetters.update(object, commit, next);
    if (commit.hasKey()) {
      keys.add(object, commit.getKey(), next);
    }
    if (commit.hasStrikes()) {
      next.setStrikes(commit.getStrikes());
    }
    leases.put(object, next.build());
    if (lease.getLeavingTo() != 0) {
      moves.note(object, lease, commit);
    }
  }

  /** Ends a log entry, and makes what it did readable. */
  void commit(long index) {
    tenancies.stage();
    leases.stage();
    table.commit(index);
  }

  /** Who holds an object now. */
  ClaimResult.Builder describe(String object) {
    if (shares.isGone(object)) {
      Lease.Builder forward = Lease.newBuilder().setMovedTo(shares.forwardOf(object));
      return ClaimResult.newBuilder().setObject(object).setLease(forward);
    }
    Lease lease = leases.committed(object);
    TenancyRecord holder = tenancies.find(lease.getTenancy());
    TenancyRecord heir =
        heirs.isOrphan(lease) && !MoveRules.isBlocked(lease) ? heirs.heirTo(object) : null;
    return ClaimResult.newBuilder()
        .setHeir(heir == null ? "" : heir.getHost())
        .setObject(object)
        .setLease(lease.toBuilder().clearSmallState())
        .setHolder(holder == null ? "" : holder.getHost());
  }

  Lease lease(String object) {
    return leases.committed(object);
  }

  /**
   * Has the leases that a batch claims fetched from disk while it goes through the log. Those that
   * its tenancy has inherited are passed on, from another thread, as the claims will leave them.
   * The batch must not be {@linkplain #settled settled}.
   */
  void prepare(Batch batch, Consumer<List<ClaimResult>> onInherited) {
    TenancyRecord claimant = tenancies.find(batch.getTenancy());
    List<String> inShares = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (Operation operation : batch.getOperationsList()) {
      if (operation.hasClaim()) {
        String object = operation.getObject();
        (claimant != null && Heirs.inherits(claimant, object) ? inShares : others).add(object);
      }
    }
    leases.fetchAhead(others);
    if (!inShares.isEmpty()) {
      // Only the heir can change an orphan, so one that is read later is still as it is now.
      Predicate<Lease> isOrphan = heirs.orphansAsOfNow().and(lease -> !MoveRules.isBlocked(lease));
      leases.readAside(
          inShares,
          found ->
              onInherited.accept(
                  IntStream.range(0, found.size())
                      .filter(i -> isOrphan.test(found.get(i)))
                      .mapToObj(i -> inherited(inShares.get(i), found.get(i), claimant))
                      .toList()));
    }
  }

  private static ClaimResult inherited(String object, Lease lease, TenancyRecord heir) {
    return ClaimResult.newBuilder()
        .setObject(object)
        .setLease(claimed(lease, heir).clearSmallState())
        .setState(StateRows.inLease(lease))
        .build();
  }

  /** Says on another thread whether the name has ever had a lease here. It may also never say. */
  void findAside(String object, Consumer<Boolean> then) {
    leases.readAside(List.of(object), found -> then.accept(isInUse(found.getFirst())));
  }

  static boolean isInUse(Lease lease) {
    return lease.getEpoch() > 0 || lease.getMoves() > 0;
  }
}

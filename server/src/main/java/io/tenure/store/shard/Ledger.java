package io.tenure.store.shard;

import io.tenure.store.kv.Table;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.Operation;
import io.tenure.wire.TenancyRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The rules by which a shard takes or refuses a batch. This is the fence: whatever a host believes,
 * a commit counts only if it comes from the current epoch of a living tenancy and is the next in
 * sequence. No rule reads a clock, so every replica reaches the same verdict.
 */
final class Ledger {
  final Tenancies tenancies;
  final Contents contents;
  final KeyRecords keys;

  private final Table table;
  private final Leases leases;

  Ledger(Table table, int eventsKept, LongSupplier leaseCacheBytes) {
    this.table = table;
    this.tenancies = new Tenancies(table);
    this.contents = new Contents(table, eventsKept);
    this.keys = new KeyRecords(table);
    this.leases = new Leases(table, leaseCacheBytes);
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
    if (!passesFence(batch)) {
      return Verdict.FENCED;
    }
    tenancies.renew(tenancy, batch.getNumber());
    for (Operation operation : batch.getOperationsList()) {
      String object = operation.getObject();
      Lease lease = leases.of(object);
      if (operation.hasCommit()) {
        write(object, operation.getCommit(), lease);
      } else if (operation.hasClaim()) {
        claim(object, batch.getTenancy(), lease);
      } else if (holds(lease, batch.getTenancy(), operation.getRelease().getEpoch())) {
        leases.put(object, lease.toBuilder().clearTenancy().build());
      }
    }
    return Verdict.APPLIED;
  }

  private boolean passesFence(Batch batch) {
    // The sequence that each object has reached within the batch; -1 once its lease has changed.
    Map<String, Long> reached = new HashMap<>();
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

  private void claim(String object, long claimant, Lease lease) {
    if (lease.getTenancy() == claimant || tenancies.find(lease.getTenancy()) == null) {
      leases.put(
          object, lease.toBuilder().setTenancy(claimant).setEpoch(lease.getEpoch() + 1).build());
    }
  }

  private void write(String object, Commit commit, Lease lease) {
    Lease.Builder next = lease.toBuilder().setSequence(commit.getSequence());
    contents.write(object, commit, next);
    if (commit.hasKey()) {
      keys.add(object, commit.getKey(), next);
    }
    if (commit.hasStrikes()) {
      next.setStrikes(commit.getStrikes());
    }
    leases.put(object, next.build());
  }

  /** Ends a log entry, and makes what it did readable. */
  void commit(long index) {
    tenancies.stage();
    leases.stage();
    table.commit(index);
  }

  /** Who holds an object now. */
  ClaimResult.Builder describe(String object) {
    Lease lease = leases.committed(object);
    TenancyRecord holder = tenancies.find(lease.getTenancy());
    return ClaimResult.newBuilder()
        .setObject(object)
        .setLease(lease.toBuilder().clearSmallState())
        .setHolder(holder == null ? "" : holder.getHost());
  }

  Lease lease(String object) {
    return leases.committed(object);
  }

  /** Has the leases that a batch claims fetched from disk while it goes through the log. */
  void prepare(Batch batch) {
    leases.fetchAhead(
        batch.getOperationsList().stream()
            .filter(Operation::hasClaim)
            .map(Operation::getObject)
            .toList());
  }
}

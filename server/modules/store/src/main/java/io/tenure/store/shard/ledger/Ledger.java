package io.tenure.store.shard.ledger;

import io.tenure.kv.Table;
import io.tenure.legacy.NarrowCheck;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.leases.Heirs;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.leases.Tenancies;
import io.tenure.store.shard.rows.TappedTable;
import io.tenure.store.shard.state.AlarmIndex;
import io.tenure.store.shard.state.Contents;
import io.tenure.store.shard.state.DeadLetterIndex;
import io.tenure.store.shard.state.NameIndex;
import io.tenure.store.shard.state.SecondCopies;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.Shares;
import io.tenure.wire.TenancyRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The rules by which a shard takes or refuses a batch. This is the fence: whatever a host believes,
 * a commit counts only if it comes from the current epoch of a living tenancy and is the next in
 * sequence. No rule reads a clock, so every replica reaches the same verdict.
 */
public final class Ledger {
  /** In place of a sequence: the tenancy does not hold the lease, or cannot know that it does. */
  private static final long NOWHERE = -1;

  public final Tenancies tenancies;
  public final Contents contents;
  public final KeyRecords keys;
  public final AlarmIndex alarms;
  public final NameIndex names;
  final DeadLetterIndex deadLetters;

  public final SecondCopies secondCopies;
  public final ObjectImporter importer;
  public final MoveRules moves;
  public final ShardShares shares;
  public final TransferRules transfers;
  public final TappedTable tap;
  public final History history;
  public final PurgeRules purges;
  private final Table table;
  public final ServedDeadLetters servedDeadLetters;
  public final Leases leases;
  public final Heirs heirs;
  private long judgedBatches;

  public Ledger(Table untapped, int eventsKept, LongSupplier leaseCacheBytes) {
    this.tap = new TappedTable(untapped);
    this.table = tap;
    this.shares = new ShardShares(table);
    this.tenancies = new Tenancies(table);
    this.heirs = new Heirs(table, tenancies);
    this.contents = new Contents(table, eventsKept);
    this.keys = new KeyRecords(table, this::lease);
    this.purges = new PurgeRules(table, keys);
    this.alarms = new AlarmIndex(table);
    this.names = new NameIndex(table);
    this.deadLetters = new DeadLetterIndex(table);
    this.secondCopies = new SecondCopies(table);
    this.leases = new Leases(table, leaseCacheBytes);
    this.importer = new ObjectImporter(table, leases, keys, alarms, names, deadLetters);
    this.moves = new MoveRules(table, this, leases, heirs);
    this.transfers = new TransferRules(table, this);
    this.servedDeadLetters = new ServedDeadLetters(table, this);
    this.history = new History(table, this);
    alarms.hide(transfers::hiddenFromScan);
  }

  /** The verdict on a batch that no later log entry could change, if there is one yet. */
  public Optional<Verdict> settled(Batch batch) {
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
  public Verdict apply(Batch batch, List<Step> steps) {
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
    if (!NarrowCheck.canBeApplied(steps)) {
      return Verdict.FENCED;
    }
    List<OpenLease> opened = leases.openAll(steps);
    if (!passesFence(steps, opened, tenancy)) {
      return Verdict.FENCED;
    }
    tenancies.renew(tenancy, batch.getNumber());
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (step.isCommit()) {
        assertFenced(opened.get(i), batch.getTenancy(), step.commit());
        write(opened.get(i), step.commit());
        continue;
      }
      String object = step.object();
      Operation operation = step.other();
      switch (operation.getKindCase()) {
        case CLAIM -> claim(object, opened.get(i), batch.getTenancy(), operation.getClaim());
        case RELEASE -> release(object, batch.getTenancy(), operation.getRelease().getEpoch());
        case GIVE_UP_SHARES -> heirs.giveUp(batch.getTenancy(), operation.getGiveUpShares());
        case TAKE_SHARES -> heirs.take(batch.getTenancy(), operation.getTakeShares());
        case SUCCEED_TO_SHARES ->
            heirs.succeedTo(batch.getTenancy(), operation.getSucceedToShares());
        case KIND_NOT_SET -> throw new IllegalStateException("an operation of a later version");
      }
    }
    if (history.isKept()) {
      history.add(batch, steps);
    }
    return Verdict.APPLIED;
  }

  /** It notes on each lease where the object's commits have got to within this batch. */
  private boolean passesFence(List<Step> steps, List<OpenLease> opened, TenancyRecord tenancy) {
    judgedBatches++;
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      OpenLease open = opened.get(i);
      boolean isFirst = open.judgedBatch != judgedBatches;
      open.judgedBatch = judgedBatches;
      long inheritedEpoch = step.other().getClaim().getInheritedEpoch();
      if (step.isCommit()) {
        if (isFirst) {
          open.reachedEpoch = open.epoch;
          open.reachedSequence = open.tenancy == tenancy.getId() ? open.sequence : NOWHERE;
        }
        if (open.reachedSequence < 0
            || step.commit().epoch() != open.reachedEpoch
            || step.commit().sequence() != ++open.reachedSequence) {
          return false;
        }
      } else if (inheritedEpoch != 0) {
        Lease lease = open.standing();
        if (!isFirst
            || !inherits(tenancy, step.object(), lease)
            || inheritedEpoch != nextEpoch(lease, tenancy)) {
          return false;
        }
        open.reachedEpoch = inheritedEpoch;
        open.reachedSequence = lease.getSequence();
      } else {
        open.reachedSequence = NOWHERE;
      }
    }
    return true;
  }

  private boolean inherits(TenancyRecord tenancy, String object, Lease lease) {
    TenancyRecord heir = heirs.heirTo(object, lease);
    return heir != null && heir.getId() == tenancy.getId() && !MoveRules.isBlocked(lease);
  }

  private static boolean holds(Lease lease, long tenancy, long epoch) {
    return lease.getTenancy() == tenancy && lease.getEpoch() == epoch;
  }

  private void claim(String object, OpenLease open, long claimant, Claim claim) {
    Lease lease = open.standing();
    TenancyRecord heir = heirs.heirTo(object, lease);
    boolean isOrphan = heirs.isOrphan(lease);
    boolean isAnothers = lease.getTenancy() != 0 && lease.getTenancy() != claimant && !isOrphan;
    if (isBlocked(object, lease) || isAnothers || (heir != null && heir.getId() != claimant)) {
      assert claim.getInheritedEpoch() == 0 : "the fence passes only an inherited claim that wins";
      return;
    }
    if (isOrphan && claim.getWantsShare()) {
      heirs.takeOrphans(claimant, object);
    }
    long epoch = nextEpoch(lease, tenancies.find(claimant));
    assert lease.getTenancy() == claimant || tenancies.find(lease.getTenancy()) == null
        : "no lease is taken from a living tenancy";
    assert epoch > lease.getEpoch() : "each grant raises the epoch";
    assert claim.getInheritedEpoch() == 0 || claim.getInheritedEpoch() == epoch
        : "an heir gets the epoch in which it has been running";
    open.tenancy = claimant;
    open.epoch = epoch;
    open.isChanged = true;
  }

  /**
   * Whether the object has left, or is in a part of a move or a transfer in which it cannot run.
   */
  private boolean isBlocked(String object, Lease lease) {
    return MoveRules.isBlocked(lease) || shares.isGone(object) || transfers.blocks(object, lease);
  }

  private static long nextEpoch(Lease lease, TenancyRecord claimant) {
    return Math.max(lease.getEpoch(), claimant.getTerms().getEpochFloor()) + 1;
  }

  /**
   * Frees a tenancy's leases and passes on its shares, unless a later batch has renewed it. Returns
   * the tenancies that have got any.
   */
  public List<TenancyRecord> end(long tenancy, long lastBatch) {
    TenancyRecord before = tenancies.find(tenancy);
    tenancies.end(tenancy, lastBatch);
    return before != null && tenancies.find(tenancy) == null ? heirs.ended(before) : List.of();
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

  /** The fence judges a whole batch beforehand. This checks each commit as its turn comes. */
  private void assertFenced(OpenLease lease, long tenancy, Commit commit) {
    assert lease.tenancy == tenancy : "only the holder of the lease writes";
    assert lease.epoch == commit.epoch() : "a commit has the lease's epoch";
    assert lease.sequence + 1 == commit.sequence() : "an object's commits have no gap";
    assert lease.toMessage().getMovedTo() == 0 && !shares.isGone(lease.object())
        : "nothing is written to an object that has left";
  }

  public void write(OpenLease lease, Commit commit) {
    lease.isChanged = true;
    lease.sequence = commit.sequence();
    contents.write(commit, lease);
    alarms.update(commit, lease);
    names.update(commit, lease);
    deadLetters.update(commit, lease);
    if (commit.hasKey()) {
      keys.add(commit.key(), lease);
    }
    lease.hasNoOldKeys |= commit.rare().getHasNoOldKeys();
    if (commit.rare().hasStrikes()) {
      lease.load(lease.toMessage().toBuilder().setStrikes(commit.rare().getStrikes()).build());
    }
    if (lease.leavingTo != 0) {
      moves.note(lease.object(), lease.toMessage(), commit.copy());
    }
  }

  /** Ends a log entry, and makes what it did readable. */
  public void commit(long index) {
    history.endEntry();
    tenancies.stage();
    heirs.stage();
    leases.stage();
    table.commit(index);
    transfers.committed();
  }

  /** Who holds an object now. */
  public ClaimResult.Builder describe(String object) {
    if (shares.isGone(object)) {
      Lease.Builder forward = Lease.newBuilder().setMovedTo(shares.forwardOf(object));
      return ClaimResult.newBuilder().setObject(object).setLease(forward);
    }
    Lease lease = lease(object);
    TenancyRecord holder = tenancies.find(lease.getTenancy());
    TenancyRecord heir = MoveRules.isBlocked(lease) ? null : heirs.heirTo(object, lease);
    return ClaimResult.newBuilder()
        .setHeir(heir == null ? "" : heir.getHost())
        .setObject(object)
        .setLease(lease.toBuilder().clearSmallState())
        .setHolder(holder == null ? "" : holder.getHost());
  }

  public Lease lease(String object) {
    return transfers.shown(leases.committed(object));
  }

  /** The host of another tenancy that must give this object's share up before it can be claimed. */
  public Optional<String> heirInTheWay(String object, long claimant) {
    TenancyRecord heir = heirs.heirOf(Shares.of(object));
    if (heir == null || heir.getId() == claimant) {
      return Optional.empty();
    }
    Lease lease = leases.keepCommitted(object);
    boolean isFree = tenancies.find(lease.getTenancy()) == null && !MoveRules.isBlocked(lease);
    return isFree ? Optional.of(heir.getHost()) : Optional.empty();
  }

  /** Whether the tenancy's claim is certain to win, so that it may start the object beforehand. */
  public boolean isInheritedBy(TenancyRecord tenancy, String object, Lease lease) {
    return heirs.mayLookAt(object, tenancy.getId()) && inherits(tenancy, object, lease);
  }

  /** The lease as the tenancy's claim will leave it, if that wins. Any thread may call this. */
  public static ClaimResult.Builder grantTo(TenancyRecord tenancy, String object, Lease lease) {
    Lease.Builder claimed =
        lease.toBuilder().setTenancy(tenancy.getId()).setEpoch(nextEpoch(lease, tenancy));
    return ClaimResult.newBuilder().setObject(object).setLease(claimed.clearSmallState());
  }

  /** Says on another thread whether the name has ever had a lease here. It may also never say. */
  public void findAside(String object, Consumer<Boolean> then) {
    leases.readAside(List.of(object), found -> then.accept(isInUse(found.getFirst())));
  }

  public static boolean isInUse(Lease lease) {
    return lease.getEpoch() > 0 || lease.getMoves() > 0;
  }
}

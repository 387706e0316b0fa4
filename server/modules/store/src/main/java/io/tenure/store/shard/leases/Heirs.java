package io.tenure.store.shard.leases;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.legacy.OrphanShares;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.BatchResult;
import io.tenure.wire.HeirTable;
import io.tenure.wire.Lease;
import io.tenure.wire.Shares;
import io.tenure.wire.TenancyRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Leases by share: which tenancy may take the free leases in each {@linkplain Shares share}.
 *
 * <p>The log gives a share to at most one living tenancy, its <em>heir</em>. Until the heir gives
 * the share up or ends, nobody else can win a free lease in it, and no move can freeze or replace
 * one. What the heir has seen of a free lease therefore stays true until the heir itself acts, so
 * it may run the object before its claim is logged. A share never covers a lease that a living
 * tenancy holds. {@code testing/models/standing.pml} checks these rules.
 *
 * <p>Old log entries may grant {@link OrphanShares} instead. A share has an heir of one kind or the
 * other, and never both.
 */
public final class Heirs {
  private static final class Heir {
    final BitSet shares = new BitSet();
    BitSet succeedsTo = new BitSet();

    // Every result of a batch carries these two, so they are encoded only when they change.
    ByteString encodedShares = ByteString.EMPTY;
    ByteString encodedClosed = ByteString.EMPTY;
  }

  private final Table table;
  private final Tenancies tenancies;

  /** Oldest tenancy first. */
  private final Map<Long, Heir> byTenancy = new TreeMap<>();

  private final long[] tenancyByShare = new long[Shares.COUNT];
  private BitSet open = Shares.all();
  private BitSet vacant;
  private ByteString encodedVacant;
  private boolean isChanged;

  public Heirs(Table table, Tenancies tenancies) {
    this.table = table;
    this.tenancies = tenancies;
    for (var stored : Records.parse(HeirTable.parser(), table.get(Rows.heirs())).getHeirsList()) {
      Heir heir = recordOf(stored.getTenancy());
      heir.shares.or(Shares.decode(stored.getShares()));
      heir.succeedsTo = Shares.decode(stored.getSucceedsTo());
    }
    reindex();
  }

  /** Only these shares are granted or looked at. The heirs to others are told to give them up. */
  public void setOpen(BitSet shares) {
    open = (BitSet) shares.clone();
    reindex();
  }

  /** Returns null if the share has no heir of either kind. */
  public TenancyRecord heirOf(int share) {
    return tenancies.find(tenancyByShare[share]);
  }

  /** The tenancy that alone may take this lease. Null if it is held, or if anybody may take it. */
  public TenancyRecord heirTo(String object, Lease lease) {
    int share = Shares.of(object);
    TenancyRecord heir = heirOf(share);
    boolean isCovered =
        heir != null && (lease.getTenancy() == 0 ? has(heir.getId(), share) : isOrphan(lease));
    return isCovered ? heir : null;
  }

  /** Whether the tenancy may be told of this object's lease in a look, if that is free. */
  public boolean mayLookAt(String object, long tenancy) {
    int share = Shares.of(object);
    return open.get(share) && has(tenancy, share);
  }

  private boolean has(long tenancy, int share) {
    Heir heir = byTenancy.get(tenancy);
    return heir != null && heir.shares.get(share);
  }

  public boolean isOrphan(Lease lease) {
    return lease.getTenancy() != 0 && tenancies.find(lease.getTenancy()) == null;
  }

  /** Gives the tenancy those of the shares that are vacant. */
  public void take(long tenancy, ByteString wanted) {
    BitSet granted = Shares.decode(wanted);
    granted.and(vacant);
    if (!granted.isEmpty()) {
      Heir heir = recordOf(tenancy);
      heir.shares.or(granted);
      encode(heir);
      index(tenancy, granted);
      isChanged = true;
    }
  }

  public void succeedTo(long tenancy, ByteString shares) {
    recordOf(tenancy).succeedsTo = Shares.decode(shares);
    isChanged = true;
  }

  /** Only for an old log entry, in which a host has won an orphan in a share that has no heir. */
  public void takeOrphans(long tenancy, String object) {
    if (vacant.get(Shares.of(object))) {
      ByteString held = tenancies.find(tenancy).getShares();
      tenancies.setShares(tenancy, OrphanShares.afterWinning(object, held));
      reindex();
    }
  }

  public void giveUp(long tenancy, ByteString bits) {
    BitSet shares = Shares.decode(bits);
    shares.stream()
        .filter(share -> tenancyByShare[share] == tenancy)
        .forEach(
            share -> {
              tenancyByShare[share] = 0;
              vacant.set(share, open.get(share));
            });
    encodedVacant = Shares.encode(vacant);
    ByteString ofOrphans = tenancies.find(tenancy).getShares();
    tenancies.setShares(tenancy, OrphanShares.afterGivingUp(shares, ofOrphans));
    Heir heir = byTenancy.get(tenancy);
    if (heir != null) {
      heir.shares.andNot(shares);
      encode(heir);
      isChanged = true;
    }
  }

  /**
   * Passes each share of a tenancy that has just ended to one that is next in line for it. A
   * tenancy of the same host goes first, since that host has come back. Otherwise the oldest does.
   *
   * @return the tenancies that have got any
   */
  public List<TenancyRecord> ended(TenancyRecord tenancy) {
    List<TenancyRecord> successors = new ArrayList<>();
    Heir late = byTenancy.remove(tenancy.getId());
    if (late != null) {
      late.shares.and(open);
      List<Long> line = new ArrayList<>(byTenancy.keySet());
      line.sort(
          Comparator.comparing(id -> !tenancies.find(id).getHost().equals(tenancy.getHost())));
      for (long id : line) {
        Heir successor = byTenancy.get(id);
        var passed = (BitSet) late.shares.clone();
        passed.and(successor.succeedsTo);
        successor.shares.or(passed);
        late.shares.andNot(passed);
        if (!passed.isEmpty()) {
          successors.add(tenancies.find(id));
        }
      }
      isChanged = true;
    }
    reindex();
    return successors;
  }

  /** Tells a tenancy which shares it has, could take, and must give up. */
  public void describe(long tenancy, BatchResult.Builder result) {
    result.setVacantShares(encodedVacant);
    Heir heir = byTenancy.get(tenancy);
    if (heir != null) {
      result.setShares(heir.encodedShares).setClosedShares(heir.encodedClosed);
    }
  }

  /** To be called just before the table commits. */
  public void stage() {
    if (isChanged) {
      isChanged = false;
      HeirTable.Builder all = HeirTable.newBuilder();
      byTenancy.forEach(
          (tenancy, heir) ->
              all.addHeirsBuilder()
                  .setTenancy(tenancy)
                  .setShares(heir.encodedShares)
                  .setSucceedsTo(Shares.encode(heir.succeedsTo)));
      table.put(Rows.heirs(), all.build().toByteArray());
    }
  }

  private Heir recordOf(long tenancy) {
    assert tenancies.find(tenancy) != null : "only a living tenancy is an heir";
    return byTenancy.computeIfAbsent(tenancy, _ -> new Heir());
  }

  /** Works out again all that follows from the tenancies' sets of shares. */
  private void reindex() {
    Arrays.fill(tenancyByShare, 0);
    vacant = (BitSet) open.clone();
    encodedVacant = Shares.encode(vacant);
    for (TenancyRecord tenancy : tenancies.alive()) {
      index(tenancy.getId(), Shares.decode(tenancy.getShares()));
    }
    byTenancy.forEach(
        (tenancy, heir) -> {
          index(tenancy, heir.shares);
          encode(heir);
        });
  }

  private void encode(Heir heir) {
    var closed = (BitSet) heir.shares.clone();
    closed.andNot(open);
    heir.encodedShares = Shares.encode(heir.shares);
    heir.encodedClosed = Shares.encode(closed);
  }

  private void index(long tenancy, BitSet shares) {
    for (int share = shares.nextSetBit(0); share >= 0; share = shares.nextSetBit(share + 1)) {
      assert tenancyByShare[share] == 0 : "a share has one heir at most";
      tenancyByShare[share] = tenancy;
    }
    vacant.andNot(shares);
    encodedVacant = Shares.encode(vacant);
  }
}

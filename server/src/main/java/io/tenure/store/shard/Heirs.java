package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import io.tenure.wire.Lease;
import io.tenure.wire.Shares;
import io.tenure.wire.TenancyRecord;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Leases by share: who holds the leases that a lost host left behind.
 *
 * <p>A lease is an <em>orphan</em> if its tenancy ended without releasing it. The first tenancy to
 * win an orphan becomes the heir to that name's {@linkplain Shares share}, and so holds every
 * orphan in it. Nobody else can win one of those until the heir gives the share up or ends. The
 * heir's own claims of them are therefore certain to win, and it need not wait for their commit. A
 * share never covers a lease that is held or was released, so the two kinds of grant cannot
 * overlap. {@code testing/models/shares.pml} checks this.
 */
record Heirs(Tenancies tenancies) {
  boolean isOrphan(Lease lease) {
    return lease.getTenancy() != 0 && tenancies.find(lease.getTenancy()) == null;
  }

  /** The same question as of now, for another thread to ask later. */
  Predicate<Lease> orphansAsOfNow() {
    var alive = tenancies.alive().stream().map(TenancyRecord::getId).collect(Collectors.toSet());
    long last = tenancies.last();
    return lease ->
        lease.getTenancy() != 0
            && lease.getTenancy() <= last
            && !alive.contains(lease.getTenancy());
  }

  /** Returns null if the name's share has no heir. */
  TenancyRecord heirTo(String object) {
    for (TenancyRecord tenancy : tenancies.alive()) {
      if (inherits(tenancy, object)) {
        return tenancy;
      }
    }
    return null;
  }

  static boolean inherits(TenancyRecord tenancy, String object) {
    ByteString bits = tenancy.getShares();
    int share = Shares.of(object);
    return share / Byte.SIZE < bits.size()
        && (bits.byteAt(share / Byte.SIZE) >> (share % Byte.SIZE) & 1) != 0;
  }

  void grant(long tenancy, String object) {
    BitSet shares = sharesOf(tenancy);
    shares.set(Shares.of(object));
    save(tenancy, shares);
  }

  void giveUp(long tenancy, ByteString bits) {
    BitSet shares = sharesOf(tenancy);
    shares.andNot(BitSet.valueOf(bits.asReadOnlyByteBuffer()));
    save(tenancy, shares);
  }

  private BitSet sharesOf(long tenancy) {
    return BitSet.valueOf(tenancies.find(tenancy).getShares().asReadOnlyByteBuffer());
  }

  private void save(long tenancy, BitSet shares) {
    tenancies.setShares(tenancy, ByteString.copyFrom(shares.toByteArray()));
  }
}

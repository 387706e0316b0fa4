package io.tenure.legacy;

import com.google.protobuf.ByteString;
import io.tenure.wire.Shares;
import java.util.BitSet;

/**
 * The weaker kind of share that old log entries grant. It covers only <em>orphans</em>: leases
 * whose tenancy ended without releasing them. A tenancy's own record has a bit for each.
 */
public final class OrphanShares {
  private OrphanShares() {}

  /** A host that had won an orphan in a share without an heir got that share too. */
  public static ByteString afterWinning(String orphan, ByteString held) {
    BitSet shares = Shares.decode(held);
    shares.set(Shares.of(orphan));
    return Shares.encode(shares);
  }

  public static ByteString afterGivingUp(BitSet given, ByteString held) {
    BitSet shares = Shares.decode(held);
    shares.andNot(given);
    return Shares.encode(shares);
  }
}

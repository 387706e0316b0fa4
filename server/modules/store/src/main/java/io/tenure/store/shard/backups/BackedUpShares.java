package io.tenure.store.shard.backups;

import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.store.shard.ledger.TransferRules;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ArrivalRecord;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.Status;
import io.tenure.wire.TransferState;
import java.util.BitSet;

/**
 * Decides which rows of a shard's snapshot belong in a backup, so that it has each share once.
 *
 * <p>Shards tell each other nothing between their snapshots. So if a source's snapshot shows a
 * transfer as committed, the target's has the whole copy, and if the target's shows the copy as
 * open, the source's shows the commit. The source's snapshot therefore decides which copy counts.
 */
final class BackedUpShares {
  private final Snapshot snapshot;
  private final TransferState state;
  private final BitSet counted;

  /** The shares in which some objects are copies that do not count. */
  private final BitSet mixed = new BitSet();

  private String lastObject = "";
  private Lease lastLease = Lease.getDefaultInstance();

  BackedUpShares(Snapshot snapshot, ReadSnapshot wanted) {
    this.snapshot = snapshot;
    this.state = Records.parse(TransferState.parser(), snapshot.get(Rows.transferState()));
    this.counted =
        ShareTables.kept(Records.parse(ShareTable.parser(), snapshot.get(Rows.shareTable())));
    ArrivalRecord arrival = state.getArrival();
    boolean isCommitted =
        wanted.getCommittedTransfersOrDefault(arrival.getFromShard(), 0) == arrival.getTransfer();
    (isCommitted ? counted : mixed).or(ShareTables.sharesIn(arrival.getLineageList()));
  }

  boolean includes(RowKey.Owned row, byte[] value) {
    int share = Shares.of(row.object());
    if (!counted.get(share)) {
      return false;
    }
    return switch (row) {
      case RowKey.LeaseRow _ -> !mixed.get(share) || !isCopy(Records.parse(Lease.parser(), value));
      case RowKey.KeyResultRow _ -> isCurrentResult(row.object(), value);
      default -> !mixed.get(share) || !isCopy(leaseOf(row.object()));
    };
  }

  /**
   * Results stay after an aborted transfer. A copy of a success does no harm, but one of a failure
   * could take the place of a later success. For an object that has moved, {@link MovedObjects}
   * chooses among the results of all shards.
   */
  private boolean isCurrentResult(String object, byte[] value) {
    if (state.getLastArrival() == 0
        || Records.parse(KeyRecord.parser(), value).getStatus() == Status.OK) {
      return true;
    }
    Lease lease = leaseOf(object);
    boolean isCopy = mixed.get(Shares.of(object)) && isCopy(lease);
    return lease.getMoves() > 0 || (lease.getSequence() > 0 && !isCopy);
  }

  private boolean isCopy(Lease lease) {
    return TransferRules.isArriving(lease, state);
  }

  private Lease leaseOf(String object) {
    if (!object.equals(lastObject)) {
      lastObject = object;
      lastLease = Records.parse(Lease.parser(), snapshot.get(Rows.lease(object)));
    }
    return lastLease;
  }
}

package io.tenure.store.shard.transfers;

import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.store.export.Exporter;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.moves.Backlog;
import io.tenure.store.shard.moves.CopyLimits;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.moves.PieceStream;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.rows.ShareScan;
import io.tenure.wire.Answer;
import io.tenure.wire.ArrivalStatus;
import io.tenure.wire.Lease;
import io.tenure.wire.Question;
import io.tenure.wire.RowChange;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.TransferPiece;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends all that a shard has in some shares to another shard: the rows of a snapshot, and the
 * {@link Backlog} of changes since. It sees every lease on the way, and so also knows which are
 * still held.
 */
final class ShareCopy implements AutoCloseable {
  /** The target decides by an object's lease what to do with its other rows. */
  private static final List<Character> KINDS =
      List.of(Rows.LEASE, Rows.KEY_MARK, Rows.SERIES, Rows.KEY_RESULT);

  /** About what a waiting change takes besides its key and its value. */
  private static final long CHANGE_OVERHEAD_BYTES = 128;

  private final Machine.Parts parts;
  private final Ledger ledger;
  private final long transfer;
  private final CopyLimits limits;
  private final BitSet shares;
  private final PieceStream pieces;
  private final Runnable onProgress;
  private final Backlog<RowChange> changes =
      new Backlog<>(change -> change.getSerializedSize() + CHANGE_OVERHEAD_BYTES);
  private final Map<String, Long> tenancyByObject = new LinkedHashMap<>();

  /** Null until the copy has begun. */
  private ShareScan scan;

  private boolean hasMetMove;
  private boolean hasSentAll;

  /**
   * Tells the target which shares are coming.
   *
   * @param onProgress runs whenever a slice has been read or a piece confirmed
   */
  ShareCopy(Machine.Parts parts, Moves moves, TransferOrder order, Runnable onProgress) {
    this.parts = parts;
    this.ledger = moves.ledger;
    this.limits = moves.limits.get();
    this.transfer = order.getId();
    this.shares = ShareTables.bits(order.getShares());
    this.onProgress = onProgress;
    this.pieces = moves.streamTo(order.getToShard(), this::piecesTaken, onProgress);
    send(
        TransferPiece.newBuilder()
            .setFromShard(parts.group())
            .addAllLineage(ShareTables.lineageOf(parts.group(), ledger.shares.table(), shares)));
  }

  /** Sends whatever the target has room for. */
  void advance() {
    if (scan == null && pieces.isConfirmed() && !ledger.moves.isAnyUnderWayIn(shares)) {
      scan = new ShareScan(parts, shares, KINDS, _ -> true);
      ledger.tap.listen(shares, this::changed);
    }
    if (scan != null && !scan.hasEnded()) {
      readOn();
    }
    while (maySendChanges() && changes.bytes() >= Exporter.PAGE_BYTES) {
      send(nextChanges());
    }
  }

  private void readOn() {
    if (changes.wantsNewSnapshot() && scan.renewSnapshot()) {
      changes.snapshotRenewed();
    }
    while (changes.hasOlderWrites() && pieces.hasRoom()) {
      send(nextChanges());
    }
    if (pieces.hasRoom()) {
      scan.read(this::sendRows);
    }
  }

  /** Whether so little is left to send that the shares may be frozen. */
  boolean hasCaughtUp() {
    return maySendChanges() && changes.bytes() < Exporter.PAGE_BYTES;
  }

  /**
   * Whether the objects write faster than they can be copied, or one of them is arriving in a move
   * that began before this replica started.
   */
  boolean hasFailed() {
    return changes.bytes() > limits.changeBytes() || hasMetMove;
  }

  /** The objects whose leases are held. It is complete once the copy has caught up. */
  Set<String> heldObjects() {
    tenancyByObject.values().removeIf(tenancy -> ledger.tenancies.find(tenancy) == null);
    return tenancyByObject.keySet();
  }

  /** Sends the rest, as far as there is room. No row of the shares may change any more. */
  void finish() {
    if (!hasSentAll) {
      pieces.openWindow();
    }
    while (!hasSentAll && maySendChanges()) {
      TransferPiece.Builder piece = nextChanges();
      hasSentAll = changes.isEmpty();
      send(piece.setIsLast(hasSentAll));
    }
  }

  /** Whether the target's log has everything. */
  boolean isComplete() {
    return hasSentAll && pieces.isConfirmed();
  }

  long longestTransferNanos() {
    return pieces.longestTransferNanos();
  }

  private boolean maySendChanges() {
    return scan != null && scan.hasEnded() && pieces.hasRoom();
  }

  private void sendRows(List<ShareScan.Row> rows) {
    TransferPiece.Builder piece = TransferPiece.newBuilder();
    for (ShareScan.Row row : rows) {
      if (row.key() instanceof RowKey.LeaseRow(String object)) {
        Lease lease = Records.parse(Lease.parser(), row.contents().getValue());
        hasMetMove |= lease.getIncomingPieces() > 0;
        if (ledger.tenancies.find(lease.getTenancy()) != null) {
          // The snapshot is older than the changes that have been noted, and must not undo those.
          noteHolder(object, ledger.lease(object));
        }
      }
      piece.addRows(row.contents());
    }
    changes.rowsRead(scan.lastSliceBytes());
    if (!rows.isEmpty() && !hasMetMove) {
      send(piece);
    }
    onProgress.run();
  }

  private void changed(RowKey.Owned key, RowChange change) {
    assert !hasSentAll : "nothing changes in a frozen share once its leases are released";
    if (key instanceof RowKey.LeaseRow(String object)) {
      noteHolder(object, Records.parse(Lease.parser(), change.getValue()));
    }
    changes.add(change);
  }

  private void noteHolder(String object, Lease lease) {
    if (ledger.tenancies.find(lease.getTenancy()) == null) {
      tenancyByObject.remove(object);
    } else {
      tenancyByObject.put(object, lease.getTenancy());
    }
  }

  private TransferPiece.Builder nextChanges() {
    return TransferPiece.newBuilder().addAllRows(changes.takePage(ShareScan.MOST_ROWS));
  }

  private void send(TransferPiece.Builder piece) {
    piece.setTransfer(transfer).setKeyClock(ledger.keys.clock().toByteString());
    pieces.send(number -> Question.newBuilder().setTransferPiece(piece.setNumber(number)));
  }

  private int piecesTaken(Answer answer) {
    ArrivalStatus status = answer.getArrivalStatus();
    return status.getTransfer() == transfer ? status.getPieces() : 0;
  }

  @Override
  public void close() {
    pieces.close();
    if (scan != null) {
      scan.close();
      ledger.tap.stopListening();
    }
  }
}

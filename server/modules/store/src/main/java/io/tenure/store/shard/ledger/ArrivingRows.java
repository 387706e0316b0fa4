package io.tenure.store.shard.ledger;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.RowChange;
import io.tenure.wire.Status;
import io.tenure.wire.TransferPiece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Merges the rows of a transfer into the target's table, and deletes those that a transfer has left
 * behind in either shard.
 *
 * <p>Both shards may have a lease for one name. At most one of those is the object itself. The
 * other is a forwarding record, or a mere trace: of an aborted move, or of a claim that a host made
 * ahead of a home that went elsewhere. The object outranks a forwarding record, a later forwarding
 * record outranks an earlier one, and all of those outrank a trace.
 *
 * <p>Only an object is hidden until the verdict. What a forwarding record or a trace says is true
 * in any shard, so those count at once, and stay if the transfer is aborted. So do the results of
 * idempotency keys, until they expire.
 */
public record ArrivingRows(Table table, Ledger ledger) {
  private static final byte[] ALONE = {};

  // How final the result of an idempotency key is.
  private static final int ABSENT = 0;
  private static final int LEFT_FREE = 1;
  private static final int FAILED = 2;
  private static final int SUCCEEDED = 3;

  /** A piece is taken whole or not at all, and only if this finds nothing. */
  List<String> findObjectsInTheWay(TransferPiece piece) {
    List<String> found = new ArrayList<>(0);
    for (RowChange row : piece.getRowsList()) {
      if (RowKey.of(row.getKey().toByteArray()) instanceof RowKey.LeaseRow(String object)
          && isInTheWay(ledger.leases.of(object), row)) {
        found.add(object);
      }
    }
    return found;
  }

  private boolean isInTheWay(Lease own, RowChange row) {
    if (!Ledger.isInUse(own) || ledger.transfers.isArriving(own)) {
      return false;
    }
    Lease theirs = Records.parse(Lease.parser(), row.getValue());
    if (isObject(own)) {
      // Two copies cannot be merged, so transfers are aborted until an operator discards one.
      return isObject(theirs);
    } else if (own.getIncomingPieces() > 0) {
      // In these cases the copy belongs to a move that has ended, and its verdict is on its way.
      return isObject(theirs) || theirs.getMoves() > own.getMoves();
    }
    // A host that has claimed the name ahead would go on serving the empty state that it got.
    return ledger.tenancies.find(own.getTenancy()) != null
        && (isObject(theirs) || theirs.getMovedTo() != 0 || theirs.getEpoch() >= own.getEpoch());
  }

  /** A second copy travels as an object does, with all its rows. */
  private static boolean isObject(Lease lease) {
    return MoveRules.isObject(lease) || lease.getIsSecondCopy();
  }

  public void add(TransferPiece piece, KeyClockLag lag) {
    for (RowChange row : piece.getRowsList()) {
      byte[] key = row.getKey().toByteArray();
      switch (RowKey.of(key)) {
        case RowKey.LeaseRow(String object) ->
            addLease(
                object,
                ledger.moves.redated(Records.parse(Lease.parser(), row.getValue()), lag),
                piece.getTransfer());
        case RowKey.SeriesRow(String object, int seriesBytes) -> {
          if (isArriving(object)) {
            change(table, Arrays.copyOf(key, seriesBytes), row);
          }
        }
        case RowKey.Owned owned -> addKeyRow(owned.object(), row, lag);
        default -> throw new IllegalStateException("a row of a later version");
      }
    }
  }

  private boolean isArriving(String object) {
    return ledger.transfers.isArriving(ledger.leases.of(object));
  }

  private void addLease(String object, Lease theirs, long transfer) {
    Lease own = ledger.leases.of(object);
    if (isObject(theirs)) {
      ledger.alarms.remove(object, own);
      ledger.names.remove(object, own);
      ledger.importer.addLease(object, marked(theirs, own, transfer));
      ledger.secondCopies.adopt(object, theirs);
    } else if (!MoveRules.isObject(own)) {
      ledger.leases.put(object, merged(theirs, own));
    }
  }

  private Lease marked(Lease theirs, Lease own, long transfer) {
    boolean isUpdate = ledger.transfers.isArriving(own);
    Lease.Builder marked =
        theirs.toBuilder()
            .clearTenancy()
            .setEpoch(Math.max(theirs.getEpoch(), own.getEpoch()))
            .setArrival(transfer)
            .setReplacedMovedTo(isUpdate ? own.getReplacedMovedTo() : own.getMovedTo())
            .setLeftByMove(isUpdate ? own.getLeftByMove() : lastDeparture(own));
    // A second copy is a forwarding record too, and the later of the two records has to hold.
    if (theirs.getIsSecondCopy() && marked.getLeftByMove() > theirs.getLeftByMove()) {
      marked.setMovedTo(marked.getReplacedMovedTo()).setMoves(own.getMoves());
    } else if (theirs.getIsSecondCopy()) {
      marked.setReplacedMovedTo(theirs.getMovedTo()).setLeftByMove(theirs.getLeftByMove());
    }
    return marked.build();
  }

  private static Lease merged(Lease theirs, Lease own) {
    Lease.Builder merged = own.toBuilder();
    if (lastDeparture(theirs) > lastDeparture(own)) {
      merged.setMovedTo(theirs.getMovedTo()).setLeftByMove(lastDeparture(theirs));
    } else if (own.getMovedTo() != 0) {
      merged.setLeftByMove(lastDeparture(own));
    }
    if (own.getIncomingPieces() == 0) {
      merged.setEpoch(Math.max(own.getEpoch(), theirs.getEpoch()));
      merged.setMoves(Math.max(own.getMoves(), theirs.getMoves()));
      merged.setLastEvent(Math.max(own.getLastEvent(), theirs.getLastEvent()));
      merged.setLastDeletedEvent(Math.max(own.getLastDeletedEvent(), theirs.getLastDeletedEvent()));
    }
    return merged.build();
  }

  /** The move that made this forwarding record, or 0. Its count of moves has aborted ones too. */
  private static long lastDeparture(Lease lease) {
    if (lease.getMovedTo() == 0) {
      return 0;
    }
    return lease.getLeftByMove() != 0 ? lease.getLeftByMove() : lease.getMoves();
  }

  public static void change(Table table, byte[] series, RowChange row) {
    byte[] key = row.getKey().substring(series.length).toByteArray();
    if (row.getEnd().isEmpty()) {
      table.putIn(series, key, row.hasValue() ? row.getValue().toByteArray() : null);
    } else {
      table.deleteRangeIn(series, key, row.getEnd().substring(series.length).toByteArray());
    }
  }

  /** Adds the mark or the result of an idempotency key, at the age that it had in the source. */
  private void addKeyRow(String object, RowChange change, KeyClockLag lag) {
    var row = ObjectPiece.Row.newBuilder().setKey(change.getKey()).setValue(change.getValue());
    lag.redate(row);
    byte[] key = row.getKey().toByteArray();
    byte[] value = row.getValue().toByteArray();
    switch (RowKey.of(key)) {
      case RowKey.HashedResultRow result -> ledger.keys.adoptResult(result, value);
      case RowKey.KeyResultRow result -> {
        if (isLatestResult(object, key, value)) {
          ledger.keys.adoptResult(result.millis(), key, value);
        }
      }
      default -> {
        if (isArriving(object)) {
          table.put(key, value);
        }
      }
    }
  }

  /** A call that failed may have been tried again in the other shard, under the same key. */
  private boolean isLatestResult(String object, byte[] key, byte[] value) {
    int finality = finalityOf(value);
    if (finality == SUCCEEDED) {
      return true;
    } else if (ledger.leases.of(object).getMoves() == 0) {
      // If the source does not have the object, its row is left over from an earlier transfer.
      return isArriving(object);
    }
    int ownFinality = finalityOf(table.get(key));
    return finality == ownFinality ? isArriving(object) : finality > ownFinality;
  }

  private static int finalityOf(byte[] result) {
    if (result == null) {
      return ABSENT;
    }
    Status status = Records.parse(KeyRecord.parser(), result).getStatus();
    if (status == Status.OK) {
      return SUCCEEDED;
    }
    return Keys.leavesKeyFree(status) ? LEFT_FREE : FAILED;
  }

  /** Deletes a row of an object whose share has left, or whose arrival was aborted. */
  public void remove(byte[] key) {
    switch (RowKey.of(key)) {
      case RowKey.LeaseRow(String object) -> removeLease(object, ledger.leases.of(object));
      case RowKey.SeriesRow(_, int seriesBytes) ->
          table.putIn(
              Arrays.copyOf(key, seriesBytes),
              Arrays.copyOfRange(key, seriesBytes, key.length),
              null);
      default -> table.putIn(key, ALONE, null);
    }
  }

  private void removeLease(String object, Lease lease) {
    ledger.moves.removeFromIndexes(object, lease);
    Lease.Builder left = Lease.newBuilder();
    if (!ledger.shares.isGone(object) && lease.getMoves() > 0) {
      left.mergeFrom(MoveRules.remainsOf(lease).build()).setMovedTo(lease.getReplacedMovedTo());
    }
    ledger.leases.put(object, left.build());
  }
}

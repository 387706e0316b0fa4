package io.tenure.store.shard.backups;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.store.export.Exporter;
import io.tenure.store.shard.ledger.PurgeRules;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PurgeState;
import io.tenure.wire.ReadSnapshot;
import java.util.Optional;

/** Reads all that a shard knows of its objects, in the form that {@code ObjectImporter} takes. */
public final class ObjectExporter implements Exporter {
  @Override
  public Optional<ExportPage> read(Snapshot snapshot, ReadSnapshot wanted) {
    ExportPage.Builder page = ExportPage.newBuilder();
    byte[] clock = snapshot.get(Rows.keyClock());
    if (clock != null) {
      page.setKeyClock(ByteString.copyFrom(clock));
    }
    var shares = new BackedUpShares(snapshot, wanted);
    return Exporter.fill(
            page, snapshot, wanted, (key, value) -> add(key, value, shares, snapshot, page))
        // A lookup in a snapshot that was closed meanwhile has found nothing.
        .filter(_ -> clock == null || snapshot.get(Rows.keyClock()) != null);
  }

  private static void add(
      byte[] key, byte[] value, BackedUpShares shares, Snapshot snapshot, ExportPage.Builder page) {
    switch (RowKey.of(key)) {
      case RowKey.Unknown _ -> throw new UnknownRowException(key);
      case RowKey.ShardRow _ -> {}
      case RowKey.Owned row when !shares.includes(row, value) -> {}
      case RowKey.LeaseRow row ->
          addLease(row.object(), Records.parse(Lease.parser(), value), page);
      case RowKey.HashedMarkRow(String object, ByteString hash) -> {
        ObjectPiece.Builder piece = pieceOf(object, page);
        piece.setKeyHashes(piece.getKeyHashes().concat(hash));
      }
      case RowKey.HashedResultRow row when hasExpired(row, value, page) -> {}
      case RowKey.KeyResultRow row when isHandedOn(row, value, snapshot) -> {}
      case RowKey.Owned row ->
          pieceOf(row.object(), page)
              .addRows(
                  ObjectPiece.Row.newBuilder()
                      .setKey(UnsafeByteOperations.unsafeWrap(key))
                      .setValue(UnsafeByteOperations.unsafeWrap(value)));
    }
  }

  /** The shard that has the object has this result too, and the mark must not replace it there. */
  private static boolean isHandedOn(RowKey.KeyResultRow row, byte[] value, Snapshot snapshot) {
    return PurgeRules.isWithdrawn(UnsafeByteOperations.unsafeWrap(value))
        && Records.parse(PurgeState.parser(), snapshot.get(Rows.purgeState()))
            .getClosedPrefixesList()
            .stream()
            .anyMatch(prefix -> ObjectNames.hasPrefix(row.object(), prefix));
  }

  /** Such a row stays in the table until its whole period has expired. */
  private static boolean hasExpired(
      RowKey.HashedResultRow row, byte[] value, ExportPage.Builder page) {
    return HashedKeys.filedMillis(row.periodMillis(), Records.parse(KeyRecord.parser(), value))
        < Records.parse(KeyClock.parser(), page.getKeyClock()).getHorizonMillis();
  }

  /**
   * A lease without a commit is left out. It has no rows, and may have been claimed in a shard that
   * never became the name's home, where it must not pass for the object. A forwarding record has no
   * commit either.
   */
  private static void addLease(String object, Lease lease, ExportPage.Builder page) {
    if (lease.getSequence() > 0) {
      Lease.Builder free = lease.toBuilder().clearTenancy().clearArrival().clearReplacedMovedTo();
      pieceOf(object, page).setLease(free.build().toByteString());
    }
  }

  private static ObjectPiece.Builder pieceOf(String object, ExportPage.Builder page) {
    int last = page.getPiecesCount() - 1;
    return last >= 0 && page.getPiecesBuilder(last).getObject().equals(object)
        ? page.getPiecesBuilder(last)
        : page.addPiecesBuilder().setObject(object);
  }
}

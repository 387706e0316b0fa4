package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Lease;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.TransferState;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Shows tests what a shard's table says about its shares. */
public record StoredShares(Table rows) {
  public ShareTable table() {
    return Records.parse(ShareTable.parser(), rows.get(Rows.shareTable()));
  }

  public TransferState transfers() {
    return Records.parse(TransferState.parser(), rows.get(Rows.transferState()));
  }

  public boolean isIdle() {
    return !transfers().hasDeparture() && !transfers().hasArrival();
  }

  /** Describes the rows, other than results, of objects that are not here. */
  public Set<String> leftovers() {
    BitSet kept = ShareTables.kept(table());
    Set<String> leftovers = new TreeSet<>();
    BiConsumer<String, String> requireObject =
        (object, kind) -> {
          if (Records.parse(Lease.parser(), rows.get(Rows.lease(object))).getSequence() == 0) {
            leftovers.add(kind + " of " + object);
          }
        };
    try (Snapshot snapshot = rows.snapshot()) {
      snapshot.scan(
          new byte[0],
          (key, _) -> {
            switch (RowKey.of(key)) {
              case RowKey.LeaseRow(String it) when !kept.get(Shares.of(it)) ->
                  leftovers.add("lease of " + it);
              case RowKey.SeriesRow row -> requireObject.accept(row.object(), "rows");
              case RowKey.HashedMarkRow row -> requireObject.accept(row.object(), "marks");
              case RowKey.KeyMarkRow row -> requireObject.accept(row.object(), "marks");
              default -> {}
            }
            return true;
          });
    }
    forEachName(Rows.names(), 0, requireObject);
    forEachName(Rows.alarms(), Long.BYTES, requireObject);
    forEachName(Rows.deadLetters(), 0, requireObject);
    forEachName(Rows.prepared(), 0, requireObject);
    return leftovers;
  }

  private void forEachName(byte[] index, int offset, BiConsumer<String, String> action) {
    rows.scan(
        index,
        new byte[0],
        Snapshot.end(),
        /* downwards= */ false,
        (key, _) -> {
          action.accept(
              ByteString.copyFrom(key).substring(offset).toStringUtf8(),
              ByteString.copyFrom(index).toStringUtf8());
          return true;
        });
  }
}

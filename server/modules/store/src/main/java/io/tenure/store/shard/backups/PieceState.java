package io.tenure.store.shard.backups;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.StateRows;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.ArrayList;
import java.util.List;

/** Finds an object's state in the pieces of a backup, which has it as a shard's table does. */
public final class PieceState {
  private PieceState() {}

  /** The piece must have passed {@code ObjectImporter.objectionTo}. */
  public static List<Entry> of(ObjectPiece piece) {
    Lease lease = Records.parse(Lease.parser(), piece.getLease());
    List<Entry> entries = new ArrayList<>(StateRows.inLease(lease).getEntriesList());
    ByteString series = ByteString.copyFrom(Rows.state(piece.getObject()));
    for (ObjectPiece.Row row : piece.getRowsList()) {
      if (row.getKey().startsWith(series)) {
        ByteString key = row.getKey().substring(series.size());
        entries.add(Entry.newBuilder().setKey(key).setValue(row.getValue()).build());
      }
    }
    return entries;
  }
}

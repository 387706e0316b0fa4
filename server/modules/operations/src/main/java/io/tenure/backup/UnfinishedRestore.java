package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackedUpObject.Visitor;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.Entry;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a backup holds of a restore of its object that was under way. While a host copies the pieces
 * into place, the object's ordinary rows are only a part of its state, and the rest is still in the
 * pieces.
 */
final class UnfinishedRestore {
  @FunctionalInterface
  interface Rows {
    void forEach(Visitor visitor) throws BackupException, IOException;
  }

  /** The object's rows in a range of keys. */
  @FunctionalInterface
  interface Stored {
    void forEachRow(ByteString from, ByteString to, Visitor visitor)
        throws BackupException, IOException;
  }

  private final Stored stored;
  private final RestoreHead head;

  /** A row that the next piece may continue, or null. */
  private Entry open;

  UnfinishedRestore(Stored stored) throws BackupException, IOException {
    this.stored = stored;
    this.head = RestoreHead.parseFrom(valueAt(StateKeys.RESTORE_HEAD));
  }

  boolean isDecided() {
    return RestorePieces.isDecided(head);
  }

  RestoreHead head() {
    return head;
  }

  long erasures() {
    return head.getErasures();
  }

  long lastEvent() {
    return head.getLastEvent();
  }

  /** Visits the rows that the object has once this restore is done. */
  void forEachRow(Rows inPlace, Visitor visitor) throws BackupException, IOException {
    forEachCopiedRow(
        inPlace,
        row -> {
          if (!row.getKey().equals(AlarmTable.KEY) || !head.hasDropsAlarmsDueAtMillis()) {
            visitor.visit(row);
            return;
          }
          ByteString kept =
              AlarmTable.decode(row.getValue())
                  .withoutThoseDueAt(head.getDropsAlarmsDueAtMillis())
                  .encode();
          if (!kept.isEmpty()) {
            visitor.visit(row.toBuilder().setValue(kept).build());
          }
        });
  }

  private void forEachCopiedRow(Rows inPlace, Visitor visitor) throws BackupException, IOException {
    // The old state is deleted together with the copying of the first piece.
    if (head.getCopied() > 0) {
      RestorePiece next = read(head.getCopied());
      inPlace.forEach(
          row -> {
            if (next.getContinuesValue() && next.getRows(0).getKey().equals(row.getKey())) {
              open = row;
            } else {
              visitor.visit(row);
            }
          });
    }
    for (int index = head.getCopied(); index < head.getPieces(); index++) {
      RestorePiece piece = read(index);
      for (Entry row : piece.getRowsList()) {
        if (piece.getContinuesValue()) {
          open = open.toBuilder().setValue(open.getValue().concat(row.getValue())).build();
        } else {
          closeRow(visitor);
          open = row;
        }
      }
    }
    closeRow(visitor);
  }

  private void closeRow(Visitor visitor) throws BackupException, IOException {
    if (open != null) {
      visitor.visit(open);
      open = null;
    }
  }

  private RestorePiece read(int index) throws BackupException, IOException {
    return RestorePiece.parseFrom(valueAt(RestorePieces.keyOf(index)));
  }

  /** Empty if there is no such row. */
  private ByteString valueAt(ByteString key) throws BackupException, IOException {
    List<ByteString> found = new ArrayList<>(1);
    stored.forEachRow(
        key, key.concat(ByteString.copyFrom(new byte[1])), row -> found.add(row.getValue()));
    return ByteString.copyFrom(found);
  }
}

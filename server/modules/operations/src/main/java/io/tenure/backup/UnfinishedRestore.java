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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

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

  private final Path scratch;
  private RestoreHead head = RestoreHead.getDefaultInstance();

  /** A row that the next piece may continue, or null. */
  private Entry open;

  /** It keeps the pieces in files beside this one. */
  UnfinishedRestore(Path scratch) {
    this.scratch = scratch;
  }

  /** Takes the head and the pieces, in any order. */
  void add(Entry row) throws IOException {
    if (row.getKey().equals(StateKeys.RESTORE_HEAD)) {
      head = RestoreHead.parseFrom(row.getValue());
    } else {
      Files.write(fileOf(row.getKey()), row.getValue().toByteArray());
    }
  }

  boolean isDecided() {
    return RestorePieces.isDecided(head);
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

  private RestorePiece read(int index) throws IOException {
    return RestorePiece.parseFrom(Files.readAllBytes(fileOf(RestorePieces.keyOf(index))));
  }

  private Path fileOf(ByteString key) {
    return Path.of(scratch + "-" + HexFormat.of().formatHex(key.toByteArray()));
  }
}

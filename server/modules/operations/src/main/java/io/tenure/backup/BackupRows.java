package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.backups.PieceState;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectPiece;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;

/** The part of a command line that names a backup, for a command that reads its objects' state. */
public final class BackupRows {
  /** A large object's rows come in several parts. */
  @FunctionalInterface
  public interface Visitor {
    void visit(String object, List<Entry> rows) throws IOException;
  }

  @Mixin private StorageOptions storageOptions = new StorageOptions();

  /** Visits every object that a restore would bring back, on one thread at a time. */
  public void forEachObject(Visitor visitor) throws IOException, InterruptedException {
    try (BackupStorage storage = storageOptions.open()) {
      var backup = new BackupReader(storage);
      MovedObjects moved = backup.verify();
      backup.forEachPage(
          backup.manifest.shards(),
          (source, page) -> {
            for (ObjectPiece piece : page.getPiecesList()) {
              visit(moved.settled(source.group(), piece), visitor);
            }
          });
    } catch (BackupException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private synchronized void visit(ObjectPiece piece, Visitor visitor) throws IOException {
    visitor.visit(piece.getObject(), PieceState.of(piece));
  }
}

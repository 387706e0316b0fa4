package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.legacy.OldCommits;
import io.tenure.store.shard.MovedObjects;
import io.tenure.store.shard.PieceState;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import io.tenure.wire.TransactionId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads the state of one object from a backup. */
final class BackedUpObject {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  @FunctionalInterface
  interface Visitor {
    void visit(Entry row) throws BackupException, IOException;
  }

  private final BackupReader backup;
  private final String object;
  private final MovedObjects moved;
  private long lastEvent;
  private long erasures;

  /** Checks the whole backup. */
  BackedUpObject(BackupReader backup, String object)
      throws BackupException, IOException, InterruptedException {
    this.backup = backup;
    this.object = object;
    this.moved = backup.verify();
  }

  /**
   * Visits the rows that are not lasting, in no particular order. It writes the scratch file, and
   * may write others beside it.
   */
  void forEachRow(Path scratch, Visitor visitor)
      throws BackupException, IOException, InterruptedException {
    SortedMap<ByteString, ByteString> prepared = new TreeMap<>(ORDER);
    var restore = new UnfinishedRestore(scratch);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(scratch))) {
      forEachStoredRow(
          object,
          row -> {
            if (!StateKeys.isLasting(row.getKey())) {
              row.writeDelimitedTo(out);
            } else if (row.getKey().byteAt(0) == StateKeys.PREPARED) {
              prepared.put(row.getKey(), row.getValue());
            } else if (row.getKey().startsWith(StateKeys.RESTORE_HEAD)) {
              restore.add(row);
              if (row.getKey().equals(StateKeys.RESTORE_HEAD)) {
                erasures = RestoreHead.parseFrom(row.getValue()).getErasures();
              }
            }
          });
    }
    if (restore.isDecided()) {
      restore.forEachRow(each -> forEachRowIn(scratch, each), visitor);
      lastEvent = Math.max(lastEvent, restore.lastEvent());
      return;
    }
    Commit last = decidedCommitIn(ByteString.copyFrom(prepared.values()));
    lastEvent += last.eventCount();
    Map<ByteString, Entry> lastWrites = new HashMap<>();
    last.copyOfWrites().forEach(write -> lastWrites.put(write.getKey(), write));
    forEachRowIn(
        scratch,
        row -> {
          if (!lastWrites.containsKey(row.getKey()) && !clears(last, row.getKey())) {
            visitor.visit(row);
          }
        });
    for (Entry write : lastWrites.values()) {
      if (write.hasValue() && !StateKeys.isLasting(write.getKey())) {
        visitor.visit(write);
      }
    }
  }

  /** The number of the object's last event. It is known once the rows have been visited. */
  long lastEvent() {
    return lastEvent;
  }

  /** How often it had been erased. That too is known once the rows have been visited. */
  long erasures() {
    return erasures;
  }

  private static void forEachRowIn(Path file, Visitor visitor) throws BackupException, IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      for (Entry row; (row = Entry.parseDelimitedFrom(in)) != null; ) {
        visitor.visit(row);
      }
    }
  }

  /**
   * A turn is acknowledged before its callees have applied their steps. So a step that is only
   * prepared belongs to the state if the backup has its root's decision.
   */
  private Commit decidedCommitIn(ByteString stored)
      throws BackupException, IOException, InterruptedException {
    PreparedCommit prepared = PreparedCommit.parseFrom(stored);
    var isDecided = new AtomicBoolean();
    if (prepared.hasTransaction()) {
      TransactionId id = prepared.getTransaction();
      ByteString decision = StateKeys.ofDecision(id.getAttempt());
      forEachStoredRow(
          id.getRoot(), row -> isDecided.compareAndSet(false, row.getKey().equals(decision)));
    }
    return isDecided.get() ? OldCommits.commitOf(prepared) : Commit.EMPTY;
  }

  private static boolean clears(Commit commit, ByteString key) {
    for (KeyRange range : commit.rare().getClearsList()) {
      if (ORDER.compare(range.getFrom(), key) <= 0 && ORDER.compare(key, range.getTo()) < 0) {
        return true;
      }
    }
    return commit.deletesObject();
  }

  /** The visitor runs on one thread at a time. */
  private void forEachStoredRow(String owner, Visitor visitor)
      throws BackupException, IOException, InterruptedException {
    backup.forEachPage(
        backup.manifest.shards(),
        (source, page) -> {
          for (ObjectPiece piece : page.getPiecesList()) {
            if (piece.getObject().equals(owner)) {
              visitAll(moved.settled(source.group(), piece), visitor);
            }
          }
        });
  }

  private synchronized void visitAll(ObjectPiece piece, Visitor visitor)
      throws BackupException, IOException {
    if (piece.getObject().equals(object)) {
      lastEvent = Math.max(lastEvent, Lease.parseFrom(piece.getLease()).getLastEvent());
    }
    for (Entry row : PieceState.of(piece)) {
      visitor.visit(row);
    }
  }
}

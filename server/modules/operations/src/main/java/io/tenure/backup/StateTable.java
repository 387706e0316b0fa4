package io.tenure.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.backup.archive.Moment;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.backups.PieceState;
import io.tenure.wire.Entry;
import io.tenure.wire.Hashes;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.StateKeys;
import io.tenure.wire.TransactionId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The states of some of a backup's objects, sorted into a temporary table. A backup has them in no
 * order, and in pieces, so this takes one pass however many are wanted.
 */
public final class StateTable {
  private static final byte LEASE = 'l';
  private static final byte REGION = 'h';
  private static final byte DECISION = 'd';
  private static final byte STATE = 's';
  private static final int NAMES_AT_ONCE = 4096;

  /** Takes a few thousand objects at a time. */
  @FunctionalInterface
  public interface Visitor {
    void visit(List<String> objects) throws BackupException, IOException, InterruptedException;
  }

  private final Manifest manifest;
  private final Table table;

  /** The objects that wait for the verdict on a transaction. */
  private final Set<String> prepared = new HashSet<>();

  /** Checks the whole backup. */
  public static StateTable of(BackupReader backup, Selection wanted, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    boolean isConfined =
        backup.manifest().shards().stream()
            .filter(it -> !it.jurisdiction().isEmpty() && it.objects() > 0)
            .anyMatch(it -> wanted.mayIncludeNamesWith(it.prefix()));
    var states = new StateTable(backup.manifest(), scratch.newTable(isConfined));
    states.add(backup, wanted);
    return states;
  }

  /** The objects as they were at that moment. */
  public static StateTable of(Moment moment, Selection wanted, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    StateTable states = of(moment.extract(wanted, scratch), wanted, scratch);
    Set<String> roots = new HashSet<>();
    for (String object : states.prepared) {
      states.object(object).root().filter(it -> !wanted.includes(it)).ifPresent(roots::add);
    }
    if (!roots.isEmpty()) {
      states.add(moment.extract(Selection.of(roots), scratch), Selection.NOTHING);
    }
    return states;
  }

  private StateTable(Manifest manifest, Table table) {
    this.manifest = manifest;
    this.table = table;
  }

  public Manifest manifest() {
    return manifest;
  }

  /** It takes the decisions of all objects, since any may be a wanted one's root. */
  private void add(BackupReader backup, Selection wanted)
      throws BackupException, IOException, InterruptedException {
    MovedObjects moved = backup.verify();
    backup.forEachPage(
        backup.manifest().shards(),
        (source, page) ->
            add(
                page.getPiecesList().stream().map(it -> moved.settled(source.group(), it)).toList(),
                source.region(),
                wanted));
  }

  private synchronized void add(List<ObjectPiece> pieces, String region, Selection wanted) {
    for (ObjectPiece piece : pieces) {
      String object = piece.getObject();
      boolean isWanted = wanted.includes(object);
      if (isWanted && piece.hasLease()) {
        table.put(leaseKey(object), piece.getLease().toByteArray());
        table.put(keyOf(REGION, object), region.getBytes(UTF_8));
      }
      if (!isWanted && piece.getRowsCount() == 0) {
        continue;
      }
      byte[] series = keyOf(STATE, object);
      for (Entry row : PieceState.of(piece)) {
        byte kind = row.getKey().isEmpty() ? 0 : row.getKey().byteAt(0);
        if (kind == StateKeys.DECISION) {
          table.put(decisionKey(object, row.getKey()), new byte[1]);
        } else if (isWanted) {
          table.putIn(series, row.getKey().toByteArray(), row.getValue().toByteArray());
          if (kind == StateKeys.PREPARED) {
            prepared.add(object);
          }
        }
      }
    }
    table.commit(table.appliedIndex() + 1);
  }

  /** One that the backup lacks has no state. Any thread may use the result. */
  public BackedUpObject object(String object) throws IOException {
    byte[] lease = table.get(leaseKey(object));
    return new BackedUpObject(this, object, Lease.parseFrom(lease == null ? new byte[0] : lease));
  }

  /** Visits all that have ever been written, deleted ones too, in the order of their names. */
  public void forEachObject(Visitor visitor)
      throws BackupException, IOException, InterruptedException {
    try (Snapshot rows = table.snapshot()) {
      byte[] from = {LEASE};
      while (true) {
        List<String> objects = new ArrayList<>();
        rows.scan(
            from,
            (key, _) ->
                key[0] == LEASE
                    && objects.add(new String(key, 1, key.length - 1, UTF_8))
                    && objects.size() < NAMES_AT_ONCE);
        if (objects.isEmpty()) {
          return;
        }
        visitor.visit(objects);
        from = Table.keyAfter(leaseKey(objects.getLast()));
      }
    }
  }

  String regionOf(String object) {
    return new String(table.get(keyOf(REGION, object)), UTF_8);
  }

  boolean hasDecided(TransactionId transaction) {
    ByteString decision = StateKeys.ofDecision(transaction.getAttempt());
    return table.get(decisionKey(transaction.getRoot(), decision)) != null;
  }

  /** Visits the stored rows in [from, to), in order. */
  void forEachRow(String object, ByteString from, ByteString to, BackedUpObject.Visitor visitor)
      throws BackupException, IOException {
    Exception[] failure = {null};
    table.scan(
        keyOf(STATE, object),
        from.toByteArray(),
        to.toByteArray(),
        /* downwards= */ false,
        (key, value) -> {
          try {
            visitor.visit(
                Entry.newBuilder()
                    .setKey(UnsafeByteOperations.unsafeWrap(key))
                    .setValue(UnsafeByteOperations.unsafeWrap(value))
                    .build());
            return true;
          } catch (BackupException | IOException e) {
            failure[0] = e;
            return false;
          }
        });
    if (failure[0] instanceof BackupException e) {
      throw e;
    } else if (failure[0] instanceof IOException e) {
      throw e;
    }
  }

  private static byte[] leaseKey(String object) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + name.length).put(LEASE).put(name).array();
  }

  private static byte[] decisionKey(String root, ByteString row) {
    return ByteString.copyFrom(keyOf(DECISION, root)).concat(row).toByteArray();
  }

  private static byte[] keyOf(byte kind, String object) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Integer.BYTES + Short.BYTES + name.length)
        .put(kind)
        .putInt((int) Hashes.of(object))
        .putShort((short) name.length)
        .put(name)
        .array();
  }
}

package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.legacy.OldCommits;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Lease;
import io.tenure.wire.PreparedCommit;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The state of one object in a backup, as its next call would have found it. */
public final class BackedUpObject {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final ByteString PREPARED = ByteString.copyFrom(new byte[] {StateKeys.PREPARED});

  @FunctionalInterface
  public interface Visitor {
    void visit(Entry row) throws BackupException, IOException;
  }

  private final StateTable states;
  private final String object;
  private final Lease lease;

  BackedUpObject(StateTable states, String object, Lease lease) {
    this.states = states;
    this.object = object;
    this.lease = lease;
  }

  /** Empty if it had never been written. */
  public Lease lease() {
    return lease;
  }

  /** Its home. It must have been written. */
  public String region() {
    return states.regionOf(object);
  }

  /** Visits the rows that are not lasting, in no particular order. */
  public void forEachRow(Visitor visitor) throws BackupException, IOException {
    UnfinishedRestore restore = unfinishedRestore();
    if (restore.isDecided()) {
      restore.forEachRow(this::forEachRowInPlace, visitor);
      return;
    }
    Commit last = decidedCommit();
    Map<ByteString, Entry> lastWrites = new LinkedHashMap<>();
    last.copyOfWrites().forEach(write -> lastWrites.put(write.getKey(), write));
    forEachRowInPlace(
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

  /** The same in the order of their keys. That takes memory only for an object in mid-change. */
  public void forEachRowInOrder(Visitor visitor) throws BackupException, IOException {
    if (!unfinishedRestore().isDecided() && decidedCommit().equals(Commit.EMPTY)) {
      forEachRowInPlace(visitor);
      return;
    }
    SortedMap<ByteString, Entry> rows = new TreeMap<>(ORDER);
    forEachRow(row -> rows.put(row.getKey(), row));
    for (Entry row : rows.values()) {
      visitor.visit(row);
    }
  }

  /** The number of the object's last event. */
  public long lastEvent() throws BackupException, IOException {
    UnfinishedRestore restore = unfinishedRestore();
    return restore.isDecided()
        ? Math.max(lease.getLastEvent(), restore.lastEvent())
        : lease.getLastEvent() + decidedCommit().eventCount();
  }

  /** How often it had been erased. */
  public long erasures() throws BackupException, IOException {
    return unfinishedRestore().erasures();
  }

  /** Whether Tenure's own alarm was set, which erases deleted data. */
  boolean awaitsSweep() throws BackupException, IOException {
    List<ByteString> tables = new ArrayList<>();
    states.forEachRow(
        object,
        AlarmTable.KEY,
        RestorePieces.keyAfter(AlarmTable.KEY),
        row -> tables.add(row.getValue()));
    try {
      return AlarmTable.decode(ByteString.copyFrom(tables)).find(AlarmTable.SWEEP).isPresent();
    } catch (AlarmTable.Damaged _) {
      return false;
    }
  }

  /** The record of its latest restore. */
  RestoreHead restoreHead() throws BackupException, IOException {
    return unfinishedRestore().head();
  }

  /** The root of the transaction whose verdict it waits for, if there is one. */
  Optional<String> root() throws BackupException, IOException {
    return Optional.of(prepared())
        .filter(PreparedCommit::hasTransaction)
        .map(it -> it.getTransaction().getRoot());
  }

  private void forEachRowInPlace(Visitor visitor) throws BackupException, IOException {
    states.forEachRow(object, ByteString.EMPTY, StateKeys.LASTING, visitor);
  }

  private UnfinishedRestore unfinishedRestore() throws BackupException, IOException {
    return new UnfinishedRestore((from, to, each) -> states.forEachRow(object, from, to, each));
  }

  private PreparedCommit prepared() throws BackupException, IOException {
    List<ByteString> pieces = new ArrayList<>();
    states.forEachRow(
        object, PREPARED, PREPARED.concat(StateKeys.END), row -> pieces.add(row.getValue()));
    return PreparedCommit.parseFrom(ByteString.copyFrom(pieces));
  }

  /**
   * A turn is acknowledged before its callees have applied their steps. So a step that is only
   * prepared belongs to the state if the backup has its root's decision.
   */
  private Commit decidedCommit() throws BackupException, IOException {
    PreparedCommit prepared = prepared();
    return prepared.hasTransaction() && states.hasDecided(prepared.getTransaction())
        ? OldCommits.commitOf(prepared)
        : Commit.EMPTY;
  }

  private static boolean clears(Commit commit, ByteString key) {
    for (KeyRange range : commit.rare().getClearsList()) {
      if (ORDER.compare(range.getFrom(), key) <= 0 && ORDER.compare(key, range.getTo()) < 0) {
        return true;
      }
    }
    return commit.deletesObject();
  }
}

package io.tenure.store.shard.backups;

import static java.util.Comparator.comparing;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.legacy.ForkedObjects;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Puts together the objects that a backup has in several shards, because they had moved or were
 * moving. It must {@linkplain #note see} every shard's pages first. Any thread may use it.
 *
 * <p>The shards' snapshots agree on each move: if the source shows it as committed, the target has
 * the whole copy, and if the target has opened that, the source shows the commit. So at most one
 * copy is open. If none is, the one with the highest number was about to be.
 */
public final class MovedObjects {
  private record Copy(int shard, boolean isOpen, long move) {}

  private static final Comparator<Copy> PRECEDENCE =
      comparing(Copy::isOpen).thenComparingLong(Copy::move);

  public final ForkedObjects forked = new ForkedObjects();

  private final Map<String, Copy> copies = new HashMap<>();

  /**
   * The objects of the rows that leave their key free, but tell a retry that other objects may have
   * been changed. Such a row counts unless another shard has a result under the same key.
   */
  private final Map<ByteString, String> unfinished = new HashMap<>();

  private final Set<ByteString> finishedElsewhere = new HashSet<>();
  private KeyClock clock = KeyClock.getDefaultInstance();

  /** The page must have passed {@code ObjectImporter.objectionTo}. */
  public synchronized void note(int shard, ExportPage page) {
    merge(Records.parse(KeyClock.parser(), page.getKeyClock()));
    for (ObjectPiece piece : page.getPiecesList()) {
      Lease lease = Records.parse(Lease.parser(), piece.getLease());
      for (ObjectPiece.Row row : piece.getRowsList()) {
        if (isUnfinished(row)) {
          unfinished.put(row.getKey(), piece.getObject());
        }
      }
      forked.note(shard, piece.getObject(), lease);
      if (lease.getMoves() > 0 && !lease.getIsSecondCopy()) {
        var copy = new Copy(shard, lease.getIncomingPieces() == 0, lease.getMoves());
        copies.merge(piece.getObject(), copy, BinaryOperator.maxBy(PRECEDENCE));
      }
    }
  }

  /** Whether every page has to be shown to {@link #noteAgain}, once all have been noted. */
  public synchronized boolean needsSecondLook() {
    return unfinished.values().stream().anyMatch(copies::containsKey);
  }

  public synchronized void noteAgain(ExportPage page) {
    for (ObjectPiece piece : page.getPiecesList()) {
      for (ObjectPiece.Row row : piece.getRowsList()) {
        if (unfinished.containsKey(row.getKey()) && usesUpKey(row)) {
          finishedElsewhere.add(row.getKey());
        }
      }
    }
  }

  /** An object's keys may have been forgotten in any shard, so this forgets what any has. */
  public synchronized ByteString keyClock() {
    return clock.toByteString();
  }

  /** The shard that has the object, of which this one has a piece. */
  public synchronized int homeOf(String object, int shard) {
    Copy copy = copies.get(object);
    return copy == null || forked.isLeftOut(object, copy.shard()) ? shard : copy.shard();
  }

  /** What counts of this shard's piece, as of an object that has never moved. It may be nothing. */
  public ObjectPiece settled(int shard, ObjectPiece piece) {
    Copy copy;
    synchronized (this) {
      copy = copies.get(piece.getObject());
    }
    boolean isLeftOut = forked.isLeftOut(piece.getObject(), shard);
    if (copy == null && !isLeftOut) {
      return piece;
    }
    boolean isHome = !isLeftOut && homeOf(piece.getObject(), shard) == shard;
    ObjectPiece.Builder kept = ObjectPiece.newBuilder().setObject(piece.getObject());
    if (isHome) {
      kept.setKeyHashes(piece.getKeyHashes());
    }
    if (isHome && piece.hasLease()) {
      Lease.Builder lease = Records.parse(Lease.parser(), piece.getLease()).toBuilder();
      lease.clearMovedTo().clearLeavingTo().clearIsFrozen().clearIncomingPieces();
      kept.setLease(lease.clearEarlierHomes().build().toByteString());
    }
    for (ObjectPiece.Row row : piece.getRowsList()) {
      boolean staysBehind =
          RowKey.of(row.getKey().toByteArray()) instanceof RowKey.KeyResultRow result
              && result.isOfTimedKey();
      if (staysBehind ? usesUpKey(row) || isStillUnfinished(row) : isHome) {
        kept.addRows(row);
      }
    }
    return kept.build();
  }

  /** Otherwise another shard may have a later result under the same key, which must not be lost. */
  private static boolean usesUpKey(ObjectPiece.Row result) {
    return !Keys.leavesKeyFree(Records.parse(KeyRecord.parser(), result.getValue()).getStatus());
  }

  /**
   * A key that was dated far ahead has its results under other rows in each shard. It is left out,
   * and its mark then has a retry refused.
   */
  private static boolean isUnfinished(ObjectPiece.Row row) {
    byte[] key = row.getKey().toByteArray();
    if (!(RowKey.of(key) instanceof RowKey.KeyResultRow result) || !result.isOfTimedKey()) {
      return false;
    }
    String spelledOut = RowKey.spelledOutKeyIn(key);
    return (spelledOut == null || Keys.timeOf(spelledOut) == result.millis())
        && !usesUpKey(row)
        && Records.parse(KeyRecord.parser(), row.getValue()).getMayHaveChangedOthers();
  }

  private synchronized boolean isStillUnfinished(ObjectPiece.Row row) {
    return isUnfinished(row) && !finishedElsewhere.contains(row.getKey());
  }

  private void merge(KeyClock other) {
    KeyClock.Builder merged = clock.toBuilder();
    long firstMillis = other.getFirstKeyMillis();
    if (firstMillis != 0
        && (clock.getFirstKeyMillis() == 0 || firstMillis < clock.getFirstKeyMillis())) {
      merged.setFirstKeyMillis(firstMillis);
    }
    if (KeyRecords.hasForgotten(other) && other.getHorizonMillis() > clock.getHorizonMillis()) {
      merged.setNowMillis(other.getNowMillis()).setHorizonMillis(other.getHorizonMillis());
    }
    merged.setRefusedUntilMillis(
        Math.max(clock.getRefusedUntilMillis(), other.getRefusedUntilMillis()));
    clock = merged.build();
  }
}

package io.tenure.store.shard;

import static java.util.Comparator.comparing;

import com.google.protobuf.ByteString;
import io.tenure.raft.api.Records;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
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

  private final Map<String, Copy> copies = new HashMap<>();
  private KeyClock clock = KeyClock.getDefaultInstance();

  /** The page must have passed {@link ObjectImporter#objectionTo}. */
  public synchronized void note(int shard, ExportPage page) {
    merge(Records.parse(KeyClock.parser(), page.getKeyClock()));
    for (ObjectPiece piece : page.getPiecesList()) {
      Lease lease = Records.parse(Lease.parser(), piece.getLease());
      if (lease.getMoves() > 0) {
        var copy = new Copy(shard, lease.getIncomingPieces() == 0, lease.getMoves());
        copies.merge(piece.getObject(), copy, BinaryOperator.maxBy(PRECEDENCE));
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
    return copy == null ? shard : copy.shard();
  }

  /** What counts of this shard's piece, as of an object that has never moved. It may be nothing. */
  public ObjectPiece settled(int shard, ObjectPiece piece) {
    Copy copy;
    synchronized (this) {
      copy = copies.get(piece.getObject());
    }
    if (copy == null) {
      return piece;
    }
    boolean isHome = copy.shard() == shard;
    ObjectPiece.Builder kept = ObjectPiece.newBuilder().setObject(piece.getObject());
    if (isHome && piece.hasLease()) {
      Lease.Builder lease = Records.parse(Lease.parser(), piece.getLease()).toBuilder();
      lease.clearMovedTo().clearLeavingTo().clearIsFrozen().clearIncomingPieces();
      kept.setLease(lease.clearEarlierHomes().build().toByteString());
    }
    for (ObjectPiece.Row row : piece.getRowsList()) {
      boolean staysBehind =
          RowKey.of(row.getKey().toByteArray()) instanceof RowKey.KeyResultRow result
              && result.isOfTimedKey();
      if (staysBehind ? usesUpKey(row) : isHome) {
        kept.addRows(row);
      }
    }
    return kept.build();
  }

  /** Otherwise another shard may have a later result under the same key, which must not be lost. */
  private static boolean usesUpKey(ObjectPiece.Row result) {
    return !Keys.leavesKeyFree(Records.parse(KeyRecord.parser(), result.getValue()).getStatus());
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
    clock = merged.build();
  }
}

package io.tenure.store.shard.keys;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * How far a shard's key clock was behind the wall clock when the shard was backed up.
 *
 * <p>A key clock never makes up for the time that its cluster was stopped, while a new cluster's
 * starts from the wall clock. So a restore moves whatever was dated by the old clock forward by
 * this lag, and it keeps its age. Each run of a restore sends both a key's mark and its result, by
 * one lag, so they agree in whatever order and however often they are sent.
 *
 * @param restedMillis how long the backup has lain. The keys of an alarm's, a hook's or a message's
 *     calls do not age by that, since their turn may be pending, and d105f5d5 kept no other copy
 */
public record KeyClockLag(long millis, long restedMillis) {
  /** The new cluster's key clocks run while it is being filled, and no pending turn can. */
  private static final long LONGEST_RESTORE_MILLIS = Duration.ofDays(7).toMillis();

  /** The page must have passed {@code ObjectImporter.objectionTo}. */
  public static KeyClockLag of(ExportPage page, long backupWallMillis, long restoreWallMillis) {
    long clockMillis = Records.parse(KeyClock.parser(), page.getKeyClock()).getNowMillis();
    return new KeyClockLag(
        clockMillis == 0 ? 0 : Math.max(0, backupWallMillis - clockMillis),
        Math.max(0, restoreWallMillis - backupWallMillis));
  }

  /** For rows that go straight from one shard to another, and so do not rest at all. */
  public static KeyClockLag behindAnotherShard(long millis) {
    return new KeyClockLag(millis, -LONGEST_RESTORE_MILLIS);
  }

  /** The piece as it would be had its shard's clock not lagged. */
  public ObjectPiece removeFrom(ObjectPiece piece) {
    ObjectPiece.Builder redated = piece.toBuilder();
    Lease lease = Records.parse(Lease.parser(), piece.getLease());
    if (lease.getStrikes().getCount() > 0) {
      redated.setLease(removeFrom(lease).toByteString());
    }
    redated.getRowsBuilderList().forEach(this::redate);
    return redated.build();
  }

  public Lease removeFrom(Lease lease) {
    if (lease.getStrikes().getCount() == 0) {
      return lease;
    }
    Lease.Builder later = lease.toBuilder();
    later.getStrikesBuilder().setLastMillis(lease.getStrikes().getLastMillis() + millis);
    return later.build();
  }

  public void redate(ObjectPiece.Row.Builder row) {
    byte[] rowKey = row.getKey().toByteArray();
    switch (RowKey.of(rowKey)) {
      case RowKey.KeyMarkRow(String object) -> {
        String key = row.getKey().substring(Rows.keyMark(object, "").length).toStringUtf8();
        long filedMillis =
            later(row.getValue().asReadOnlyByteBuffer().getLong() + restOf(key), Keys.NO_TIME);
        row.setValue(
            ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(filedMillis).array()));
      }
      case RowKey.KeyResultRow(String object, long rowMillis, _) -> {
        String key = RowKey.spelledOutKeyIn(rowKey);
        if (key != null && Keys.timeOf(key) != rowMillis) {
          long filedMillis = later(rowMillis + restOf(key), Keys.timeOf(key));
          row.setKey(ByteString.copyFrom(Rows.markedKeyResult(filedMillis, object, key)));
        } else {
          redateIfMark(row, rowMillis);
        }
      }
      case RowKey.HashedResultRow(String object, long periodMillis, ByteString hash) ->
          row.setKey(ByteString.copyFrom(Rows.hashedResult(periodMillis + millis, object, hash)));
      default -> {}
    }
  }

  /** A row under a UUIDv7's own time is either its result, which stays, or its mark. */
  private void redateIfMark(ObjectPiece.Row.Builder row, long keyMillis) {
    KeyRecord record = Records.parse(KeyRecord.parser(), row.getValue());
    if (record.getFiledMillis() != 0) {
      long filedMillis = later(record.getFiledMillis(), keyMillis);
      row.setValue(record.toBuilder().setFiledMillis(filedMillis).build().toByteString());
    }
  }

  private long restOf(String key) {
    return Keys.mayBeOfSavedWork(key) ? restedMillis + LONGEST_RESTORE_MILLIS : 0;
  }

  /** Never the key's own time, where the result could take the row of its mark. */
  private long later(long filedMillis, long keyMillis) {
    long laterMillis = filedMillis + millis;
    return laterMillis == keyMillis ? laterMillis + 1 : laterMillis;
  }
}

package io.tenure.store.shard.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Records;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.ledger.PurgeRules;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Change;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.FailedMessage;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RowChange;
import io.tenure.wire.ScrubbedCommit;
import io.tenure.wire.StateKeys;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Takes an object's data out of its history. What is left replays to an object that is deleted, but
 * has its numbers and the marks of its keys and messages, so that nothing applies twice.
 */
public final class Scrub {
  private Scrub() {}

  /** The piece must have passed {@code ObjectImporter.objectionTo}. */
  public static ObjectPiece of(ObjectPiece piece) {
    ObjectPiece.Builder left = piece.toBuilder().clearRows();
    if (piece.hasLease()) {
      left.setLease(ofLease(piece.getLease()));
    }
    for (ObjectPiece.Row row : piece.getRowsList()) {
      addWhatIsLeft(row, left);
    }
    return left.build();
  }

  private static void addWhatIsLeft(ObjectPiece.Row row, ObjectPiece.Builder left) {
    HashedKeys.hashForMark(row.getKey())
        .ifPresentOrElse(
            hash -> {
              left.setKeyHashes(left.getKeyHashes().concat(hash));
              HashedKeys.standInFor(left.getObject(), row.getKey())
                  .ifPresent(it -> left.addRows(row.toBuilder().setKey(it)));
            },
            () ->
                ofRow(row.getKey(), row.getValue())
                    .ifPresent(it -> left.addRows(row.toBuilder().setValue(it))));
  }

  public static Change of(Change change) {
    Change.Builder left = change.toBuilder();
    if (change.hasCommit()) {
      left.setScrubbed(ofCommit(Commit.parse(change.getCommit())));
    } else if (change.hasLease()) {
      left.setLease(ofLease(change.getLease()));
    } else if (change.hasRow()
        && (changesOnlyDroppedState(change.getRow()) || isResultOfOpaqueKey(change.getRow()))) {
      // The rows' keys are data too.
      return withoutRow(change);
    } else if (isOfOneMark(change.getRow())) {
      return ofMark(change);
    } else if (change.getRow().hasValue()) {
      RowChange.Builder row = left.getRowBuilder().clearValue();
      ofRow(row.getKey(), change.getRow().getValue()).ifPresent(row::setValue);
    }
    return left.build();
  }

  private static Change ofMark(Change change) {
    if (!change.getRow().hasValue()) {
      return withoutRow(change);
    }
    RowChange mark = change.getRow();
    Optional<ByteString> hash = HashedKeys.hashForMark(mark.getKey());
    if (hash.isEmpty()) {
      return change;
    }
    RowChange.Builder hashed =
        RowChange.newBuilder()
            .setKey(ByteString.copyFrom(Rows.hashedMark(change.getObject(), hash.get())))
            .setValue(ByteString.EMPTY);
    HashedKeys.standInFor(change.getObject(), mark.getKey())
        .ifPresent(it -> hashed.setStandIn(mark.toBuilder().setKey(it)));
    return change.toBuilder().setRow(hashed).build();
  }

  /**
   * For an object that has gone into a jurisdiction. No moment brings it back from here, so it
   * needs no marks, which may spell out their keys.
   */
  public static ObjectPiece ofDeparted(ObjectPiece piece) {
    return of(
        piece.toBuilder()
            .clearRows()
            .addAllRows(piece.getRowsList().stream().filter(it -> !isMark(it.getKey())).toList())
            .build());
  }

  public static Change ofDeparted(Change change) {
    return isOfOneMark(change.getRow()) ? withoutRow(change) : of(change);
  }

  private static boolean isOfOneMark(RowChange row) {
    return row.getEnd().isEmpty() && isMark(row.getKey());
  }

  private static boolean isMark(ByteString key) {
    return RowKey.of(key.toByteArray()) instanceof RowKey.KeyMarkRow;
  }

  /** What is left deletes a row that never exists. */
  private static Change withoutRow(Change change) {
    ByteString state = ByteString.copyFrom(Rows.state(change.getObject()));
    return change.toBuilder()
        .setRow(RowChange.newBuilder().setKey(state.concat(ByteString.copyFrom(new byte[1]))))
        .build();
  }

  /**
   * For an object that has been erased so often. Its keys' results outlast an erasure, and so may
   * its reasons for refusing messages.
   */
  public static ObjectPiece ofEarlierLives(ObjectPiece piece, long erasures) {
    ObjectPiece.Builder left = piece.toBuilder().clearRows();
    for (ObjectPiece.Row row : piece.getRowsList()) {
      if (mayBeEarlier(row.getKey(), row.getValue(), erasures)) {
        addWhatIsLeft(row, left);
      } else {
        left.addRows(row);
      }
    }
    return left.build();
  }

  /**
   * The same for a change to one of its rows or to its lease. The purge's own deletions spell out
   * the keys whose results they withdraw.
   */
  public static Change ofEarlierLives(Change change, long erasures) {
    RowChange row = change.getRow();
    boolean isEarlier =
        row.hasValue()
            ? mayBeEarlier(row.getKey(), row.getValue(), erasures)
            : isResultOfOpaqueKey(row) || isOfOneMark(row);
    return isEarlier ? of(change) : change;
  }

  /**
   * For the key at which one page ends and the next begins, which may hold a key of an object's
   * map. What is left still lies among that object's rows.
   */
  public static ByteString ofBoundary(ByteString key, Predicate<String> isRemoved) {
    return RowKey.of(key.toByteArray()) instanceof RowKey.SeriesRow(String object, int seriesBytes)
            && isRemoved.test(object)
        ? key.substring(0, seriesBytes)
        : key;
  }

  private static boolean mayBeEarlier(ByteString key, ByteString value, long erasures) {
    return switch (RowKey.of(key.toByteArray())) {
      // A mark does not say of which life it is. Its hash refuses a later life's retry too.
      case RowKey.KeyMarkRow _ -> true;
      case RowKey.KeyResultRow _, RowKey.HashedResultRow _ ->
          Records.parse(KeyRecord.parser(), value).getErasures() < erasures;
      case RowKey.SeriesRow(String object, int seriesBytes) ->
          key.startsWith(ByteString.copyFrom(Rows.state(object)))
              && key.size() > seriesBytes
              && key.byteAt(seriesBytes) == StateKeys.LAST_RECEIVED;
      default -> false;
    };
  }

  private static boolean isResultOfOpaqueKey(RowChange row) {
    return row.getEnd().isEmpty()
        && RowKey.of(row.getKey().toByteArray()) instanceof RowKey.KeyResultRow result
        && !result.isOfTimedKey();
  }

  /** Whether {@link #ofState} keeps none of the rows that this writes or deletes. */
  private static boolean changesOnlyDroppedState(RowChange row) {
    ByteString key = row.getKey();
    if (!(RowKey.of(key.toByteArray()) instanceof RowKey.SeriesRow(String object, int seriesBytes))
        || !key.startsWith(ByteString.copyFrom(Rows.state(object)))
        || key.size() == seriesBytes) {
      return false;
    }
    ByteString kind = key.substring(seriesBytes, seriesBytes + 1);
    return (row.getEnd().isEmpty() || row.getEnd().startsWith(key.substring(0, seriesBytes + 1)))
        && !StateKeys.OUTBOX_HEAD.startsWith(kind)
        && !StateKeys.RESTORE_HEAD.startsWith(kind)
        && ofState(kind, ByteString.EMPTY).isEmpty();
  }

  private static ByteString ofLease(ByteString stored) {
    Lease.Builder lease = Records.parse(Lease.parser(), stored).toBuilder();
    lease.clearSmallState().clearHasEagerRows().clearIsListed().clearStrikes();
    lease.clearAlarmMillis().clearOutboxMillis().clearPreparedSequence();
    lease.clearDeadLetters().clearAreDeadLettersFull();
    lease.setHasLazyRows(lease.getHasLastingRows()).setLastDeletedEvent(lease.getLastEvent());
    return lease.build().toByteString();
  }

  private static Optional<ByteString> ofRow(ByteString key, ByteString value) {
    return switch (RowKey.of(key.toByteArray())) {
      case RowKey.SeriesRow(String object, int seriesBytes)
          when key.startsWith(ByteString.copyFrom(Rows.state(object))) ->
          ofState(key.substring(seriesBytes), value);
      case RowKey.KeyMarkRow _, RowKey.HashedMarkRow _ -> Optional.of(value);
      case RowKey.KeyResultRow result when result.isOfTimedKey() ->
          Optional.of(PurgeRules.withdrawal())
              .filter(_ -> !PurgeRules.hadNoEffect(Records.parse(KeyRecord.parser(), value)));
      default -> Optional.empty();
    };
  }

  private static Optional<ByteString> ofState(ByteString key, ByteString value) {
    Message left = null;
    byte kind = key.isEmpty() ? 0 : key.byteAt(0);
    if (kind == StateKeys.DECISION || kind == StateKeys.LEFT_BY_DELETION) {
      // These hold only ids. Other objects' transactions depend on the first.
      return Optional.of(value);
    } else if (kind == StateKeys.LAST_SENT || kind == StateKeys.LAST_RECEIVED) {
      ChannelPosition.Builder position = Records.parse(ChannelPosition.parser(), value).toBuilder();
      position.getEarlierFailuresBuilderList().forEach(FailedMessage.Builder::clearDetail);
      left = position.clearFailureDetail().build();
    } else if (key.equals(StateKeys.OUTBOX_HEAD)) {
      long last = Records.parse(OutboxHead.parser(), value).getLastNumber();
      left = OutboxHead.newBuilder().setLastNumber(last).setEmptyAtNumber(last).build();
    } else if (key.equals(StateKeys.RESTORE_HEAD)) {
      left =
          Records.parse(RestoreHead.parser(), value).toBuilder()
              .clearStage()
              .clearArrived()
              .build();
    }
    return Optional.ofNullable(left).map(Message::toByteString);
  }

  private static ScrubbedCommit ofCommit(Commit commit) {
    Commit.Builder left =
        Commit.newBuilder().setEpoch(commit.epoch()).setSequence(commit.sequence());
    for (Entry write : commit.systemWrites()) {
      if (!write.hasValue()) {
        left.write(write);
      } else {
        ofState(write.getKey(), write.getValue()).ifPresent(it -> left.put(write.getKey(), it));
      }
    }
    left.rare()
        .setDeletesObject(true)
        .setHasNoOldKeys(commit.rare().getHasNoOldKeys())
        .setErasures(commit.rare().getErasures())
        .setSkipsEventsThrough(commit.rare().getSkipsEventsThrough());
    ScrubbedCommit.Builder scrubbed =
        ScrubbedCommit.newBuilder()
            .setCommit(left.build().toByteString())
            .setEvents(commit.eventCount());
    if (commit.hasKey() && !PurgeRules.hadNoEffect(commit.key().toRecord())) {
      KeyRecord record = commit.key().toRecord();
      addMark(record.getKey(), scrubbed);
      if (!record.getMarkerKey().isEmpty()) {
        CallerKeys.markersOf(record).forEach(marker -> addMark(marker.getKey(), scrubbed));
      }
    }
    return scrubbed.build();
  }

  private static void addMark(String key, ScrubbedCommit.Builder scrubbed) {
    if (Keys.timeOf(key) != Keys.NO_TIME) {
      scrubbed.addTimedKeys(key);
    } else {
      scrubbed.setKeyHashes(
          scrubbed.getKeyHashes().concat(HashedKeys.hashOf(key, HashedKeys.newDigest())));
    }
  }

  /** Does what the scrubbed commit has left out, once its own has been written. */
  static void finish(ScrubbedCommit scrubbed, OpenLease lease, KeyRecords keys) {
    lease.lastEvent += scrubbed.getEvents();
    lease.lastDeletedEvent = lease.lastEvent;
    lease.hasOpaqueKeys |= !scrubbed.getKeyHashes().isEmpty();
    keys.adoptMarks(lease.object(), scrubbed.getKeyHashes());
    for (String key : scrubbed.getTimedKeysList()) {
      long millis = Keys.timeOf(key);
      lease.newestKeyMillis = Math.max(lease.newestKeyMillis, millis);
      keys.noteKeyAt(millis);
      keys.adoptResult(
          millis,
          Rows.keyResult(millis, lease.object(), key),
          PurgeRules.withdrawal().toByteArray());
    }
  }
}

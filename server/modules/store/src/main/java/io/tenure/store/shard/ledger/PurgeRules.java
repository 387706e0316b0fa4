package io.tenure.store.shard.ledger;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.PurgeCommandOrBuilder;
import io.tenure.wire.PurgeState;
import io.tenure.wire.Status;
import java.nio.ByteBuffer;
import java.util.Optional;

/** What the log's commands for purges do. No rule reads a clock or the map. */
public final class PurgeRules {
  private final Table table;
  private final KeyRecords keys;
  private boolean notesHalfDone;
  private PurgeState state;
  private PurgeCommand lastApplied = PurgeCommand.getDefaultInstance();

  PurgeRules(Table table, KeyRecords keys) {
    this.table = table;
    this.keys = keys;
    this.state = Records.parse(PurgeState.parser(), table.get(Rows.purgeState()));
  }

  /** The format is that of the entry which is being applied. */
  public void useFormat(int format) {
    notesHalfDone = format >= Formats.SIXTH;
  }

  public PurgeState state() {
    return state;
  }

  /** For a leader that has one command at a time on its way. */
  public boolean hasApplied(PurgeCommandOrBuilder command) {
    return lastApplied.getTerm() == command.getTerm()
        && lastApplied.getNumber() == command.getNumber();
  }

  public void apply(PurgeCommand command) {
    command.getWithdrawnList().forEach(row -> withdraw(row.toByteArray()));
    command.getAdoptedList().forEach(this::adopt);
    if (command.getEnd().getRound() > state.getRound()) {
      save(command.getEnd().toBuilder().setArchivedRound(state.getArchivedRound()));
    }
    if (command.getArchivedRound() > state.getArchivedRound()) {
      save(state.toBuilder().setArchivedRound(command.getArchivedRound()));
    }
    if (command.getNumber() > 0) {
      lastApplied =
          PurgeCommand.newBuilder()
              .setTerm(command.getTerm())
              .setNumber(command.getNumber())
              .build();
    }
  }

  private void save(PurgeState.Builder next) {
    state = next.build();
    table.put(Rows.purgeState(), state.toByteArray());
  }

  /**
   * The key is refused as expired from now on. For an opaque key its mark sees to that. A UUIDv7
   * has none, and keeps its row unless its call has had no effect.
   */
  private void withdraw(byte[] row) {
    byte[] stored = table.get(row);
    if (stored == null) {
      return;
    } else if (RowKey.of(row) instanceof RowKey.KeyMarkRow(String object)) {
      hashMark(object, ByteString.copyFrom(row), stored);
      return;
    }
    KeyRecord record = Records.parse(KeyRecord.parser(), stored);
    boolean isOfTimedKey = RowKey.of(row) instanceof RowKey.KeyResultRow it && it.isOfTimedKey();
    if (isOfTimedKey && !hadNoEffect(record)) {
      boolean isHalfDone =
          notesHalfDone && Keys.leavesKeyFree(record.getStatus()) && record.getFiledMillis() == 0;
      table.put(row, markOfWithdrawal().setMayHaveChangedOthers(isHalfDone).build().toByteArray());
    } else {
      table.put(table.newRow().add(row));
    }
  }

  /** A mark that still has its result is a later life's, and says where that result is. */
  private void hashMark(String object, ByteString mark, byte[] stored) {
    long filedMillis = ByteBuffer.wrap(stored).getLong();
    String key = HashedKeys.keyInMark(mark).orElseThrow();
    Optional<ByteString> hash = HashedKeys.hashForMark(mark);
    if (hash.isPresent() && table.get(Rows.markedKeyResult(filedMillis, object, key)) == null) {
      // Only a later format has hashed a key beside its mark.
      if (table.get(Rows.hashedMark(object, hash.get())) == null) {
        HashedKeys.standInFor(object, mark).ifPresent(it -> table.put(it.toByteArray(), stored));
      }
      keys.adoptMarks(object, hash.get());
      table.put(table.newRow().add(mark.toByteArray()));
    }
  }

  public static boolean hadNoEffect(KeyRecord record) {
    return Keys.leavesKeyFree(record.getStatus())
        && !record.getMayHaveChangedOthers()
        && record.getFiledMillis() == 0;
  }

  /** What is stored in place of a UUIDv7's result. */
  public static ByteString withdrawal() {
    return markOfWithdrawal().build().toByteString();
  }

  private static KeyRecord.Builder markOfWithdrawal() {
    return KeyRecord.newBuilder().setStatus(Status.KEY_EXPIRED).setIsWithdrawn(true);
  }

  /**
   * This shard may have had a later attempt under the key, but none after a final result. A
   * withdrawal replaces nothing, since it may be that of a result which has been handed on.
   */
  private void adopt(ObjectPiece.Row left) {
    byte[] row = left.getKey().toByteArray();
    byte[] own = table.get(row);
    if (RowKey.of(row) instanceof RowKey.KeyResultRow result
        && (own == null
            || (leavesKeyFree(own)
                && !leavesKeyFree(left.getValue().toByteArray())
                && !isWithdrawn(left.getValue())))) {
      keys.adoptResult(result.millis(), row, left.getValue().toByteArray());
    }
  }

  private static boolean leavesKeyFree(byte[] record) {
    return Keys.leavesKeyFree(Records.parse(KeyRecord.parser(), record).getStatus());
  }

  public static boolean isWithdrawn(ByteString record) {
    return Records.parse(KeyRecord.parser(), record).getIsWithdrawn();
  }
}

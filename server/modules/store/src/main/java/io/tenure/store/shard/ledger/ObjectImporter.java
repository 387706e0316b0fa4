package io.tenure.store.shard.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.AlarmIndex;
import io.tenure.store.shard.state.DeadLetterIndex;
import io.tenure.store.shard.state.NameIndex;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Page;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Writes what {@code ObjectExporter} has read from another shard. Pieces may come in any order and
 * more than once. Whoever uses this must see to it that an object does not run until all of its
 * pieces are here, and that none is added afterwards.
 */
public final class ObjectImporter {
  private final Table table;
  private final Leases leases;
  private final KeyRecords keys;
  private final AlarmIndex alarms;
  private final NameIndex names;
  private final DeadLetterIndex deadLetters;

  /**
   * The results' rows that pages have brought since the table had this index. No read sees them.
   */
  private final Set<ByteString> stagedResults = new HashSet<>();

  private long stagedAtIndex;

  ObjectImporter(
      Table table,
      Leases leases,
      KeyRecords keys,
      AlarmIndex alarms,
      NameIndex names,
      DeadLetterIndex deadLetters) {
    this.table = table;
    this.leases = leases;
    this.keys = keys;
    this.alarms = alarms;
    this.names = names;
    this.deadLetters = deadLetters;
  }

  /**
   * Why a page cannot be imported, if it cannot. A shard trusts what is in its log and its table,
   * so only pages that pass this check may get there.
   */
  public static Optional<String> objectionTo(ExportPage page) {
    try {
      KeyClock clock = KeyClock.parseFrom(page.getKeyClock());
      if ((clock.getNowMillis() | clock.getHorizonMillis() | clock.getFirstKeyMillis()) < 0) {
        return Optional.of("it has a clock that is out of range");
      }
      for (ObjectPiece piece : page.getPiecesList()) {
        if (!isSound(piece)) {
          return Optional.of("it has a row that this build does not know");
        }
      }
      return Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      return Optional.of("it has a record that is unreadable");
    }
  }

  private static boolean isSound(ObjectPiece piece) throws InvalidProtocolBufferException {
    Lease lease = Lease.parseFrom(piece.getLease());
    RowKey leaseKey = RowKey.of(Rows.lease(piece.getObject()));
    boolean isSound =
        lease.getTenancy() == 0
            && piece.getKeyHashes().size() % HashedKeys.HASH_BYTES == 0
            && leaseKey instanceof RowKey.LeaseRow
            && Page.parseFrom(lease.getSmallState()).isInitialized();
    for (ObjectPiece.Row row : piece.getRowsList()) {
      byte[] key = row.getKey().toByteArray();
      isSound &=
          RowKey.of(key) instanceof RowKey.Owned owned
              && owned.object().equals(piece.getObject())
              && isReadable(owned, key, row.getValue());
    }
    return isSound;
  }

  private static boolean isReadable(RowKey.Owned row, byte[] key, ByteString value)
      throws InvalidProtocolBufferException {
    return switch (row) {
      case RowKey.LeaseRow _, RowKey.HashedMarkRow _ -> false;
      case RowKey.SeriesRow(String object, int seriesBytes) ->
          key.length == seriesBytes + Long.BYTES
              || !Arrays.equals(Arrays.copyOf(key, seriesBytes), Rows.events(object));
      case RowKey.KeyMarkRow _ -> value.size() == Long.BYTES;
      case RowKey.KeyResultRow _, RowKey.HashedResultRow _ ->
          KeyRecord.parseFrom(value).isInitialized();
    };
  }

  public void add(ExportPage page) {
    keys.adoptClock(Records.parse(KeyClock.parser(), page.getKeyClock()));
    if (stagedAtIndex != table.appliedIndex()) {
      stagedAtIndex = table.appliedIndex();
      stagedResults.clear();
    }
    page.getPiecesList().forEach(piece -> add(withoutSparedMarks(piece)));
  }

  /**
   * A shard that has handed a result on to a jurisdiction keeps a mark in its place. The result
   * counts, whichever of the two comes first.
   */
  private ObjectPiece withoutSparedMarks(ObjectPiece piece) {
    ObjectPiece.Builder kept = piece.toBuilder().clearRows();
    for (ObjectPiece.Row row : piece.getRowsList()) {
      if (!(RowKey.of(row.getKey().toByteArray()) instanceof RowKey.KeyResultRow)) {
        kept.addRows(row);
      } else if (!PurgeRules.isWithdrawn(row.getValue()) || !hasRow(row.getKey())) {
        kept.addRows(row);
        stagedResults.add(row.getKey());
      }
    }
    return kept.build();
  }

  private boolean hasRow(ByteString key) {
    return stagedResults.contains(key) || table.get(key.toByteArray()) != null;
  }

  public void add(ObjectPiece piece) {
    if (piece.hasLease()) {
      addLease(piece.getObject(), Records.parse(Lease.parser(), piece.getLease()));
    }
    addRows(piece.getRowsList());
    keys.adoptMarks(piece.getObject(), piece.getKeyHashes());
  }

  void addRows(List<ObjectPiece.Row> rows) {
    rows.forEach(row -> addRow(row.getKey().toByteArray(), row.getValue().toByteArray()));
  }

  /** The object's alarms and its name come with its lease. */
  void addLease(String object, Lease lease) {
    deadLetters.adopt(object, leases.of(object), lease);
    leases.put(object, lease);
    alarms.adopt(object, lease);
    names.adopt(object, lease);
  }

  private void addRow(byte[] key, byte[] value) {
    switch (RowKey.of(key)) {
      case RowKey.SeriesRow(_, int seriesBytes) ->
          table.putIn(
              Arrays.copyOf(key, seriesBytes),
              Arrays.copyOfRange(key, seriesBytes, key.length),
              value);
      case RowKey.KeyResultRow(_, long millis, _) -> keys.adoptResult(millis, key, value);
      case RowKey.HashedResultRow row -> keys.adoptResult(row, value);
      case RowKey.KeyMarkRow _ -> table.put(key, value);
      default -> throw new IllegalStateException("a row of a later version");
    }
  }
}

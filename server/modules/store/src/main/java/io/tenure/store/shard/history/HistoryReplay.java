package io.tenure.store.shard.history;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.shard.backups.ObjectExporter;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.ledger.ArrivingRows;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.RowChange;
import io.tenure.wire.ShardState;
import java.util.Arrays;
import java.util.List;

/**
 * Rebuilds a shard's objects in an empty table, from a base and the changes since. Commits go
 * through the shard's own rules, and the result is read as a backup reads a shard.
 */
public final class HistoryReplay {
  private static final int MOST_STAGED_BYTES = 1 << 20;
  private static final int LEAST_BYTES_OF_A_CHANGE = 256;

  /** A commit does not follow from what has come before it, so some change is missing. */
  public static final class OutOfSequence extends Exception {
    private static final long serialVersionUID = 1;

    private OutOfSequence(String object, long expected, long found) {
      super("it has commit %d of %s where %d should be".formatted(found, object, expected));
    }
  }

  private final Table table;
  private final Ledger ledger;
  private ShardState state;
  private long stagedBytes;

  public HistoryReplay(Table table, ShardState ofBase) {
    this.table = table;
    this.ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 8 << 20);
    ledger.keys.useFormat(Formats.NEWEST);
    use(ofBase);
  }

  /** The rows that hold this object's lease, state and events, but not its idempotency keys. */
  public static List<KeyRange> rowsOf(String object) {
    byte[] lease = Rows.lease(object);
    byte[] series = Rows.allSeries(object);
    return List.of(rangeOf(lease, Table.keyAfter(lease)), rangeOf(series, Rows.endOf(series)));
  }

  /** The same for all objects. */
  public static KeyRange rowsOfAllObjects() {
    return rangeOf(new byte[] {Rows.LEASE}, new byte[] {Rows.SERIES + 1});
  }

  private static KeyRange rangeOf(byte[] from, byte[] to) {
    return KeyRange.newBuilder()
        .setFrom(ByteString.copyFrom(from))
        .setTo(ByteString.copyFrom(to))
        .build();
  }

  /** The piece must have passed {@code ObjectImporter.objectionTo}. */
  public void add(ObjectPiece ofBase) {
    ledger.importer.add(ofBase);
    staged(ofBase.getSerializedSize());
  }

  /** Each object's changes must come in order. */
  public void apply(Change change) throws OutOfSequence {
    String object = change.getObject();
    switch (change.getKindCase()) {
      case COMMIT -> write(ledger.leases.open(object), Commit.parse(change.getCommit()));
      case SCRUBBED -> {
        OpenLease lease = ledger.leases.open(object);
        write(lease, Commit.parse(change.getScrubbed().getCommit()));
        Scrub.finish(change.getScrubbed(), lease, ledger.keys);
      }
      case LEASE -> ledger.leases.put(object, Records.parse(Lease.parser(), change.getLease()));
      case ROW -> change(change.getRow());
      case SHARD -> use(change.getShard());
      case KIND_NOT_SET -> throw new IllegalStateException("a change of a later version");
    }
    staged(change.getSerializedSize());
  }

  private void write(OpenLease lease, Commit commit) throws OutOfSequence {
    if (commit.sequence() != lease.sequence + 1) {
      throw new OutOfSequence(lease.object(), lease.sequence + 1, commit.sequence());
    }
    lease.epoch = commit.epoch();
    ledger.write(lease, commit);
    var _ = ledger.moves.takeNews();
  }

  private void change(RowChange row) {
    if (row.hasStandIn()) {
      change(row.getStandIn());
    }
    byte[] key = row.getKey().toByteArray();
    if (RowKey.of(key) instanceof RowKey.SeriesRow(_, int seriesBytes)) {
      ArrivingRows.change(table, Arrays.copyOf(key, seriesBytes), row);
    } else if (row.getEnd().isEmpty()) {
      table.put(key, row.hasValue() ? row.getValue().toByteArray() : null);
    } else {
      table.deleteRange(key, row.getEnd().toByteArray());
    }
  }

  private void use(ShardState latest) {
    state = latest;
    ledger.keys.resume(Records.parse(KeyClock.parser(), latest.getKeyClock()));
    table.put(Rows.shareTable(), latest.getShares().toByteArray());
    table.put(Rows.transferState(), latest.getTransfers().toByteArray());
  }

  private void staged(int bytes) {
    stagedBytes += Math.max(bytes, LEAST_BYTES_OF_A_CHANGE);
    if (stagedBytes >= MOST_STAGED_BYTES) {
      commit();
    }
  }

  private void commit() {
    stagedBytes = 0;
    ledger.commit(table.appliedIndex() + 1);
  }

  /** Ends the replay. The snapshot is for {@link #read}. */
  public Snapshot finish() {
    commit();
    return table.snapshot();
  }

  public ShardState state() {
    return state;
  }

  public static ExportPage read(Snapshot finished, ReadSnapshot wanted) {
    return new ObjectExporter().read(finished, wanted).orElseThrow();
  }
}

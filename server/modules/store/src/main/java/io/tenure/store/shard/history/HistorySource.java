package io.tenure.store.shard.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.store.shard.backups.ObjectExporter;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Batch;
import io.tenure.wire.Change;
import io.tenure.wire.Command;
import io.tenure.wire.ExportPage;
import io.tenure.wire.HistoryPosition;
import io.tenure.wire.HistoryRow;
import io.tenure.wire.HistoryState;
import io.tenure.wire.Operations;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.PurgeState;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One term's leader of a shard, as its archive sees it. Any thread may use it. A future may never
 * complete, as when the replica has stopped.
 */
public final class HistorySource {
  /**
   * The shard after an entry that has only just been committed.
   *
   * @param aheadNanos how far its time is ahead of the wall clock
   */
  public record Present(HistoryState state, boolean keepsNoShares, long aheadNanos) {}

  /** Every change from after one position up to another. */
  public record Slice(List<Change> changes, HistoryPosition end) {}

  /** The whole shard at one time. It takes disk space until it is closed. */
  public final class Base implements AutoCloseable {
    public final HistoryState history = ledger.history.state();
    public final ShardState state = ledger.history.shardState();
    public final long logIndex = parts.table().appliedIndex();
    private final Snapshot snapshot = parts.table().snapshot();

    /** Empty if the replica has stopped. */
    public CompletableFuture<Optional<ExportPage>> read(ByteString from) {
      ReadSnapshot wanted = ReadSnapshot.newBuilder().setFrom(from).build();
      return aside(() -> new ObjectExporter().read(snapshot, wanted));
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record StoredRow(byte[] head, byte[] batch) {}

  private final Machine.Parts parts;
  private final Ledger ledger;
  private final ProposalBatcher batcher;
  private final HistoryClock clock;
  private final long term;
  private volatile HistoryState latest;
  private volatile PurgeState purges = PurgeState.getDefaultInstance();
  private volatile boolean isAwaited;
  private volatile boolean isFailing;
  private volatile boolean hasEnded;

  HistorySource(
      Machine.Parts parts, Ledger ledger, ProposalBatcher batcher, HistoryClock clock, long term) {
    this.term = term;
    this.parts = parts;
    this.ledger = ledger;
    this.batcher = batcher;
    this.clock = clock;
    this.latest = ledger.history.state();
  }

  /** For the shard's loop. */
  void tick() {
    latest = ledger.history.state();
    purges = ledger.purges.state();
    if (ledger.history.takeRestoreStep()) {
      isAwaited = true;
    }
  }

  void end() {
    hasEnded = true;
  }

  public int shard() {
    return parts.group();
  }

  public long term() {
    return term;
  }

  public boolean hasEnded() {
    return hasEnded;
  }

  /** As of a tenth of a second ago. */
  public HistoryState latest() {
    return latest;
  }

  /** Likewise. */
  public PurgeState purges() {
    return purges;
  }

  /** Whether an operator's command waits for changes that have come since {@link #confirm}. */
  public boolean isAwaited() {
    return isAwaited;
  }

  /** Says whether the last attempt to deliver has failed. Writes are then not slowed. */
  public void setFailing(boolean hasFailed) {
    isFailing = hasFailed;
  }

  public boolean isFailing() {
    return isFailing;
  }

  /** Logs an entry, so that even an idle shard's history reaches the present. */
  public CompletableFuture<Present> confirm() {
    var present = new CompletableFuture<Present>();
    isAwaited = false;
    whileLeading(
        () ->
            batcher.afterNextEntry(
                () ->
                    present.complete(
                        new Present(
                            ledger.history.state(),
                            ledger.transfers.isIdle() && ledger.shares.keepsNone(),
                            ledger.history.time() - clock.wallNanos()))));
    return present;
  }

  /**
   * Reads on from a position, up to the end of that state or about so many bytes. Empty if the
   * history has begun afresh meanwhile. The rows are decoded by whoever calls the result.
   */
  public CompletableFuture<Optional<Supplier<Slice>>> read(
      HistoryPosition after, HistoryState upTo, int mostBytes) {
    return aside(
        () -> {
          List<StoredRow> rows = new ArrayList<>();
          long row = after.getRow();
          long bytes = after.getBytes();
          while (row < upTo.getLast().getRow() && bytes - after.getBytes() < mostBytes) {
            // In this order, so that a head shows the batch not to have been deleted.
            byte[] batch = parts.table().get(Rows.historyBatch(++row));
            byte[] head = parts.table().get(Rows.historyHead(row));
            if (head == null) {
              return Optional.empty();
            }
            rows.add(new StoredRow(head, batch));
            bytes += head.length + (batch == null ? 0 : batch.length);
          }
          HistoryPosition.Builder end = HistoryPosition.newBuilder().setRow(row).setBytes(bytes);
          return Optional.of(() -> sliceOf(rows, end, upTo));
        });
  }

  private static Slice sliceOf(
      List<StoredRow> rows, HistoryPosition.Builder end, HistoryState upTo) {
    List<Change> changes = new ArrayList<>();
    for (StoredRow row : rows) {
      HistoryRow head = Records.parse(HistoryRow.parser(), row.head());
      changes.addAll(head.getChangesList());
      if (row.batch() != null) {
        long time = head.getFirstCommitTime();
        ByteString operations = UnsafeByteOperations.unsafeWrap(row.batch());
        for (Step step : Operations.of(Batch.newBuilder().setOperations(operations))) {
          if (step.isCommit()) {
            Change.Builder change = Change.newBuilder().setTime(time++).setObject(step.object());
            changes.add(change.setCommit(step.commit().toByteString()).build());
          }
        }
      }
    }
    if (end.getRow() < upTo.getLast().getRow()) {
      end.setTime(changes.getLast().getTime());
    } else {
      end.setTime(upTo.getFullSince() != 0 ? upTo.getFullSince() : upTo.getLast().getTime());
    }
    return new Slice(changes, end.build());
  }

  /** Lets the replicas drop all up to there. If this is lost, the next call makes up for it. */
  public void archived(HistoryPosition reached) {
    whileLeading(() -> batcher.add(Command.newBuilder().setArchived(reached)));
  }

  /**
   * Empty while shares are arriving, since a base leaves out their rows, and the changes that
   * follow it would not bring them. Cancel the future if you give up on it.
   */
  public CompletableFuture<Optional<Base>> takeBase() {
    var taken = new CompletableFuture<Optional<Base>>();
    whileLeading(
        () -> {
          Optional<Base> base =
              ledger.transfers.state().hasArrival() ? Optional.empty() : Optional.of(new Base());
          if (!taken.complete(base)) {
            base.ifPresent(Base::close);
          }
        });
    return taken;
  }

  private void whileLeading(Runnable task) {
    parts
        .loop()
        .execute(
            () -> {
              if (!hasEnded) {
                task.run();
              }
            });
  }

  private <T> CompletableFuture<T> aside(Supplier<T> read) {
    var result = new CompletableFuture<T>();
    whileLeading(() -> parts.table().readAside(() -> result.complete(read.get())));
    return result;
  }
}

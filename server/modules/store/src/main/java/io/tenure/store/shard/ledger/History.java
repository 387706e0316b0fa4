package io.tenure.store.shard.ledger;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Batch;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Formats;
import io.tenure.wire.HistoryPosition;
import io.tenure.wire.HistoryRow;
import io.tenure.wire.HistoryState;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.ShardState;
import io.tenure.wire.SharedBytes;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Terms;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each of a shard's changes its logical time, and keeps it until the archive has it.
 *
 * <p>The changes wait in the shard's own table. So every replica has them, through any restart or
 * checkpoint, and whichever leads next carries on. Like the {@link Ledger}, this follows from the
 * log alone: a leader says in each entry whether there is an archive, and what time it is.
 */
public final class History {
  private final Table table;
  private final Ledger ledger;

  /** As of the last entry. */
  private HistoryState state;

  /** The same, as the entry that is being applied has left it. Null while there is no archive. */
  private HistoryState.Builder next;

  private long time;
  private long lastRow;
  private long allBytes;
  private long mostBytes;
  private boolean hasRestoreStep;

  /** What the command that is being applied has changed. */
  private final List<Change.Builder> changes = new ArrayList<>();

  private ShardState beforeCommand;

  History(Table table, Ledger ledger) {
    this.table = table;
    this.ledger = ledger;
    this.state = Records.parse(HistoryState.parser(), table.get(Rows.history()));
    this.time = state.getLast().getTime();
  }

  public HistoryState state() {
    return state;
  }

  /** No change so far is later. 0 if the shard has never had an archive. */
  public long time() {
    return time;
  }

  public boolean hasWaiting() {
    return state.getArchived().getRow() < state.getLast().getRow();
  }

  public boolean isKept() {
    return next != null;
  }

  /** Whether an operator's restore has taken a step since this was last asked. */
  public boolean takeRestoreStep() {
    boolean had = hasRestoreStep;
    hasRestoreStep = false;
    return had;
  }

  public ShardState shardState() {
    return ShardState.newBuilder()
        .setKeyClock(ledger.keys.clock().toByteString())
        .setShares(ledger.shares.table())
        .setTransfers(ledger.transfers.state())
        .build();
  }

  /** What this term of the shard's is rounded to. It changes when an operator has vouched. */
  public long roundedTermOf(long term) {
    long followed = state.getFollowedTerm();
    return followed == 0 || Terms.wasVouchedForBetween(followed, term)
        ? Terms.rounded(term)
        : state.getRoundedFollowedTerm();
  }

  private void followTermOf(ShardEntry entry) {
    long term = entry.getTerm();
    if (term >= Terms.FIRST_FOLLOWED
        && term > state.getFollowedTerm()
        && entry.getFormat() >= Formats.SIXTH) {
      state =
          state.toBuilder()
              .setFollowedTerm(term)
              .setRoundedFollowedTerm(roundedTermOf(term))
              .build();
      table.put(Rows.history(), state.toByteArray());
    }
  }

  public void beginEntry(ShardEntry entry) {
    followTermOf(entry);
    if (!entry.hasHistory() && state.getSince() == 0) {
      return;
    }
    boolean isFirstEntry =
        time == 0 && ledger.keys.clock().getNowMillis() == 0 && ledger.tenancies.last() == 0;
    next = state.toBuilder();
    time = Math.max(time + 1, entry.getHistory().getTime());
    lastRow = state.getLast().getRow();
    allBytes = state.getLast().getBytes();
    mostBytes = entry.getHistory().getMostBytes();
    long roundedTerm = roundedTermOf(entry.getTerm());
    if (!entry.hasHistory()) {
      beginAfresh();
      next.clearSince();
      endEntry();
    } else if (state.getSince() == 0 || state.getRoundedTerm() != roundedTerm) {
      beginAfresh();
      next.setRoundedTerm(roundedTerm).setBorn(isFirstEntry ? time : state.getBorn());
    }
  }

  /** To be called just before the table commits. */
  void endEntry() {
    if (next != null) {
      state = next.setLast(position()).build();
      next = null;
      table.put(Rows.history(), state.toByteArray());
    }
  }

  /** Gives up what is waiting. The archive then needs a new base. */
  void beginAfresh() {
    if (next != null) {
      if (next.getArchived().getRow() < lastRow) {
        table.deleteRange(
            Rows.historyHead(next.getArchived().getRow() + 1), Rows.historyHead(lastRow + 1));
      }
      time++;
      next.setSince(time).setArchived(position()).clearFullSince();
    }
  }

  private HistoryPosition position() {
    return HistoryPosition.newBuilder().setTime(time).setRow(lastRow).setBytes(allBytes).build();
  }

  /** The archive has every change up to there. */
  public void archived(HistoryPosition reached) {
    if (next == null || reached.getTime() <= next.getArchived().getTime()) {
      return;
    }
    for (long row = next.getArchived().getRow() + 1; row <= reached.getRow(); row++) {
      table.put(table.newRow().add(Rows.historyHead(row)));
      table.put(table.newRow().add(Rows.historyBatch(row)));
    }
    next.setArchived(reached);
    if (next.getFullSince() != 0 && reached.getTime() >= next.getFullSince()) {
      beginAfresh();
    }
  }

  /** For a batch that has been applied. The table copies the host's own bytes. */
  void add(Batch batch, List<Step> steps) {
    int commits = 0;
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i).isCommit()) {
        commits++;
        hasRestoreStep |= writesRestoreHead(steps.get(i).commit());
      }
    }
    if (commits > 0) {
      if (tryToKeep(
          HistoryRow.newBuilder().setFirstCommitTime(time + 1), batch.getOperations().size())) {
        var operations = new SharedBytes(batch.getOperations());
        table.put(
            table
                .newRow()
                .add(Rows.historyBatch(lastRow))
                .shareValue(operations.bytes, operations.start, operations.end()));
      }
      time += commits;
      next.setLastChange(time);
    }
  }

  private static boolean writesRestoreHead(Commit commit) {
    List<Entry> writes = commit.systemWrites();
    for (int i = 0; i < writes.size(); i++) {
      if (writes.get(i).getKey().equals(StateKeys.RESTORE_HEAD)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Until {@link #endCommand}, every change to a row or a lease is kept as it is. So the history
   * needs no knowledge of what moves, transfers or any other commands but batches do.
   */
  public void beginCommand() {
    beforeCommand = shardState();
    ledger.tap.recorder =
        (object, row) -> changes.add(Change.newBuilder().setObject(object).setRow(row));
    ledger.leases.recorder =
        (object, lease) ->
            changes.add(Change.newBuilder().setObject(object).setLease(lease.toByteString()));
  }

  /** For a restore's pages, which one base holds better than the log would. */
  public void forgetCommand() {
    changes.clear();
    beginAfresh();
  }

  public void endCommand() {
    ledger.tap.recorder = null;
    ledger.leases.recorder = null;
    boolean hasChangedObjects = !changes.isEmpty();
    ShardState now = shardState();
    if (!now.equals(beforeCommand)) {
      changes.add(Change.newBuilder().setShard(now));
    }
    if (!changes.isEmpty()) {
      HistoryRow.Builder head = HistoryRow.newBuilder();
      changes.forEach(change -> head.addChanges(change.setTime(time + 1)));
      var _ = tryToKeep(head, 0);
      // A command's changes share one time, so that no moment has only some of them.
      time++;
      next.setLastChange(hasChangedObjects ? time : next.getLastChange());
      changes.clear();
    }
  }

  private boolean tryToKeep(HistoryRow.Builder head, int batchBytes) {
    if (next.getFullSince() == 0 && allBytes - next.getArchived().getBytes() >= mostBytes) {
      next.setFullSince(time);
    }
    if (next.getFullSince() != 0) {
      return false;
    }
    byte[] encoded = head.build().toByteArray();
    table.put(Rows.historyHead(++lastRow), encoded);
    allBytes += encoded.length + batchBytes;
    return true;
  }
}

package io.tenure.store.shard.transfers;

import io.tenure.group.Machine;
import io.tenure.loop.Loop;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.ledger.TransferRules;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.rows.ShareScan;
import io.tenure.wire.SweptRows;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferState;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A leader at work deleting the rows that a transfer has left behind: in the source after a commit,
 * or in the target after an abort. It finds their keys and puts them into the log in batches.
 *
 * <p>Leases go last, since they say which other rows are left over, and the next leader may have to
 * start again. The results of idempotency keys stay until they expire.
 */
final class Sweep implements AutoCloseable {
  private static final List<Character> KINDS = List.of(Rows.KEY_MARK, Rows.SERIES, Rows.LEASE);
  private static final int BATCHES_AT_ONCE = 4;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  final long transfer;
  private final TransferRules rules;
  private final Loop loop;
  private final Consumer<TransferCommand.Builder> propose;
  private final ShareScan scan;
  private long proposed;
  private long proposedNanos;

  Sweep(Machine.Parts parts, Ledger ledger, Consumer<TransferCommand.Builder> propose) {
    this.rules = ledger.transfers;
    this.loop = parts.loop();
    this.propose = propose;
    this.transfer = rules.sweptTransfer();
    TransferState state = rules.state();
    this.proposed = state.getSweeps();
    Predicate<String> isLeftOver =
        object ->
            ledger.shares.isGone(object)
                || TransferRules.isArriving(ledger.leases.readPastTheCache(object), state);
    this.scan = new ShareScan(parts, rules.shares(), KINDS, isLeftOver);
  }

  /**
   * Whether the log has dropped a batch. Those after it do not count, so a new sweep must begin.
   */
  boolean hasStalled() {
    return proposed != rules.state().getSweeps()
        && loop.nanoTime() - proposedNanos > PATIENCE_NANOS;
  }

  void advance() {
    if (!scan.hasEnded() && proposed - rules.state().getSweeps() < BATCHES_AT_ONCE) {
      scan.read(this::delete);
    }
  }

  private void delete(List<ShareScan.Row> rows) {
    if (!rows.isEmpty() || scan.hasEnded()) {
      SweptRows.Builder batch = SweptRows.newBuilder().setTransfer(transfer).setNumber(++proposed);
      rows.forEach(row -> batch.addKeys(row.contents().getKey()));
      proposedNanos = loop.nanoTime();
      propose.accept(TransferCommand.newBuilder().setSwept(batch.setIsLast(scan.hasEnded())));
    }
    advance();
  }

  @Override
  public void close() {
    scan.close();
  }
}

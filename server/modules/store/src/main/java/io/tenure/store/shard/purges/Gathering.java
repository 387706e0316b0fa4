package io.tenure.store.shard.purges;

import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.rows.ShareScan;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.ShareTables;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A leader's work of sending one jurisdiction's objects in. It goes through the shard's leases,
 * again and again, until a whole pass finds none left. None of this is in the log, so a new leader
 * looks again.
 */
final class Gathering implements AutoCloseable {
  /** An heir that had looked at an unused name before the declaration has claimed it by then. */
  private static final long GRACE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long BETWEEN_PASSES_NANOS = Duration.ofMillis(500).toNanos();

  private final Machine.Parts parts;
  private final Moves moves;
  private final ProposalBatcher batcher;
  private final String prefix;
  private final long begunNanos;
  private final ArrayDeque<String> found = new ArrayDeque<>();

  /** Null between passes. */
  private ShareScan scan;

  private long nextPassNanos;
  private boolean isAwaitingEntry;
  private boolean hasFoundAny;
  private boolean hasEnded;
  private boolean isClosed;
  long sentObjects;

  Gathering(Machine.Parts parts, Moves moves, ProposalBatcher batcher, String prefix) {
    this.parts = parts;
    this.moves = moves;
    this.batcher = batcher;
    this.prefix = prefix;
    this.begunNanos = moves.nanoTime();
    this.nextPassNanos = begunNanos + GRACE_NANOS;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Whether a pass is still to begin that would find this object, if it were claimed now. */
  boolean wouldStillFind(String object) {
    return moves.nanoTime() - begunNanos < GRACE_NANOS && ObjectNames.hasPrefix(object, prefix);
  }

  void advance() {
    if (hasEnded || isAwaitingEntry || isClosed) {
      return;
    } else if (scan == null) {
      if (moves.nanoTime() - nextPassNanos >= 0 && moves.ledger.transfers.isIdle()) {
        afterNextEntry(this::beginPass);
      }
    } else if (!found.isEmpty()) {
      sendSome();
    } else if (!scan.hasEnded()) {
      scan.renewSnapshot();
      scan.read(this::consider);
    } else {
      scan = null;
      nextPassNanos = moves.nanoTime() + BETWEEN_PASSES_NANOS;
      hasEnded = !hasFoundAny && !isAnyOnItsWay();
    }
  }

  private void beginPass() {
    hasFoundAny = false;
    scan =
        new ShareScan(
            parts, ShareTables.all(), List.of(Rows.LEASE), it -> ObjectNames.hasPrefix(it, prefix));
  }

  private void consider(List<ShareScan.Row> rows) {
    for (ShareScan.Row row : rows) {
      Lease lease = Records.parse(Lease.parser(), row.contents().getValue());
      // A second copy counts too, until an operator has discarded it.
      if (livesHere(lease) || lease.getIncomingPieces() > 0) {
        hasFoundAny = true;
        found.add(row.key().object());
      }
    }
    advance();
  }

  private boolean livesHere(Lease lease) {
    return lease.getSequence() > 0 || moves.ledger.tenancies.find(lease.getTenancy()) != null;
  }

  /** A move counts only once it is applied, so the room is judged again after each entry. */
  private void sendSome() {
    long room = moves.roomForMoves() / 2;
    if (room > 0) {
      for (; room > 0 && !found.isEmpty(); room--) {
        String object = found.remove();
        sentObjects += livesHere(moves.ledger.lease(object)) && moves.sendAway(object) ? 1 : 0;
      }
      afterNextEntry(() -> {});
    }
  }

  /** Until a move is finished, its target has not opened the object. */
  private boolean isAnyOnItsWay() {
    return moves.ledger.moves.outgoing().stream()
        .anyMatch(move -> ObjectNames.hasPrefix(move.getObject(), prefix));
  }

  private void afterNextEntry(Runnable then) {
    isAwaitingEntry = true;
    batcher.afterNextEntry(
        () -> {
          isAwaitingEntry = false;
          if (!isClosed) {
            then.run();
            advance();
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
    if (scan != null) {
      scan.close();
    }
  }
}

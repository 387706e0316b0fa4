package io.tenure.store.shard;

import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.wire.Command;
import io.tenure.wire.Formats;
import io.tenure.wire.Lease;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * A leader's search for the damage that transfers could do before format 4: second copies of
 * objects, and forwarding records that lead in a circle. Each suspect gets a {@link HomeCheck}.
 *
 * <p>A shard that has taken part in a transfer goes through all its leases once. Damage travels
 * with its share, so after each later arrival it checks what that has brought. The log records only
 * the end of a pass, and a new leader begins an unfinished one again.
 */
final class HomeAudit {
  /** This keeps a shard to about 1,300 questions a second. */
  private static final int CHECKS_PER_TICK = 128;

  private static final int MOST_CHECKS = 512;

  /** A circle takes two departures and an aborted return. */
  private static final int LEAST_MOVES_FOR_A_CIRCLE = 3;

  private final Machine.Parts parts;
  private final Moves moves;
  private final ProposalBatcher batcher;
  private final SequencedSet<String> suspects = new LinkedHashSet<>();
  private final Map<String, HomeCheck> checks = new LinkedHashMap<>();

  /** Null between passes. */
  private ShareScan scan;

  private TransferState atStart;

  HomeAudit(Machine.Parts parts, Moves moves, ProposalBatcher batcher) {
    this.parts = parts;
    this.moves = moves;
    this.batcher = batcher;
  }

  /** Has the object checked, whether or not a pass is under way. */
  void suspect(String object) {
    suspects.add(object);
  }

  /** Whether this is a second copy that the log has yet to set aside. No host may start it. */
  boolean hasCondemned(String object) {
    HomeCheck check = checks.get(object);
    return check != null && check.hasFoundItElsewhere();
  }

  /** The questions were cancelled with the term. */
  void leaderChanged() {
    suspects.clear();
    checks.clear();
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }

  /** Only the leader calls this. */
  void tick() {
    if (!moves.groups.hasFormat(Formats.FOURTH)) {
      return;
    }
    for (int room = Math.min(CHECKS_PER_TICK, MOST_CHECKS - checks.size());
        room > 0 && !suspects.isEmpty();
        room--) {
      checks.computeIfAbsent(suspects.removeFirst(), object -> new HomeCheck(moves, object));
    }
    checks.values().removeIf(HomeCheck::hasEnded);
    checks.values().forEach(HomeCheck::advance);
    advancePass(moves.ledger.transfers.state());
  }

  private void advancePass(TransferState state) {
    if (scan == null) {
      if (isDue(state)) {
        atStart = state;
        scan = new ShareScan(parts, ShareTables.all(), List.of(Rows.LEASE), _ -> true);
      }
    } else if (!scan.hasEnded()) {
      scan.renewSnapshot();
      if (suspects.size() < CHECKS_PER_TICK) {
        scan.read(rows -> rows.forEach(this::consider));
      }
    } else if (state.hasAuditedArrival() && state.getAuditedArrival() >= atStart.getLastArrival()) {
      scan = null;
    } else if (suspects.isEmpty() && checks.isEmpty()) {
      var end = TransferCommand.newBuilder().setAuditedArrival(atStart.getLastArrival());
      batcher.add(Command.newBuilder().setTransfer(end));
    }
  }

  private static boolean isDue(TransferState state) {
    boolean isFirstDue = !state.hasAuditedArrival() && state.getLastBegun() > 0;
    return !state.hasArrival()
        && (isFirstDue || state.getLastArrival() > state.getAuditedArrival());
  }

  private void consider(ShareScan.Row row) {
    Lease lease = Records.parse(Lease.parser(), row.contents().getValue());
    boolean isNew =
        !atStart.hasAuditedArrival() || lease.getArrival() > atStart.getAuditedArrival();
    if (lease.getMovedTo() == 0
        ? lease.getSequence() > 0 && isNew
        : lease.getMoves() >= LEAST_MOVES_FOR_A_CIRCLE) {
      suspect(row.key().object());
    }
  }
}

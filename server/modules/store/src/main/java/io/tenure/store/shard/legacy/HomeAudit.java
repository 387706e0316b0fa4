package io.tenure.store.shard.legacy;

import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.legacy.OldDamage;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.rows.ShareScan;
import io.tenure.wire.Command;
import io.tenure.wire.Lease;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * A leader's search for {@link OldDamage}: second copies of objects, and forwarding records that
 * lead in a circle. Each suspect gets a {@link HomeCheck}.
 *
 * <p>A shard goes through all its leases once, in the background. Damage travels with its share, so
 * after each later arrival it checks what that has brought. The log records only the end of a pass,
 * and a new leader begins an unfinished one again.
 *
 * <p>Where there may be second copies, an object that no pass has covered neither runs nor moves
 * until it has been checked. Whoever asks for it starts that check at once.
 */
public final class HomeAudit {
  /** This keeps a shard to about 1,300 questions a second. */
  private static final int CHECKS_PER_TICK = 128;

  private static final int MOST_CHECKS = 512;

  /** Further objects wait without a question, and their hosts ask again. */
  private static final int MOST_AWAITED_CHECKS = 4096;

  /** A name is kept until its host claims it again. One that is dropped is checked afresh. */
  private static final int MOST_CLEARED = 4 * MOST_AWAITED_CHECKS;

  /** A circle takes two departures and an aborted return. */
  private static final int LEAST_MOVES_FOR_A_CIRCLE = 3;

  private final Machine.Parts parts;
  private final Moves moves;
  private final ProposalBatcher batcher;
  private final SequencedSet<String> suspects = new LinkedHashSet<>();
  private final Map<String, HomeCheck> checks = new LinkedHashMap<>();

  /** These are apart from the others, or a busy shard's pass would never end. */
  private final Map<String, HomeCheck> awaitedChecks = new LinkedHashMap<>();

  /** The revision of the shard's shares at which each name was found sound. The oldest is first. */
  private final SequencedMap<String, Long> cleared = new LinkedHashMap<>();

  /** Null between passes. */
  private ShareScan scan;

  private TransferState atStart;

  public HomeAudit(Machine.Parts parts, Moves moves, ProposalBatcher batcher) {
    this.parts = parts;
    this.moves = moves;
    this.batcher = batcher;
  }

  /** Has the object checked, whether or not a pass is under way. */
  public void suspect(String object) {
    suspects.add(object);
  }

  /** Whether the object is or may be a second copy. If it may be, this sets about finding out. */
  public boolean holdsBack(String object) {
    HomeCheck found = checks.get(object);
    if (found != null && found.hasFoundItElsewhere()) {
      return true;
    }
    if (moves.groups.oldDamage() != OldDamage.SECOND_COPIES || !isUnchecked(object)) {
      return false;
    }
    HomeCheck awaited = awaitedChecks.get(object);
    if (awaited != null && !awaited.hasEnded()) {
      return true;
    } else if (awaited != null) {
      noteEnd(object, awaitedChecks.remove(object));
    }
    if (isCleared(object)) {
      return false;
    } else if (awaitedChecks.size() < MOST_AWAITED_CHECKS) {
      awaitedChecks.computeIfAbsent(object, _ -> new HomeCheck(moves, object)).advance();
    }
    return true;
  }

  private boolean isUnchecked(String object) {
    Lease lease = moves.ledger.lease(object);
    return lease.getMovedTo() == 0
        && MoveRules.hasOwnCommits(lease)
        && isNewSince(moves.ledger.transfers.state(), lease)
        && !moves.ledger.shares.isGone(object);
  }

  private static boolean isNewSince(TransferState state, Lease lease) {
    return !state.hasAuditedArrival() || lease.getArrival() > state.getAuditedArrival();
  }

  private boolean isCleared(String object) {
    Long revision = cleared.get(object);
    return revision != null && revision == moves.ledger.shares.table().getRevision();
  }

  private void noteEnd(String object, HomeCheck ended) {
    ended.revisionIfSound().ifPresent(revision -> cleared.putLast(object, revision));
    if (cleared.size() > MOST_CLEARED) {
      cleared.pollFirstEntry();
    }
  }

  /** The questions were cancelled with the term. */
  public void leaderChanged() {
    suspects.clear();
    checks.clear();
    awaitedChecks.clear();
    cleared.clear();
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }

  /** Only the leader calls this. */
  public void tick() {
    for (String object : List.copyOf(awaitedChecks.keySet())) {
      if (awaitedChecks.get(object).hasEnded()) {
        noteEnd(object, awaitedChecks.remove(object));
      }
    }
    awaitedChecks.values().forEach(HomeCheck::advance);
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

  private boolean isDue(TransferState state) {
    OldDamage damage = moves.groups.oldDamage();
    boolean isFirstDue =
        !state.hasAuditedArrival()
            && (damage == OldDamage.SECOND_COPIES || state.getLastBegun() > 0);
    return damage != OldDamage.NONE
        && !state.hasArrival()
        && (isFirstDue || state.getLastArrival() > state.getAuditedArrival());
  }

  private void consider(ShareScan.Row row) {
    Lease lease = Records.parse(Lease.parser(), row.contents().getValue());
    boolean isSuspect =
        lease.getMovedTo() == 0
            ? lease.getSequence() > 0 && isNewSince(atStart, lease)
            : lease.getMoves() >= LEAST_MOVES_FOR_A_CIRCLE;
    if (isSuspect || lease.getIncomingPieces() > 0) {
      suspect(row.key().object());
    }
  }
}

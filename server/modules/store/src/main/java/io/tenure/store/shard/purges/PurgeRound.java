package io.tenure.store.shard.purges;

import com.google.protobuf.ByteString;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.store.shard.ledger.PurgeRules;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.rows.ShareScan;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.PurgeState;
import io.tenure.wire.RowChange;
import io.tenure.wire.ShareTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A leader at work on one round of purges. The objects' own rows are gone already, but the results
 * of their keys lie among all others, by time. So it reads all of those, and logs the end of the
 * round. Each replica is then scrubbed. A new leader begins again.
 */
final class PurgeRound implements AutoCloseable {
  /**
   * A host asks an object's present and earlier homes at once. By this time it has heard from the
   * earlier one, if the present one answered before it had the result. Otherwise the key is
   * refused.
   */
  private static final long BEFORE_WITHDRAWING_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  private enum Step {
    BEGINNING,
    HANDING_ON,
    WITHDRAWING,
    HASHING_MARKS,
    ENDING
  }

  final long round;
  private final Machine.Parts parts;
  private final Purging purging;
  private final Moves moves;

  /** How often each object has been erased. */
  private final Map<String, Long> erased = new HashMap<>();

  private final List<String> prefixes;

  /** A replica of format 5 would take a mark for a result, or put one in a result's place. */
  private final boolean hasSixthFormat;

  private Step step = Step.BEGINNING;

  /** Null unless a step is reading. */
  private ShareScan scan;

  /** Null unless it is on its way through the log. */
  private PurgeCommand command;

  private boolean isHandingOn;
  private boolean hasHandedOn;
  private long resumeNanos;

  /** The prefixes are those of the jurisdictions whose objects have left this shard. */
  PurgeRound(
      Machine.Parts parts, Purging purging, Moves moves, ClusterMap map, List<String> prefixes) {
    this.parts = parts;
    this.purging = purging;
    this.moves = moves;
    this.round = map.getPurgeRound();
    this.prefixes = prefixes;
    this.hasSixthFormat = map.getFormat() >= Formats.SIXTH;
    this.resumeNanos = moves.nanoTime();
    map.getPurgesList().stream()
        .filter(purge -> purge.getRound() == round)
        .forEach(
            purge -> {
              for (int i = 0; i < purge.getObjectsCount(); i++) {
                erased.merge(purge.getObjects(i), purge.getErasures(i), Math::max);
              }
            });
  }

  void advance() {
    if (command != null && moves.ledger.purges.hasApplied(command)) {
      command = null;
      resumeNanos = moves.nanoTime();
    }
    if (isHandingOn || moves.nanoTime() - resumeNanos < 0) {
      return;
    } else if (command != null) {
      propose(command);
    } else if (scan != null && !scan.hasEnded()) {
      scan.renewSnapshot();
      scan.read(
          switch (step) {
            case HANDING_ON -> this::handOn;
            case HASHING_MARKS -> this::hashMarks;
            default -> this::withdraw;
          });
    } else {
      takeNextStep();
    }
  }

  private void takeNextStep() {
    switch (step) {
      case BEGINNING -> {
        if (moves.ledger.transfers.isIdle() && erased.keySet().stream().noneMatch(this::isMoving)) {
          step = Step.HANDING_ON;
          scan = prefixes.isEmpty() ? null : scanFor(Rows.KEY_RESULT, this::hasLeft);
          // All that this leader has proposed so far is applied before the next step reads.
          propose(purging.newCommand().build());
        }
      }
      case HANDING_ON -> {
        step = Step.WITHDRAWING;
        boolean hasWork = !erased.isEmpty() || !prefixes.isEmpty();
        scan =
            hasWork ? scanFor(Rows.KEY_RESULT, it -> erased.containsKey(it) || hasLeft(it)) : null;
        resumeNanos = moves.nanoTime() + (hasHandedOn ? BEFORE_WITHDRAWING_NANOS : 0);
      }
      case WITHDRAWING -> {
        step = Step.HASHING_MARKS;
        if (hasSixthFormat && !erased.isEmpty()) {
          scan = scanFor(Rows.KEY_MARK, erased::containsKey);
        }
        advance();
      }
      case HASHING_MARKS -> {
        step = Step.ENDING;
        PurgeState.Builder end = moves.ledger.purges.state().toBuilder().setRound(round);
        propose(purging.newCommand().setEnd(end.addAllClosedPrefixes(prefixes)).build());
      }
      case ENDING -> {}
    }
  }

  private boolean isMoving(String object) {
    Lease lease = moves.ledger.lease(object);
    return lease.getIncomingPieces() > 0 || lease.getLeavingTo() != 0;
  }

  private boolean hasLeft(String object) {
    return prefixes.stream().anyMatch(prefix -> ObjectNames.hasPrefix(object, prefix));
  }

  private ShareScan scanFor(char kind, Predicate<String> isWanted) {
    return new ShareScan(parts, ShareTables.all(), List.of(kind), isWanted);
  }

  /**
   * A move has taken the results of opaque keys along. An erased result goes as the mark of its
   * withdrawal, since its new shard may have looked for it already, and no backup has this shard's.
   */
  private void handOn(List<ShareScan.Row> rows) {
    List<ObjectPiece.Row> left = new ArrayList<>();
    for (ShareScan.Row row : rows) {
      if (!(row.key() instanceof RowKey.KeyResultRow result) || !result.isOfTimedKey()) {
        continue;
      }
      ByteString value = row.contents().getValue();
      ObjectPiece.Row.Builder copy = ObjectPiece.Row.newBuilder().setKey(row.contents().getKey());
      if (PurgeRules.isWithdrawn(value) || !isFromBeforeErasure(row)) {
        left.add(copy.setValue(value).build());
      } else if (!PurgeRules.hadNoEffect(Records.parse(KeyRecord.parser(), value))) {
        left.add(copy.setValue(PurgeRules.withdrawal()).build());
      }
    }
    left.removeIf(it -> !hasSixthFormat && PurgeRules.isWithdrawn(it.getValue()));
    hasHandedOn |= !left.isEmpty();
    isHandingOn = true;
    purging.leftBehind.handOn(
        left,
        () -> {
          isHandingOn = false;
          advance();
        });
  }

  private void withdraw(List<ShareScan.Row> rows) {
    proposeWithdrawal(
        rows.stream()
            .filter(row -> hasLeft(row.key().object()) || isFromBeforeErasure(row))
            .map(ShareScan.Row::contents)
            .filter(row -> !PurgeRules.isWithdrawn(row.getValue()))
            .map(RowChange::getKey)
            .toList());
  }

  /** The marks stay for good, so they must not spell out the erased objects' keys. */
  private void hashMarks(List<ShareScan.Row> rows) {
    proposeWithdrawal(
        rows.stream()
            .filter(row -> row.key() instanceof RowKey.KeyMarkRow)
            .map(row -> row.contents().getKey())
            .toList());
  }

  private void proposeWithdrawal(List<ByteString> keys) {
    if (keys.isEmpty()) {
      advance();
    } else {
      propose(purging.newCommand().addAllWithdrawn(keys).build());
    }
  }

  private boolean isFromBeforeErasure(ShareScan.Row row) {
    Long erasures = erased.get(row.key().object());
    return erasures != null
        && Records.parse(KeyRecord.parser(), row.contents().getValue()).getErasures() < erasures;
  }

  private void propose(PurgeCommand next) {
    command = next;
    resumeNanos = moves.nanoTime() + REPEAT_NANOS;
    purging.propose(next);
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
  }
}

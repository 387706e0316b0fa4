package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import io.tenure.store.export.Exporter;
import io.tenure.wire.Answer;
import io.tenure.wire.Commit;
import io.tenure.wire.EarlierHome;
import io.tenure.wire.KeyClock;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveRecord;
import io.tenure.wire.MoveRecord.Step;
import io.tenure.wire.MoveStatus;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.NewHome;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A source's leader at work on one move. It sends the object's rows from a snapshot, and then the
 * commits that the object has made since. Only for the last few of those is the object frozen, so
 * its callers wait for about as long whatever its size. One whose commits pile up faster than they
 * can be sent is not moved.
 *
 * <p>None of this is in the log. A leader that finds a copy half done aborts that move.
 */
final class OutgoingMove {
  /** A frozen object serves nobody, so a target that has stopped answering is soon given up. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long PROPOSE_AGAIN_NANOS = Duration.ofMillis(300).toNanos();

  /** With more commits than this still to send, freezing would stop the object for too long. */
  private static final long MOST_BYTES_TO_FREEZE = 8L * Exporter.PAGE_BYTES;

  private enum Phase {
    /** Another leader began it. */
    INHERITED,
    SENDING_ROWS,
    SENDING_COMMITS,
    COPIED,
    VERDICT_DELIVERED,
    DIRECTORY_UPDATED
  }

  private final Moves moves;
  private final MoveRules.Id id;
  private final ArrayDeque<ByteString> commits = new ArrayDeque<>(0);
  private Phase phase = Phase.INHERITED;

  /** Null unless rows remain to be read. */
  private ObjectReader reader;

  private int pieces;
  private long commitBytes;

  /** What {@link #commitBytes} was before the last piece of commits was taken from it. */
  private long earlierCommitBytes = Long.MAX_VALUE;

  /** How much longer the question that is out may take, for its size. */
  private long transferNanos;

  /** It waits for a read or for an answer. The question is 0 unless it is the latter. */
  private boolean isWaiting;

  private long question;
  private Step seenStep = Step.COPYING;
  private long progressNanos;
  private Step proposedStep;
  private long proposedNanos;

  OutgoingMove(Moves moves, MoveRules.Id id) {
    this.moves = moves;
    this.id = id;
    this.progressNanos = moves.nanoTime();
  }

  /** To be called right after the entry that began the move. */
  void beginCopy(int target) {
    phase = Phase.SENDING_ROWS;
    moves.askHeirToLetGo(id.object());
    Lease lease = moves.ledger.lease(id.object());
    MovePiece.Builder first = MovePiece.newBuilder().setLease(lease.toByteString());
    if (ObjectReader.hasRows(lease)) {
      reader = new ObjectReader(moves.table(), moves.table().snapshot(), id.object());
      sendRows(target, first, new byte[0]);
    } else {
      send(target, first, () -> phase = Phase.SENDING_COMMITS);
    }
  }

  void add(Commit commit) {
    if (phase == Phase.SENDING_ROWS || phase == Phase.SENDING_COMMITS) {
      commits.add(commit.toByteString());
      countCommitBytes(commit.getSerializedSize());
    }
  }

  /** Takes whatever step is due. It may be called at any time. */
  void advance() {
    MoveRecord record = moves.ledger.moves.find(id);
    if (record.getStep() != seenStep) {
      seenStep = record.getStep();
      progressNanos = moves.nanoTime();
      if (seenStep != Step.FROZEN) {
        stopCopying();
      }
    }
    if (seenStep == Step.MOVED || seenStep == Step.ABORTED) {
      announce(record);
    } else if (phase == Phase.INHERITED || moves.nanoTime() - progressNanos > patienceNanos()) {
      propose(Step.ABORTED);
    } else if (seenStep == Step.COPYING && moves.isTooBusy(id, commitBytes)) {
      propose(Step.ABORTED);
    } else if (phase == Phase.COPIED) {
      propose(Step.MOVED);
    } else {
      copy(record.getToShard());
    }
  }

  private long patienceNanos() {
    return PATIENCE_NANOS + (seenStep == Step.FROZEN ? 0 : transferNanos);
  }

  /** Its leader has lost its place, or the copy has no further use. */
  void stopCopying() {
    moves.peers.cancel(question);
    isWaiting = false;
    closeReader();
    commits.clear();
    countCommitBytes(-commitBytes);
    phase = Phase.COPIED;
  }

  private void copy(int target) {
    boolean isFrozen = seenStep == Step.FROZEN;
    boolean mayGoOn = phase == Phase.SENDING_COMMITS && !isWaiting;
    boolean isReleased = isFrozen && !moves.isHeld(id.object());
    boolean hasPage = commitBytes >= Exporter.PAGE_BYTES;
    // If the object writes as fast as it is copied, its stop only gets longer by waiting.
    boolean isNotGaining = commitBytes >= earlierCommitBytes && commitBytes <= MOST_BYTES_TO_FREEZE;
    if (mayGoOn && (isReleased || (hasPage && (isFrozen || !isNotGaining)))) {
      sendCommits(target, isReleased);
    } else if (mayGoOn && !isFrozen) {
      propose(Step.FROZEN);
      moves.askHeirToLetGo(id.object());
    }
    if (isFrozen && !isReleased) {
      moves.askHolderToLetGo(id.object());
    }
  }

  private void sendRows(int target, MovePiece.Builder piece, byte[] from) {
    isWaiting = true;
    ObjectReader used = reader;
    long keyClockMillis = moves.ledger.keys.clock().getNowMillis();
    moves.readAside(
        () -> used.read(from, keyClockMillis),
        page -> {
          if (reader != null) {
            send(target, piece.mergeFrom(page.contents()), () -> rowsSent(target, page.next()));
          }
        });
  }

  private void rowsSent(int target, byte[] next) {
    if (next != null) {
      sendRows(target, MovePiece.newBuilder(), next);
    } else {
      closeReader();
      phase = Phase.SENDING_COMMITS;
    }
  }

  private void sendCommits(int target, boolean isReleased) {
    earlierCommitBytes = commitBytes;
    MovePiece.Builder piece = MovePiece.newBuilder();
    for (long bytes = 0; bytes < Exporter.PAGE_BYTES && !commits.isEmpty(); ) {
      bytes += commits.element().size();
      countCommitBytes(-commits.element().size());
      piece.addCommits(commits.remove());
    }
    if (isReleased && commits.isEmpty()) {
      findGapInKeys(
          home ->
              send(
                  target,
                  piece.setLease(lastLease(home).toByteString()),
                  () -> phase = Phase.COPIED));
    } else {
      send(target, piece, () -> {});
    }
  }

  /** Finds how far beyond the present the object has no key here, if it has any that are later. */
  private void findGapInKeys(Consumer<EarlierHome.Builder> then) {
    long fromMillis = Math.max(moves.wallMillis(), moves.ledger.keys.clock().getHorizonMillis());
    if (moves.ledger.lease(id.object()).getNewestKeyMillis() <= fromMillis) {
      then.accept(EarlierHome.newBuilder());
      return;
    }
    isWaiting = true;
    var used = new ObjectReader(moves.table(), moves.table().snapshot(), id.object());
    reader = used;
    moves.readAside(
        () -> used.firstKeyMillisFrom(fromMillis),
        toMillis -> {
          if (reader != null) {
            closeReader();
            then.accept(
                EarlierHome.newBuilder().setGapFromMillis(fromMillis).setGapToMillis(toMillis));
          }
        });
  }

  /** It names this shard among those that know the object's keys, and those that still may. */
  private Lease lastLease(EarlierHome.Builder here) {
    Lease lease = moves.ledger.lease(id.object());
    KeyClock clock = moves.ledger.keys.clock();
    // This shard refuses every key before its horizon, and so speaks for the others there.
    long refusedUntilMillis = KeyRecords.hasForgotten(clock) ? clock.getHorizonMillis() : 0;
    // The horizon may have moved into the gap while that was sought.
    here.setGapFromMillis(Math.max(here.getGapFromMillis(), refusedUntilMillis));
    List<EarlierHome> others =
        lease.getEarlierHomesList().stream()
            .filter(home -> home.getShard() != moves.shard())
            .filter(home -> home.getNewestKeyMillis() >= refusedUntilMillis)
            .toList();
    Lease.Builder last = lease.toBuilder().clearEarlierHomes().addAllEarlierHomes(others);
    if (lease.getNewestKeyMillis() > 0) {
      last.addEarlierHomes(
          here.setShard(moves.shard())
              .setIndex(moves.table().appliedIndex())
              .setNewestKeyMillis(lease.getNewestKeyMillis()));
    }
    return last.build();
  }

  private void send(int target, MovePiece.Builder piece, Runnable then) {
    int number = ++pieces;
    ask(
        target,
        Question.newBuilder().setMovePiece(piece.setMove(id.move()).setNumber(number)),
        answer ->
            answer.getMoveStatus().getMoves() == id.move()
                && answer.getMoveStatus().getIncomingPieces() == number,
        then);
  }

  private void announce(MoveRecord record) {
    boolean hasMoved = record.getStep() == Step.MOVED;
    if (isWaiting) {
      return;
    } else if (phase == Phase.COPIED) {
      var verdict = MoveVerdict.newBuilder().setMove(id.move()).setHasMoved(hasMoved);
      ask(
          record.getToShard(),
          Question.newBuilder().setMoveVerdict(verdict),
          answer -> isSettled(answer.getMoveStatus()),
          () -> phase = Phase.VERDICT_DELIVERED);
    } else if (phase == Phase.VERDICT_DELIVERED && hasMoved) {
      var home = NewHome.newBuilder().setShard(record.getToShard()).setMove(id.move());
      ask(
          moves.groups.partitionOf(id.object()),
          Question.newBuilder().setNewHome(home),
          _ -> true,
          () -> phase = Phase.DIRECTORY_UPDATED);
    } else {
      propose(Step.FINISHED);
    }
  }

  private boolean isSettled(MoveStatus status) {
    return status.getMoves() > id.move()
        || (status.getMoves() == id.move() && status.getIncomingPieces() == 0);
  }

  private void ask(int group, Question.Builder asked, Predicate<Answer> isDone, Runnable then) {
    isWaiting = true;
    transferNanos = PeerClient.longestTransferNanos(asked.build());
    question =
        moves.peers.ask(
            group,
            asked.setObject(id.object()),
            answer -> {
              if (!isDone.test(answer)) {
                return false;
              }
              isWaiting = false;
              progressNanos = moves.nanoTime();
              then.run();
              advance();
              return true;
            });
  }

  private void propose(Step step) {
    if (step != proposedStep || moves.nanoTime() - proposedNanos > PROPOSE_AGAIN_NANOS) {
      proposedStep = step;
      proposedNanos = moves.nanoTime();
      var next = MoveRecord.newBuilder().setObject(id.object()).setMove(id.move()).setStep(step);
      moves.propose(MoveCommand.newBuilder().setObject(id.object()).setStep(next));
    }
  }

  private void countCommitBytes(long change) {
    commitBytes += change;
    moves.countCommitBytes(change);
  }

  private void closeReader() {
    if (reader != null) {
      reader.snapshot().close();
      reader = null;
    }
  }
}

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
import java.util.function.Predicate;

/**
 * A source's leader at work on one move. It sends the object's rows from a snapshot, and then the
 * commits that the object has made since. Only for the last few of those is the object frozen, so
 * its callers wait for about as long whatever its size.
 *
 * <p>None of this is in the log. A leader that finds a copy half done aborts that move.
 */
final class OutgoingMove {
  /** A frozen object serves nobody, so a target that has stopped answering is soon given up. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long PROPOSE_AGAIN_NANOS = Duration.ofMillis(300).toNanos();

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
    } else if (phase == Phase.INHERITED || moves.nanoTime() - progressNanos > PATIENCE_NANOS) {
      propose(Step.ABORTED);
    } else if (phase == Phase.COPIED) {
      propose(Step.MOVED);
    } else {
      copy(record.getToShard());
    }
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
    if (mayGoOn && (isReleased || commitBytes >= Exporter.PAGE_BYTES)) {
      sendCommits(target, isReleased);
    } else if (!isFrozen && (mayGoOn || (commitBytes > 0 && moves.keepsTooManyCommits()))) {
      // In the second case the object writes faster than it can be copied.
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
    MovePiece.Builder piece = MovePiece.newBuilder();
    for (long bytes = 0; bytes < Exporter.PAGE_BYTES && !commits.isEmpty(); ) {
      bytes += commits.element().size();
      countCommitBytes(-commits.element().size());
      piece.addCommits(commits.remove());
    }
    if (isReleased && commits.isEmpty()) {
      send(target, piece.setLease(lastLease().toByteString()), () -> phase = Phase.COPIED);
    } else {
      send(target, piece, () -> {});
    }
  }

  /** It names this shard among those that know the object's keys, and those that still may. */
  private Lease lastLease() {
    Lease lease = moves.ledger.lease(id.object());
    KeyClock clock = moves.ledger.keys.clock();
    // This shard refuses every key before its horizon, and so speaks for the others there.
    long refusedUntilMillis = KeyRecords.hasForgotten(clock) ? clock.getHorizonMillis() : 0;
    List<EarlierHome> others =
        lease.getEarlierHomesList().stream()
            .filter(home -> home.getShard() != moves.shard())
            .filter(home -> home.getNewestKeyMillis() >= refusedUntilMillis)
            .toList();
    Lease.Builder last = lease.toBuilder().clearEarlierHomes().addAllEarlierHomes(others);
    if (lease.getNewestKeyMillis() > 0) {
      last.addEarlierHomesBuilder()
          .setShard(moves.shard())
          .setIndex(moves.table().appliedIndex())
          .setNewestKeyMillis(lease.getNewestKeyMillis());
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

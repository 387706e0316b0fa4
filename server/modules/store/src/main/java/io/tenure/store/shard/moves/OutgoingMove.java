package io.tenure.store.shard.moves;

import com.google.protobuf.ByteString;
import io.tenure.kv.SingleRead;
import io.tenure.store.export.Exporter;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.store.shard.ledger.MoveRules;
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
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A source's leader at work on one move. It sends the object's rows from a snapshot, and the {@link
 * Backlog} of commits that the object has made since. Only for the last few of those is the object
 * frozen, so its callers wait for about as long whatever its size. One whose commits pile up faster
 * than they can be sent is not moved.
 *
 * <p>None of this is in the log. A leader that finds a copy half done aborts that move.
 */
final class OutgoingMove {
  /** A frozen object serves nobody, so a target that has stopped answering is soon given up. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long REPEAT_NANOS = Duration.ofMillis(300).toNanos();

  /** With more commits than this still to send, freezing would stop the object for too long. */
  private static final long MOST_BYTES_TO_FREEZE = 8L * Exporter.PAGE_BYTES;

  private enum Phase {
    /** Another leader began it. */
    INHERITED,
    SENDING_ROWS,
    SENDING_COMMITS,
    LAST_PIECE_SENT,
    COPIED,
    VERDICT_DELIVERED,
    DIRECTORY_UPDATED
  }

  private final Moves moves;
  private final MoveRules.Id id;
  private final Backlog<ByteString> commits = new Backlog<>(ByteString::size);
  private Phase phase = Phase.INHERITED;

  /** Null unless rows remain to be read. */
  private ObjectReader reader;

  /** Null unless there is a reader, and it has been used. */
  private SingleRead lastRead;

  /** Where the next page of rows begins. */
  private byte[] position = new byte[0];

  /** Null unless this leader is copying. */
  private PieceStream pieces;

  /** What {@link Moves} has been told of the backlog. */
  private long commitBytes;

  /** What {@link #commitBytes} was before the last piece of commits was taken from it. */
  private long earlierCommitBytes = Long.MAX_VALUE;

  /**
   * It waits for a read, or for the answer to an announcement. The question is 0 unless it is the
   * latter.
   */
  private boolean isWaiting;

  private long question;

  /** The target, or the shard that has since taken the target's part of the object's share. */
  private int verdictShard;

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
    pieces = moves.streamTo(target, this::piecesTaken, this::progressed);
    moves.askHeirToLetGo(id.object());
    Lease lease = moves.ledger.lease(id.object());
    MovePiece.Builder first = MovePiece.newBuilder().setLease(lease.toByteString());
    if (ObjectReader.hasRows(lease)) {
      openReader();
      sendRows(first);
    } else {
      send(first);
      phase = Phase.SENDING_COMMITS;
    }
  }

  void add(Commit commit) {
    if (phase == Phase.SENDING_ROWS || phase == Phase.SENDING_COMMITS) {
      commits.add(commit.toByteString());
      countCommitBytes();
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
    } else if (moves.wasRefused(id)
        || (seenStep == Step.COPYING && moves.isTooBusy(id, commitBytes))) {
      propose(Step.ABORTED);
    } else if (phase == Phase.LAST_PIECE_SENT && pieces.isConfirmed()) {
      propose(Step.MOVED);
    } else {
      copy();
    }
  }

  /** The shard that has long left this move's verdict unanswered, if there is one. */
  OptionalInt silentTarget() {
    return phase == Phase.COPIED && isWaiting && moves.nanoTime() - progressNanos > PATIENCE_NANOS
        ? OptionalInt.of(verdictShard)
        : OptionalInt.empty();
  }

  private long patienceNanos() {
    return PATIENCE_NANOS + (seenStep == Step.FROZEN ? 0 : pieces.longestTransferNanos());
  }

  /** Its leader has lost its place, or the copy has no further use. */
  void stopCopying() {
    moves.peers.cancel(question);
    if (pieces != null) {
      pieces.close();
    }
    isWaiting = false;
    closeReader();
    commits.clear();
    countCommitBytes();
    phase = Phase.COPIED;
  }

  private void copy() {
    if (isWaiting && lastRead != null && moves.nanoTime() - progressNanos > REPEAT_NANOS) {
      lastRead.request();
    }
    boolean isFrozen = seenStep == Step.FROZEN;
    boolean mayGoOn = phase == Phase.SENDING_COMMITS && !isWaiting && pieces.hasRoom();
    boolean isReleased = isFrozen && !moves.isHeld(id.object());
    boolean hasPage = commitBytes >= Exporter.PAGE_BYTES;
    // If the object writes as fast as it is copied, its stop only gets longer by waiting.
    boolean isNotGaining = commitBytes >= earlierCommitBytes && commitBytes <= MOST_BYTES_TO_FREEZE;
    if (phase == Phase.SENDING_ROWS && !isWaiting && pieces.hasRoom()) {
      readOn();
    } else if (mayGoOn && (isReleased || (hasPage && (isFrozen || !isNotGaining)))) {
      sendCommits(isReleased);
      copy();
      return;
    } else if (mayGoOn && !isFrozen) {
      propose(Step.FROZEN);
      moves.askHeirToLetGo(id.object());
    }
    if (isFrozen && !isReleased) {
      moves.askHolderToLetGo(id.object());
    }
  }

  private void readOn() {
    if (commits.wantsNewSnapshot()) {
      closeReader();
      openReader();
      commits.snapshotRenewed();
    }
    while (commits.hasOlderWrites() && pieces.hasRoom()) {
      send(nextCommits());
    }
    if (pieces.hasRoom()) {
      sendRows(MovePiece.newBuilder());
    }
  }

  private void sendRows(MovePiece.Builder piece) {
    isWaiting = true;
    ObjectReader used = reader;
    byte[] from = position;
    long keyClockMillis = moves.ledger.keys.clock().getNowMillis();
    lastRead =
        moves.readAside(
            () -> used.read(from, keyClockMillis),
            page -> {
              if (reader != null) {
                send(piece.mergeFrom(page.contents()));
                commits.rowsRead(page.contents().getSerializedSize());
                position = page.next();
                if (position == null) {
                  closeReader();
                  phase = Phase.SENDING_COMMITS;
                }
                advance();
              }
            });
  }

  private MovePiece.Builder nextCommits() {
    List<ByteString> page = commits.takePage(Integer.MAX_VALUE);
    countCommitBytes();
    return MovePiece.newBuilder().addAllCommits(page);
  }

  private void sendCommits(boolean isReleased) {
    earlierCommitBytes = commitBytes;
    MovePiece.Builder piece = nextCommits();
    if (isReleased && commits.isEmpty()) {
      findGapInKeys(
          home -> {
            send(piece.setLease(lastLease(home).toByteString()));
            phase = Phase.LAST_PIECE_SENT;
          });
    } else {
      send(piece);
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
    openReader();
    ObjectReader used = reader;
    lastRead =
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
    long refusedUntilMillis = KeyRecords.refusedUntilMillis(clock);
    // The horizon may have moved into the gap while that was sought.
    here.setGapFromMillis(Math.max(here.getGapFromMillis(), refusedUntilMillis));
    List<EarlierHome> others =
        lease.getEarlierHomesList().stream()
            .filter(home -> home.getShard() != moves.shard())
            .filter(home -> home.getNewestKeyMillis() >= refusedUntilMillis)
            .toList();
    Lease.Builder last = lease.toBuilder().clearEarlierHomes().addAllEarlierHomes(others);
    last.clearNewestDoubtfulKeyMillis().clearDoubtedUntilMillis();
    if (lease.getNewestKeyMillis() > 0) {
      last.addEarlierHomes(
          here.setShard(moves.shard())
              .setIndex(moves.table().appliedIndex())
              .setNewestKeyMillis(lease.getNewestKeyMillis()));
    }
    return last.build();
  }

  private void send(MovePiece.Builder piece) {
    isWaiting = false;
    piece.setMove(id.move());
    if (piece.hasLease()) {
      piece.setKeyClockMillis(moves.ledger.keys.clock().getNowMillis());
    }
    pieces.send(
        number ->
            Question.newBuilder().setObject(id.object()).setMovePiece(piece.setNumber(number)));
  }

  private int piecesTaken(Answer answer) {
    MoveStatus status = answer.getMoveStatus();
    if (status.getHasCommits()) {
      moves.noteRefusal(id);
    }
    return status.getMoves() == id.move() ? status.getIncomingPieces() : 0;
  }

  private void progressed() {
    progressNanos = moves.nanoTime();
    advance();
  }

  private void announce(MoveRecord record) {
    boolean hasMoved = record.getStep() == Step.MOVED;
    verdictShard = verdictShard == 0 ? record.getToShard() : verdictShard;
    if (phase == Phase.COPIED && moves.groups.hasRetired(verdictShard)) {
      verdictShard = moves.groups.shardOf(verdictShard, id.object());
      moves.peers.cancel(question);
      isWaiting = false;
    }
    if (isWaiting) {
      return;
    } else if (phase == Phase.COPIED) {
      var verdict = MoveVerdict.newBuilder().setMove(id.move()).setHasMoved(hasMoved);
      ask(
          verdictShard,
          Question.newBuilder().setMoveVerdict(verdict),
          answer -> answer.hasShareIsAt() || isSettled(answer.getMoveStatus()),
          this::verdictAnswered);
    } else if (phase == Phase.VERDICT_DELIVERED && hasMoved) {
      var home = NewHome.newBuilder().setShard(record.getToShard()).setMove(id.move());
      ask(
          moves.groups.partitionOf(id.object()),
          Question.newBuilder().setNewHome(home),
          _ -> true,
          _ -> phase = Phase.DIRECTORY_UPDATED);
    } else {
      propose(Step.FINISHED);
    }
  }

  private void verdictAnswered(Answer answer) {
    if (answer.hasShareIsAt()) {
      verdictShard = answer.getShareIsAt();
    } else {
      phase = Phase.VERDICT_DELIVERED;
    }
  }

  private boolean isSettled(MoveStatus status) {
    return status.getMoves() > id.move()
        || (status.getMoves() == id.move() && status.getIncomingPieces() == 0);
  }

  private void ask(
      int group, Question.Builder asked, Predicate<Answer> isDone, Consumer<Answer> then) {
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
              then.accept(answer);
              progressed();
              return true;
            });
  }

  private void propose(Step step) {
    if (step != proposedStep || moves.nanoTime() - proposedNanos > REPEAT_NANOS) {
      proposedStep = step;
      proposedNanos = moves.nanoTime();
      var next = MoveRecord.newBuilder().setObject(id.object()).setMove(id.move()).setStep(step);
      moves.propose(MoveCommand.newBuilder().setObject(id.object()).setStep(next));
    }
  }

  private void countCommitBytes() {
    moves.countCommitBytes(commits.bytes() - commitBytes);
    commitBytes = commits.bytes();
  }

  private void openReader() {
    reader =
        new ObjectReader(
            moves.table(),
            moves.table().snapshot(),
            id.object(),
            moves.ledger.lease(id.object()).getErasures());
  }

  private void closeReader() {
    if (reader != null) {
      reader.snapshot().close();
      reader = null;
      lastRead = null;
    }
  }
}

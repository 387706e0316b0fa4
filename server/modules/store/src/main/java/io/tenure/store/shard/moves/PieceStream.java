package io.tenure.store.shard.moves;

import io.tenure.loop.Loop;
import io.tenure.store.shard.leading.PeerClient;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Sends numbered pieces to another shard's leader, many at a time. Both the move of one object and
 * the transfer of shares use it.
 *
 * <p>The target takes pieces only in order, and answers each with how many its log has. A piece is
 * kept until it is among those. If one was lost, those after it were not taken either, so the
 * stream goes back and sends them all again.
 *
 * <p>The pieces pass through the target's log, where they delay its ordinary commits. So the
 * <em>window</em>, which is how many bytes may be unconfirmed, follows the delay: it doubles with
 * each round trip while answers are about as quick as the quickest, and shrinks when they are not.
 * A piece that had none of the others ahead of it sets that standard afresh.
 */
public final class PieceStream {
  /** It is half of what a log takes before it refuses. */
  private static final long MOST_UNCONFIRMED_BYTES = 16 << 20;

  /** An answer that takes this much longer than the quickest has waited in some queue. */
  private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** No distance explains a slower answer. The link is slow, and one piece is enough to fill it. */
  private static final long LONGEST_ROUND_TRIP_NANOS = Duration.ofMillis(700).toNanos();

  /** The unconfirmed bytes of all of a shard's streams. Each may exceed the limit by one piece. */
  static final class Budget {
    private final LongSupplier mostBytes;
    private long usedBytes;

    Budget(LongSupplier mostBytes) {
      this.mostBytes = mostBytes;
    }
  }

  private static final class Piece {
    int number;
    Question question;
    long sentNanos;

    /** No other piece was on its way when it was sent. */
    boolean wasFirstInLine;

    /** The id of its question, or 0 while it is not on its way. */
    long asked;
  }

  private final PeerClient peers;
  private final Loop loop;
  private final Budget budget;
  private final int target;
  private final ToIntFunction<Answer> piecesTaken;
  private final Runnable onProgress;
  private final ArrayDeque<Piece> unconfirmed = new ArrayDeque<>(1);
  private int pieces;
  private long unconfirmedBytes;
  private long windowBytes;
  private long quickestNanos = LONGEST_ROUND_TRIP_NANOS;

  /** A piece that is much smaller than this says nothing about how quick the others could be. */
  private long quickestBytes;

  /**
   * @param piecesTaken reads from an answer how many of this stream's pieces the target has
   * @param onProgress runs whenever more pieces have been confirmed
   */
  PieceStream(
      PeerClient peers,
      Loop loop,
      Budget budget,
      int target,
      ToIntFunction<Answer> piecesTaken,
      Runnable onProgress) {
    this.peers = peers;
    this.loop = loop;
    this.budget = budget;
    this.target = target;
    this.piecesTaken = piecesTaken;
    this.onProgress = onProgress;
  }

  public boolean hasRoom() {
    return isConfirmed()
        || (unconfirmedBytes < windowBytes && budget.usedBytes < budget.mostBytes.getAsLong());
  }

  /** For the last few pieces, which frozen objects are waiting for. */
  public void openWindow() {
    windowBytes = MOST_UNCONFIRMED_BYTES;
  }

  /** Whether the target's log has every piece so far. */
  public boolean isConfirmed() {
    return unconfirmed.isEmpty();
  }

  /** The longest that the next confirmation may take, for the size of its piece alone. */
  public long longestTransferNanos() {
    return isConfirmed() ? 0 : PeerClient.longestTransferNanos(unconfirmed.element().question);
  }

  /** Sends the question that the function makes for the next piece's number. */
  public void send(IntFunction<Question.Builder> questionFor) {
    var piece = new Piece();
    piece.number = ++pieces;
    piece.question = questionFor.apply(piece.number).build();
    unconfirmed.add(piece);
    count(piece.question.getSerializedSize());
    fillWindow();
  }

  public void close() {
    unconfirmed.forEach(this::recall);
    unconfirmed.clear();
    count(-unconfirmedBytes);
  }

  private void fillWindow() {
    long bytesBefore = 0;
    for (Piece piece : unconfirmed) {
      if (bytesBefore > 0 && bytesBefore >= windowBytes) {
        return;
      } else if (piece.asked == 0) {
        piece.sentNanos = loop.nanoTime();
        piece.wasFirstInLine = bytesBefore == 0;
        piece.asked = peers.ask(target, piece.question.toBuilder(), it -> accept(piece, it));
      }
      bytesBefore += piece.question.getSerializedSize();
    }
  }

  /** Returns false if this piece is to be sent again after a pause. */
  private boolean accept(Piece piece, Answer answer) {
    int taken = piecesTaken.applyAsInt(answer);
    if (taken < piece.number) {
      return goBack(piece);
    }
    adjustWindow(piece);
    while (!isConfirmed() && unconfirmed.element().number <= taken) {
      Piece confirmed = unconfirmed.remove();
      recall(confirmed);
      count(-confirmed.question.getSerializedSize());
    }
    fillWindow();
    onProgress.run();
    return true;
  }

  private boolean goBack(Piece refused) {
    windowBytes = 0;
    if (refused.equals(unconfirmed.element())) {
      unconfirmed.stream().skip(1).forEach(this::recall);
      return false;
    }
    unconfirmed.forEach(this::recall);
    fillWindow();
    return true;
  }

  private void adjustWindow(Piece confirmed) {
    long tookNanos = loop.nanoTime() - confirmed.sentNanos;
    long bytes = confirmed.question.getSerializedSize();
    if (confirmed.wasFirstInLine) {
      quickestNanos = Math.min(LONGEST_ROUND_TRIP_NANOS, tookNanos);
      quickestBytes = bytes;
    } else if (4 * bytes >= 3 * quickestBytes) {
      quickestNanos = Math.min(quickestNanos, tookNanos);
    }
    if (tookNanos - quickestNanos > TOLERATED_DELAY_NANOS) {
      windowBytes = Math.max(0, windowBytes - bytes / 2);
    } else if (windowBytes < 2 * unconfirmedBytes) {
      // A window that is not being used has not shown that the target can bear it.
      windowBytes = Math.min(MOST_UNCONFIRMED_BYTES, windowBytes + bytes);
    }
  }

  private void recall(Piece piece) {
    peers.cancel(piece.asked);
    piece.asked = 0;
  }

  private void count(long bytes) {
    unconfirmedBytes += bytes;
    budget.usedBytes += bytes;
  }
}

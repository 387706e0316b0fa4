package io.tenure.raft.snapshot;

import io.tenure.flow.Window;
import io.tenure.wire.CheckpointMessage.File;
import io.tenure.wire.CheckpointMessage.Piece;
import io.tenure.wire.CheckpointMessage.PieceWanted;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Decides which pieces of a checkpoint to ask for. A window of them is on its way at once, so a
 * long link is kept full. Pieces are taken strictly in order, so the length of a file on disk is
 * all that has to be known to resume. It does no I/O and reads no clock.
 */
final class PieceRequests {
  static final int PIECE_BYTES = 128 << 10;
  private static final long MOST_WINDOW_BYTES = 16 << 20;

  /** Twice a round trip to the other side of the world, so that any real link can be filled. */
  private static final double TARGET_DELAY_NANOS = Duration.ofMillis(600).toNanos();

  private static final long LEAST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(32).toNanos();

  private record Asked(PieceWanted piece, long askedNanos) {}

  private final Window window = new Window(PIECE_BYTES, MOST_WINDOW_BYTES);
  private final ArrayDeque<PieceWanted> unasked = new ArrayDeque<>();
  private long patienceNanos = LEAST_PATIENCE_NANOS;

  /** So many of the next pieces were asked for twice, so their delays say nothing. */
  private int repeatedCount;

  private final ArrayDeque<Asked> asked = new ArrayDeque<>();

  /**
   * @param heldBytes how much of the start of a file is here already
   */
  PieceRequests(List<File> files, ToLongFunction<File> heldBytes) {
    for (File file : files) {
      for (long at = heldBytes.applyAsLong(file); at < file.getSizeBytes(); at += PIECE_BYTES) {
        int length = (int) Math.min(PIECE_BYTES, file.getSizeBytes() - at);
        unasked.add(
            PieceWanted.newBuilder()
                .setFile(file.getName())
                .setOffset(at)
                .setLength(length)
                .build());
      }
    }
  }

  boolean isDone() {
    return unasked.isEmpty() && asked.isEmpty();
  }

  /** The requests to send now. */
  List<PieceWanted> due(long nowNanos) {
    List<PieceWanted> due = new ArrayList<>();
    while (window.hasRoom() && !unasked.isEmpty()) {
      PieceWanted piece = unasked.remove();
      window.sent(piece.getLength());
      asked.add(new Asked(piece, nowNanos));
      due.add(piece);
    }
    return due;
  }

  /** Returns whether this is the next piece, which the caller must then store. */
  boolean arrived(Piece piece, long nowNanos) {
    if (!asked.isEmpty() && answers(piece, asked.element().piece())) {
      long delayNanos = nowNanos - asked.remove().askedNanos();
      window.answered(piece.getData().size(), delayNanos / TARGET_DELAY_NANOS);
      if (repeatedCount > 0) {
        repeatedCount--;
      } else {
        patienceNanos = Math.clamp(2 * delayNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
      }
      return true;
    }
    return false;
  }

  /**
   * How long a silence means a loss. A piece may instead be queued behind those of other downloads,
   * and asking again would lengthen that queue. So this follows the delay and backs off, like TCP's
   * retransmission timer with Karn's algorithm.
   */
  long patienceNanos() {
    return patienceNanos;
  }

  /** Nothing has come for that long, so all that is unanswered will be asked for again. */
  void timedOut() {
    patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
    repeatedCount = Math.max(repeatedCount, asked.size());
    window.lost(window.unanswered());
    while (!asked.isEmpty()) {
      unasked.addFirst(asked.removeLast().piece());
    }
  }

  private static boolean answers(Piece piece, PieceWanted wanted) {
    return piece.getFile().equals(wanted.getFile())
        && piece.getOffset() == wanted.getOffset()
        && piece.getData().size() == wanted.getLength();
  }
}

package io.tenure.raft.snapshot;

import io.tenure.flow.DelayWindow;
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
  private static final Duration TARGET_DELAY = Duration.ofMillis(600);

  private record Asked(PieceWanted piece, long askedNanos) {}

  private final DelayWindow window = new DelayWindow(PIECE_BYTES, MOST_WINDOW_BYTES, TARGET_DELAY);
  private final ArrayDeque<PieceWanted> unasked = new ArrayDeque<>();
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
      window.answered(piece.getData().size(), nowNanos - asked.remove().askedNanos());
      return true;
    }
    return false;
  }

  /** Nothing has come for a while, so all that is unanswered will be asked for again. */
  void timedOut() {
    window.lost(window.unansweredBytes());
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

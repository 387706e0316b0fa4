package io.tenure.yjs;

import io.tenure.runtime.TurnState;

/**
 * How far the erasing of a document's deleted content has got. This is a stored format.
 *
 * @param isWanted whether something has been deleted since the last pass began
 * @param seenEvent the room's last event when the sweep last looked
 * @param dueMillis when it looks again
 * @param latestMillis when a pass begins even if the room is busy, or 0 until it has looked
 * @param endChunk the first chunk that the present pass need not clean, or 0 between passes
 */
record Erasure(boolean isWanted, long seenEvent, long dueMillis, long latestMillis, long endChunk) {
  static final String FIELD = "(yjs)erasure";
  static final Erasure IDLE = inPassUpTo(0, /* isWantedAgain= */ false);

  private static final OwnCell<Erasure> CELL = new OwnCell<>(FIELD, Erasure.class, IDLE);

  /** May throw {@link TurnState.NotLoaded}. */
  static Erasure in(TurnState state) {
    return CELL.in(state);
  }

  static Erasure inPassUpTo(long endChunk, boolean isWantedAgain) {
    return new Erasure(isWantedAgain, -1, 0, 0, endChunk);
  }

  boolean isUnfinished() {
    return isWanted || endChunk > 0;
  }
}

package io.tenure.yjs;

import io.tenure.runtime.TurnState;

/**
 * What the latest sweep has dropped. A lease has one number for the events that went with a sweep
 * or with a deletion of the room, and only the latter may end its editors. This is a stored format.
 *
 * @param through the last event that the sweep dropped
 * @param lastDeleted the last event that had gone with the room itself, or 0
 */
record DroppedEvents(long through, long lastDeleted) {
  static final String FIELD = "(yjs)dropped-events";
  static final DroppedEvents NONE = new DroppedEvents(0, 0);

  private static final OwnCell<DroppedEvents> CELL =
      new OwnCell<>(FIELD, DroppedEvents.class, NONE);

  /** Runs none of the object's code. May throw {@link TurnState.NotLoaded}. */
  static DroppedEvents in(TurnState state) {
    return CELL.in(state);
  }

  /** Takes the lease's number, which a later deletion or restore has raised beyond this record. */
  long lastDeletedOf(long lastGone) {
    return lastGone == through ? lastDeleted : lastGone;
  }
}

package io.tenure.junit;

/** An owner that froze at the start of a turn, and has been replaced without knowing it. */
@FunctionalInterface
public interface FrozenOwner<R> {
  /**
   * Wakes the old owner. It runs its turn on the state that it had when it froze, so whatever that
   * turn does to the outside world is done late and on stale facts. Its writes and events are
   * refused. The call is then retried at the present owner, and its result there is returned.
   */
  R thaw();
}

package io.tenure.host.turn;

import io.tenure.runtime.Arguments;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Reply;

/**
 * The host's own part in a turn: records that must commit together with whatever the object's code
 * does, or without any code at all. That is how a hook takes effect exactly once.
 */
public interface TurnPlan {
  /**
   * Reads what it needs, and is called again if that had to be loaded. To end the turn here it
   * returns a reply, and only then may it write. It returns null to have the object's code run.
   */
  Reply.Builder prepare(Turn turn);

  /**
   * Adds its records once the code has ended for good, and may change the reply. If the code
   * returned, the turn is the one in which it ran. Otherwise it is an empty one, and cannot be
   * read.
   */
  default void record(Turn turn, Outcome outcome, Reply.Builder reply) {}

  /** The arguments for the object's code. */
  default Arguments arguments() {
    throw new UnsupportedOperationException("this turn runs no code");
  }

  /** How much the object's code may send and start in this turn. */
  default OutboxAllowance outboxAllowance() {
    return OutboxAllowance.NEW_WORK;
  }

  /** It is the same in every attempt at this turn, so that the turn's calls get the same keys. */
  default String callKey() {
    throw new UnsupportedOperationException("this turn runs no code");
  }

  /** Whether the turn's calls get chained keys. It is the same in every attempt too. */
  default boolean hasChainedKeys() {
    throw new UnsupportedOperationException("this turn runs no code");
  }

  /** False if a release without named calls may have begun the turn. */
  default boolean hasNamedKeys() {
    return true;
  }

  /** Its code had no fair run, so the turn does not count as a failure. */
  default void heldBack() {}
}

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

  /** Whether its random ids follow from the new half of the secret, in every attempt. */
  default boolean hasNewIds(boolean ifUndecided) {
    return false;
  }

  /** Its code had no fair run, so the turn does not count as a failure. */
  default void heldBack() {}

  /**
   * In place of {@link #record}, if the code has run but could not finish, as when a call has timed
   * out. The turn is an empty one, and cannot be read.
   */
  default void cutShort(Turn turn, Outcome.Unavailable why) {}

  /** Whether the work is never tried again. It is asked after the outcome has been recorded. */
  default boolean isOverAfter(Outcome outcome) {
    return outcome instanceof Outcome.Returned;
  }

  /** Whether this is the turn for which all other code of the activation waits. */
  default boolean precedesAllCode() {
    return false;
  }

  /** How the turn ends if it comes to a call of another object. Null if it may call. */
  default Outcome refusalOfCalls() {
    return null;
  }

  /** The same, for an independent call that may write, be it the turn's own or a callee's. */
  default Outcome refusalOfIndependentCalls() {
    return null;
  }
}

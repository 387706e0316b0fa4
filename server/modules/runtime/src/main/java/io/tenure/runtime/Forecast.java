package io.tenure.runtime;

import io.tenure.loop.Loop;
import java.util.function.BooleanSupplier;

/**
 * A waiting call whose code may be run before its turn, together with that of other calls. That
 * pays if each visit to the code is dear, as it is in another process. Such a run changes nothing.
 * The turn takes over its writes and its result only if it began from the very state that the turn
 * has, and otherwise runs the code again.
 */
public interface Forecast {
  /**
   * What the host knows of the call.
   *
   * @param loop that of its turn. Only calls of one loop are run together
   * @param object as "type/name"
   * @param instance the object as it is now, if the call is its next. Otherwise null
   * @param previous that of an earlier call which is still waiting for the object, or null
   * @param mayRun whether the host could start a turn for the call just now. Any thread may ask
   */
  record WaitingCall(
      Loop loop,
      String object,
      String method,
      Arguments arguments,
      ObjectType.Instance instance,
      Forecast previous,
      BooleanSupplier mayRun) {}

  /** False if the call has since gone to an activation of other code. */
  boolean suits(ObjectType.Instance instance);

  /** Takes the place of {@link ObjectType.Instance#run} in the first run of the call's turn. */
  Outcome run(ObjectType.Instance instance, TurnState state);
}

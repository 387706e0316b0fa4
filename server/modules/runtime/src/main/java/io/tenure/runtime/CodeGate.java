package io.tenure.runtime;

import java.util.function.Supplier;

/** Every run of an object's code passes this, on the thread that runs it. */
public interface CodeGate {
  CodeGate OPEN = (_, _, _, code) -> code.get();

  enum Kind {
    TURN,
    EFFECT
  }

  /**
   * Returns the code's outcome, or {@link Outcome#notRun} if it is held back.
   *
   * @param method for an effect, the name of its class
   */
  Outcome run(Kind kind, String object, String method, Supplier<Outcome> code);
}

package io.tenure.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the user's code for the host's loop, so that slow or endless code holds up nobody else. */
public interface Turns {
  /**
   * Runs {@code code} soon, but not within this call and not necessarily on the loop's thread. Then
   * calls exactly one of the other two, on the loop.
   *
   * @param kind the type and method, so that code which is known to be slow can be kept apart
   * @param finished takes the outcome; the code is no longer running
   * @param abandoned the code ran past its time limit and could not be stopped, so whatever it can
   *     reach must be given up
   */
  void run(String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned);
}

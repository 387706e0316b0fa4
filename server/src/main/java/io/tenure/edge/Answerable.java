package io.tenure.edge;

import java.util.function.Consumer;

/**
 * Takes the answers to calls. A connection implements it itself, so that a call needs no lambda.
 */
public interface Answerable {
  /** The tag is the one that came with the call. */
  void answer(long tag, Result result);

  /** Whether nobody waits for an answer any more, so that a call which has not begun need not. */
  default boolean isGone() {
    return false;
  }

  static Answerable of(Consumer<Result> then) {
    return (_, result) -> then.accept(result);
  }
}

package io.tenure.edge;

import java.util.function.Consumer;

/**
 * Takes the answers to calls. A connection implements it itself, so that a call needs no lambda.
 */
public interface Answerable {
  /** The tag is the one that came with the call. */
  void answer(long tag, Result result);

  /**
   * Whether the client seems to have gone. It may only have closed its half of the connection, so
   * this refuses only a call that has had to wait for admission, and the refusal is still sent.
   */
  default boolean isGone() {
    return false;
  }

  static Answerable of(Consumer<Result> then) {
    return (_, result) -> then.accept(result);
  }
}

package io.tenure.runtime.binding;

import io.tenure.runtime.Limits;

/** The arguments do not fit the method. The message tells the caller how. */
public final class ArgumentMismatch extends RuntimeException {
  public ArgumentMismatch(String detail) {
    super(Limits.shorten(detail), null, false, false);
  }
}

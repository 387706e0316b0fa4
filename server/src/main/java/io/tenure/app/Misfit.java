package io.tenure.app;

/** The arguments do not fit the method. The message tells the caller how. */
final class Misfit extends RuntimeException {
  Misfit(String detail) {
    super(Limits.shorten(detail), null, false, false);
  }
}

package io.tenure.api;

/**
 * Throw this to refuse a call. The turn is rolled back, and the caller gets status 409 with the
 * reason. Any other exception counts as a bug: it is logged, and the caller gets status 500 without
 * its message.
 */
public final class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The reason is shown to the caller. */
  public Rejected(String reason) {
    // A refusal is an answer, not a bug, so it does not pay for a stack trace.
    super(reason, null, false, false);
  }
}

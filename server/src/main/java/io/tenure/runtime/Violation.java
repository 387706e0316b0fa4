package io.tenure.runtime;

/** Object code broke one of the host's rules. The message is fit to show a client. */
public final class Violation extends RuntimeException {
  public Violation(String rule) {
    super(rule);
  }

  /** The cause goes to the log, and not to the client. */
  public Violation(String rule, Throwable cause) {
    super(rule, cause);
  }
}

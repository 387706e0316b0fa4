package io.tenure.runtime;

/** Object code broke one of the host's rules. The message is fit to show a client. */
public final class Violation extends RuntimeException {
  private boolean isJarMismatch;

  public Violation(String rule) {
    super(rule);
  }

  /** The cause goes to the log, and not to the client. */
  public Violation(String rule, Throwable cause) {
    super(rule, cause);
  }

  /** This jar cannot deal with what another has written or sent. The cause may be null. */
  public static Violation jarMismatch(String detail, Throwable cause) {
    var violation = new Violation(detail, cause);
    violation.isJarMismatch = true;
    return violation;
  }

  boolean isJarMismatch() {
    return isJarMismatch;
  }
}

package io.tenure.runtime;

/** Object code broke one of the host's rules. The message is fit to show a client. */
public final class Violation extends RuntimeException {
  public Violation(String rule) {
    super(rule);
  }
}

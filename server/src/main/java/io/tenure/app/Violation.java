package io.tenure.app;

/** Object code broke one of the host's rules. The message is fit to show a client. */
final class Violation extends RuntimeException {
  Violation(String rule) {
    super(rule);
  }
}

package io.tenure.dev;

/** A reason, in words for the user, why the cluster did not start. */
final class CannotStart extends Exception {
  private static final long serialVersionUID = 1;

  CannotStart(String reason) {
    super(reason);
  }
}

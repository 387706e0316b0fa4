package io.tenure.junit;

/** The object's code threw or broke a rule, which a real caller sees as {@code object_failed}. */
public final class ObjectFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ObjectFailedException(String detail) {
    super(detail + " (its stack trace is in the test's output)");
  }
}

package io.tenure.runtime;

/** Stands for an exception of another language. It prints that exception's stack trace. */
public final class ForeignException extends RuntimeException {
  private final String className;

  /** The cause is what the host threw at the code, if that has led to this, and otherwise null. */
  public ForeignException(String className, String trace, Throwable cause) {
    super(trace, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.className = className;
  }

  String className() {
    return Limits.shorten(className);
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // The trace must not begin with this class.
  public String toString() {
    return getMessage();
  }
}

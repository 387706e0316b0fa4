package io.tenure.runtime;

/** The user's types cannot be served. The message tells their author why, in one line. */
public final class ApplicationException extends RuntimeException {
  public ApplicationException(String message) {
    super(message);
  }

  public ApplicationException(String message, Throwable cause) {
    super(message, cause);
  }
}

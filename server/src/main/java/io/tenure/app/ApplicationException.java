package io.tenure.app;

/** The user's types cannot be served. The message tells their author why, in one line. */
public final class ApplicationException extends RuntimeException {
  ApplicationException(String message) {
    super(message);
  }

  ApplicationException(String message, Throwable cause) {
    super(message, cause);
  }
}

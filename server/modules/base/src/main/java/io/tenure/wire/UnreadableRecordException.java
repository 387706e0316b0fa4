package io.tenure.wire;

/** Some bytes are not the commit or the operations that they should be. */
public final class UnreadableRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnreadableRecordException(String what) {
    super(what);
  }

  UnreadableRecordException(String what, Throwable cause) {
    super(what, cause);
  }
}

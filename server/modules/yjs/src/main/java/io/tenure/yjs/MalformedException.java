package io.tenure.yjs;

/** The bytes are not in Yjs's format. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String what) {
    super("not Yjs's format: " + what, null, false, false);
  }
}

package io.tenure.code;

/** Some code cannot be stored, loaded or run. The message is for the operator. */
public final class CodeRefused extends RuntimeException {
  public CodeRefused(String why) {
    super(why);
  }

  public CodeRefused(String why, Throwable cause) {
    super(why, cause);
  }
}

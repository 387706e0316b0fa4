package io.tenure.wire;

/**
 * Calls that only Tenure itself may make. Their names have a parenthesis, which no method's has.
 */
public final class Methods {
  /** Deletes the object, and runs none of its code. */
  public static final String DELETE = "delete()";

  /** Ends the object's quarantine and forgets its strikes, and runs none of its code. */
  public static final String END_QUARANTINE = "endQuarantine()";

  /** Serves a {@link DeadLetterRequest}, and runs none of the object's code. */
  public static final String DEAD_LETTERS = "deadLetters()";

  /** Asks the object to admit a socket. */
  public static final String CONNECT = "onConnect(Connection)";

  /** From a host: asks which object this one is waiting for, if any. It runs no code. */
  public static final String WAITS_FOR = "waitsFor()";

  /** From a host: the answers to some of its object's calls can be dropped. It runs no code. */
  public static final String RELEASE_ANSWERS = "releaseAnswers()";

  private Methods() {}

  /** Whether it is one that an operator makes, and that every type therefore has. */
  public static boolean isOperators(String method) {
    return method.equals(DELETE) || method.equals(END_QUARANTINE) || method.equals(DEAD_LETTERS);
  }
}

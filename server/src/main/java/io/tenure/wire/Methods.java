package io.tenure.wire;

/**
 * Calls that only an edge itself may make. Their names have a parenthesis, which no method's has.
 */
public final class Methods {
  /** Deletes the object, and runs none of its code. */
  public static final String DELETE = "delete()";

  /** Asks the object to admit a socket. */
  public static final String CONNECT = "onConnect(Connection)";

  private Methods() {}
}

package io.tenure.wire;

/** Calls that a host carries out itself. No client can name them, since they are not Java names. */
public final class Methods {
  /** Deletes the object, and runs none of its code. */
  public static final String DELETE = "delete()";

  private Methods() {}
}

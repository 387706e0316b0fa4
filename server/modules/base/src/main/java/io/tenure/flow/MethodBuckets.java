package io.tenure.flow;

/**
 * Hashes a type and a method to one of a few buckets, as stochastic fair queueing does. Callers
 * choose those names, and must not get more shares or more memory by making some up.
 */
public final class MethodBuckets {
  public static final int COUNT = 61;

  private MethodBuckets() {}

  /** {@code object} is "type/name". */
  public static int of(String object, String method) {
    int hash = method.hashCode();
    for (int i = 0; i < object.length() && object.charAt(i) != '/'; i++) {
      hash = 31 * hash + object.charAt(i);
    }
    return Math.floorMod(hash, COUNT);
  }
}

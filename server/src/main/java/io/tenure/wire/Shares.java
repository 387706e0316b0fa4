package io.tenure.wire;

/**
 * Divides names into a fixed number of shares. When a host is lost, its objects pass to other hosts
 * a share at a time. Edges, hosts and shards all work out a name's share, so every node and every
 * version must agree on it.
 */
public final class Shares {
  /** Enough to spread one host's load over a few dozen loops to within about a tenth. */
  public static final int COUNT = 1024;

  private Shares() {}

  /** The language defines a string's hash code, and the string remembers it. */
  public static int of(String object) {
    return Math.floorMod(Hashes.mix(object.hashCode()), COUNT);
  }
}

package io.tenure.edge.routing;

/**
 * Where an object was last seen. The shard has the object, or forwards to the one that it has moved
 * to. The rest is a guess that the host checks.
 *
 * @param host empty if only the shard is known
 * @param writesTaken how many of this edge's HTTP writes the owner has answered, up to a few
 */
public record Hint(int shard, String host, long tenancy, long epoch, int writesTaken) {
  /** An outage leaves most objects with a write or two, which may be about to be sent again. */
  private static final int FIRST_WRITES = 3;

  public Hint(int shard, String host, long tenancy, long epoch) {
    this(shard, host, tenancy, epoch, 0);
  }

  /** Whether the next write is among the first that this edge sends to this owner. */
  public boolean awaitsFirstWrites() {
    return writesTaken < FIRST_WRITES;
  }

  boolean isSameRoute(Hint other) {
    return shard == other.shard
        && host.equals(other.host)
        && tenancy == other.tenancy
        && epoch == other.epoch;
  }

  static Hint homeOnly(int shard) {
    return new Hint(shard, "", 0, 0);
  }

  public boolean namesHost() {
    return !host.isEmpty();
  }
}

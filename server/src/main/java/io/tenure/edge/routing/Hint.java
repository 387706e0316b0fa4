package io.tenure.edge.routing;

/**
 * Where an object was last seen. The shard is certain; the rest is a guess that the host checks.
 *
 * @param host empty if only the shard is known
 * @param hasTakenWrite this owner has answered a write that came to this edge over HTTP
 */
public record Hint(int shard, String host, long tenancy, long epoch, boolean hasTakenWrite) {
  public Hint(int shard, String host, long tenancy, long epoch) {
    this(shard, host, tenancy, epoch, false);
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
